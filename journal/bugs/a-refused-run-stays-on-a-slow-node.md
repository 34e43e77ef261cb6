# A refused run sometimes stayed on the node that took it

- **Found by** a model, when `test_a_refused_run_leaves_nothing_on_the_node_that_took_it` failed under load.
- **How it showed.** `cluster runs` listed the refused run as unfinished. When repeated, the test failed in 2 of 30 runs.
- **Cause.** By reading: the command withdrew the run only if a node might have had the setup at its last look. One that first answered after that still got it.
- **Fix.** A node that has yet to be heard from counts too.
- **Test.** That one, which then passed 90 times of 90.
