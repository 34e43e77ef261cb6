# A member that had missed a founding turned a readable run doubtful

- **Found by** a model, as tester `second`.
- **How it showed.** It returned while another member was away. `digest` worked for 5 s, and then it and `resume` refused.
- **Cause.** By reading: the repair's copy of the new log hides the member's own older one, so it counts as a lost disk beside a silent node.
- **Fix.** None yet, and none tried. Nothing is lost, and the run reads again once the other member is back.
- **Test.** `test_a_member_that_missed_a_founding_brings_no_doubt_when_it_returns`, expected to fail.

The expected failure passed once with 9c0b456, which changed the rule at that place. It keeps its mark until that has been repeated.
