# `resume` overlooks a copy that comes late on a node that is no holder

- **Found by** a model, as a tester.
- **How it showed.** One holder was retired and the other dead. The node with the repair's copy came up 14 s after `resume`, which still waited 35 s later, as did a second one.
  With the retired holder listed again instead, `digest` failed too.
- **Cause.** Only a founding looks beyond the holders, and none is planned while the run has a clock. Other nodes report no copy to the leader.
- **Not fixed,** and no fix was tried: it takes new reports, or a founding under a run that is going. `stop` and then `resume` got out of both cases with every tick.
- **Test.** `test_idle_holders.py::test_a_resume_uses_a_copy_that_comes_late_on_a_node_that_is_no_holder`, expected to fail.

**Mended in 0.3.0.** A run that is still preparing can be founded anew, and `resume` plans again whenever another node comes up while a module has no state.
