# `send` blocked while members were down

- **Found by** a model, as tester `core`.
- **How it showed.** With two of three nodes down for 25 s and six sensors, single calls took up to 1.6 s, and the robot fell 8 to 13 s behind.
- **Cause.** Each refused call to a member made the sender go through all unanswered samples, under the lock that `send` needs.
- **Fix.** It does so only if that member has said something since the last time.
- **Test.** `Sending.BeginsAnewWithALostMemberOnceAndNotAtEachRefusedCall`, which sees that pass by the queue that it drops, and not by its time.
