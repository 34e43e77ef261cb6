# `resume` logged a placement in which nobody computed a module

- **Found by** a model, as tester `founding`. It came with 819bf8e.
- **How it showed.** Both holders of a large module had been retired, and the nodes that answered lacked the memory. `resume` said "building the modules" for ever, also after a large node had returned.
- **Cause.** Small nodes were made holders that only store, and nothing asked whether any computed.
- **Fix.** `resume` refuses and names the module, before it changes anything. `stop` leaves that module's placement as it is.
- **Test.** `test_a_resume_names_a_module_that_no_node_has_the_memory_for`.
