# `myelin.start` took another command's run for its own

- **Found by** a model, as tester `connectors`.
- **How it showed.** Two workers of a sweep were given one folder, and one stepped and read the other's network.
- **Cause.** Any `run.json` that appeared passed for the sign that its own command was up.
- **Fix.** `run.json` names the process that made it. The loser waits for its own command, which refuses.
- **Test.** `test_start_does_not_take_the_run_of_another_command_for_its_own`.
- **Cost.** One more option in `run.json`.
