# Input that two members had in time is called late

- **Found by** a model, as tester `history`.
- **How it showed.** With the client cut from the leader, a lesion and half of a wide sensor's samples were late.
- **Cause.** Followers bore no witness to interventions ([3.4](3.4-refused-intervention-acts.md)), and skipped what did not fit in one message.
- **Fix.** Witnesses send all, as their link takes it, and the leader marks an intervention late only when it seals its tick. A megabyte cannot cross a real link in a grace of 3 ms,
  so a client also names a member that does not confirm its early offers, and followers then pass those on at once.
- **Tests.** The two named `..._that_two_members_had_in_time_...`, `WideSealerTest.*`, `InterventionSealerTest.AFollower*`.
- **What is left.** A large offer that is sent under about 100 ms before its deadline, by a client that is cut from the leader, still has only the grace.
- **Cost.** A field in `Offers`.
