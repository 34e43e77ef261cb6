# A fork refuses a module that is pinned to a node which it does without

- **Found by** a model, as a developer, with the script of tester `operator` for a hung disk.
- **How it showed.** `fork --cluster` said that the module is pinned to an unknown node, if that node was dead or had a bad disk.
- **Cause.** Pins were compared with the cluster file, before those nodes were left out.
- **Fix.** They are compared with the fork's own nodes.
- **Test.** `test_a_fork_does_without_a_node_that_a_module_is_pinned_to`.
- **Cost.** In that fork the planner places the module.
