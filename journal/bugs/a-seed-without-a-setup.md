# A new member with a seed and no setup counted as silent

- **Found by** a model, as a tester, and again by the model that mended it.
- **How it showed.** A `resume` or `stop` was killed once an added node had its seed, and one old member died. Both commands then said that the added node, which was up, did not answer. Restarting the nodes ended that.
- **Cause.** A node cannot answer for a log without the setup. It got that only after the founding, and took none from other nodes while it was out of the run.
- **Fix.** The seed brings the setup, if a new member has none.
- **Test.** `FoundingAnew.ANewMemberAnswersForItsSeedThoughNoCommandOpenedTheRun`.
- **Cost.** One more field in protocol 3. Such a founding sends the setup with every seed.
