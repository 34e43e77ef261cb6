# `export inputs --follow` and `report` count samples past a stop

- **Found by** a model, as tester `clients`.
- **How it showed.** `export inputs` gave 10 rows, and the other two 30.
- **Cause.** The follower went by the end that was first asked for, and `report` by the ledger's totals.
- **Fix.** The follower prints an input once its tick is saved, or the run has ended after it. `report` counts those of saved ticks. It goes on counting interventions, as `export inputs` lists them; the manual and the progress line now say so.
- **Test.** `test_readers_agree_on_the_samples_of_a_stopped_run`.
- **Cost.** Without `--to`, the follower reads the log twice, and its rows come when their ticks are saved.
