# A member with half a founding never rejoins

- **Found by** a model, as tester `rule`.
- **How it showed.** A `stop` died once one member had its new log, and the run was resumed without that member. It came back and stayed silent, so the next failure stopped the run.
- **Cause.** Nodes ignore an older generation, and nothing but a command undid a founding.
- **Fix.** The first member's log always ends past its commit mark, which tells it from a complete founding. A node that has only that, or only the generation's number beside its older log,
  goes back when it gets the setup from a node that has a leader in the older generation. It sets the log aside, and is admitted like an emptied one. A complete founding is never undone: the older log may be led by machines that were given up.
- **Test.** `test_log_foundings.py::test_a_member_with_a_half_founded_log_rejoins_the_run`. It interrupts a real `stop`. The test before it let `stop` finish, and put the other member's disk back, which is not that state.
- **Cost.** A founding may add one empty entry, and `Open` has a flag.
- **Not covered.** A node that is no member, has no log since an earlier founding, and got only the number, looks like one that has entered the new generation. It should stay out until the next `resume`. That was not tried.
