# The input log waits for an operator (K24)

- **Found by** a model, in the simulation.
- **How it showed.** With one member gone and another restarted, nothing is saved. The command showed "waiting for the input log", and said what to do only after five minutes.
- **Why it waits.** The restarted member may have been started from an image, which [nothing shows](1.3-resume-lets-an-old-disk-vote.md#what-no-rule-can-mend). An entry that it had committed with the absent one is then on neither disk that answers,
  and the command need not have heard of it either. A live run survives that today because it waits. Only the operator knows whether a disk was set back, and `resume` or retiring the machine is that word. The same holds when a second member is lost while the first is replaced.
- **Fix.** After 2 s without a leader the command names the silent members, and the command to type.
- **Test.** `test_log_outages.py::test_the_command_says_how_to_go_on_when_one_member_is_gone_and_another_restarts`, which also follows the advice.
