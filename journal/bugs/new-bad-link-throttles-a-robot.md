# One follower's bad link throttles a robot for good

- **Found by** a model, as tester `links`. The fix of 6.6 caused it.
- **How it showed.** 28,000 rates in lock-step fell from 15 steps a second to 2 while a follower's link was slow, and to 0.6 while it lost large packets.
- **Cause.** Sealing waited for any follower that was being caught up and still answered, without a limit. Each confirmed step also waited 100 ms for that follower's status.
- **Fix.** It waits only for a member that does not vote yet, and each leader only for an allowance of 2 to 20 s. A step goes by the leader and one member that names it (`Sending.AStepNeedsTheWordOfTheLeaderAndOfOneFollowerOnly`).
- **Test.** `test_bad_links.py::test_a_followers_bad_link_does_not_hold_up_a_robot_with_a_wide_sensor`, and `Recovery.ALeaderStopsWaitingForAMemberThatItOutrunsForGood`.
- **Cost.** A restarted member that has used up its allowance catches up only if its link is faster than the samples. Until then it is as good as dead, and `status` does not say why.
