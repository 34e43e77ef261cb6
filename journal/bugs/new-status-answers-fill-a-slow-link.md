# Status answers filled a slow link, so `verify` failed and `gather` all but hung

- **Found by** a model, as tester `pieces`.
- **How it showed.** With 1,000 modules at 5 Mbit/s, `verify` called an intact run damaged, and `gather` of 1.3 MB had not ended after 200 s.
- **Cause.** A client asked every 25 ms, answered or not, and the status of a run that stands still has a digest for each module. Since the fix of 6.1 a node also drops an inspection while much is waiting for that client.
- **Fix.** From 100 such digests on, a client waits for each answer, and then for eight times as long as it took, up to 1 s.
- **Test.** `test_a_run_of_many_modules_is_verified_and_gathered_over_a_slow_link`.
- **Cost.** Over a slow link, a client of such a run hears of a resume up to 1 s later.
- **Below 100 modules** tester `mends` found the same, with many nodes or in a survey. Now a client that surveys, or whose run stands still, asks each node again only after its answer, or after four times the last round trip (`View.OverALongTripOnlyALiveClientAsksAgainBeforeTheAnswer`, and `test_a_run_on_many_nodes_is_verified_over_a_slow_link`, which failed only at times). Such a client gets one status in a round trip. One that follows a live run still asks every 25 ms.
