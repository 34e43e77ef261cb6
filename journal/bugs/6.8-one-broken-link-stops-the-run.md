# One broken link stops an unpaced run, or a robot

- **Found by** a model, as tester `receipts`.
- **How it showed.** With `--copies 1`, a cut between two nodes that did not lead stopped an unpaced run, and nothing was degraded. A robot in lock-step that was cut only from the leader hung.
- **Cause.** The leader judged nodes only by their way to itself, and by lateness, which needs a clock. Only the leader takes steps.
- **Fix.** A node reports those to which its connections have failed until they answer a probe. If saving stands still, the leader fails one end by name until the link is back.
  A client whose input an unpaced run waits for asks the members that it reaches to take the lead.
- **Test.** `test_bad_links.py`, `BrokenLinkTest`, and `Recovery.TheLeadGoesToTheMemberThatAsksForItButNotToOneThatIsGone`.
- **Cost.** Two new messages. A dead node is dialled for as long as the run goes on, by each node that had a connection to it.
