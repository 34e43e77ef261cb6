# Many interventions for one tick stall their sender

- **Found by** a model, as a tester, with about 20,000 calls of `set` in a row. Its script is lost. Another model reproduced a stall by pausing the nodes during the calls.
- **How it showed.** In a paced run, 1,649 of 20,000 for one tick were answered after 20 s. In lock-step the answers took 5 to 6 s, and 0.1 to 0.4 s if each was for another tick.
- **Cause.** For each answer of each member, and each offer that a member said it held, the client went through all unanswered offers of the tick.
- **Fix.** It goes through a tick once for each message. On a loaded machine a paced run then had all of 100,000 answered in 11 s.
- **Test.** `Sending.AnswersCostLittleMoreIfAllInterventionsAreForOneTick`.
- **What is left.** A message still costs time in proportion to the backlog, in the client and in the members.
