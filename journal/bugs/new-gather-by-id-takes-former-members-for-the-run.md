# `gather ID` takes two former members for the run

- **Found by** a model, as tester `u-loss`.
- **How it showed.** Two machines that had been replaced as dead were mended, and up before the others. The copy had 500 of 5,000 ticks, with status 0.
- **Cause.** Two ended logs prove an end, and without the run's folder nothing gainsaid them.
- **Fix.** By its id a run is gathered only if at most one listed node is silent, or the operator has named the others.
- **Test.** `test_gathering_by_the_id_is_refused_while_two_nodes_that_may_know_of_a_later_end_are_silent`.
- **Cost.** Two dead spares must be named too.
