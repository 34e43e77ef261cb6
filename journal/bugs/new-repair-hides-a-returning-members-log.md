# A member that had missed a founding turned a readable run doubtful

- **Found by** a model, as tester `second`.
- **How it showed.** It returned while another member was away. `digest` worked for 5 s, and then it and `resume` refused.
- **Cause.** By reading: the repair's copy of the new log hides the member's own older one, so it counts as a lost disk beside a silent node.
- **Fix.** A node [keeps its standing](new-a-stop-leaves-no-node-to-spare.md) when it gets the log of a generation that it missed.
- **Test.** `test_a_member_that_missed_a_founding_brings_no_doubt_when_it_returns`.
