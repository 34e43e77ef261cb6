# Looking names up stalls a robot when a node dies

- **Found by** a model, as tester `tools`, in the fix for one machine under two names.
- **How it showed.** With a name server that takes 1.5 s, 1,550 punctual samples in a row were refused after a node's death.
- **Cause.** A client reads the cluster file again when it loses a node, on its only thread, and reading had begun to look names up.
- **Fix.** It reads only the addresses, which is all that it needs.
- **Test.** `test_other_systems.py::test_a_client_that_loses_a_node_looks_up_no_other_nodes_name`.
