# The ROS node called a halted run `ended`

- **Found by** a model, as tester.
- **How it showed.** All nodes of a cluster were killed and started again. The state was `ended` for 7 s, and after `resume` the robot drove off again.
- **Cause.** The node knows the end by `tick()` falling behind the clock. A halt between those two readings looks the same. That was inferred from the code, as the fault showed once.
- **Fix.** It reads the clock again before it says `ended`.
- **Test.** `test_a_halt_is_not_called_an_end`.
