# Setting two large projections blocks a PyNN trial

- **Found by** a model, as a tester of the clients.
- **How it showed.** Both `set()` calls were taken, and every later `run()` failed.
- **Cause.** Each call was held against a limit that is for all that waits in a module, and repeated calls added up.
- **Fix.** A call replaces its projection's earlier changes, and is refused if the module's total would pass the limit.
- **Test.** `outside/pynn_setting_two_large_projections_blocks_the_trial`, and `test_signs.py`.
- **Cost.** One more copy of the weights.
