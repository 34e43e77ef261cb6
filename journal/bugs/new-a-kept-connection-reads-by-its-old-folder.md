# A kept Python connection read ticks that had been given up

- **Found by** a model, as tester `givenup5`.
- **How it showed.** A connection from before a `stop --without n0` gave 3,696 spikes, and 6,688 once only n0 was up.
- **Cause.** Its readers had the folder's setup as it was at `connect`, without the founding.
- **Fix.** Each new reader gets the folder anew if its setup has been rewritten, and is still this run's.
- **Test.** `test_a_connection_from_before_the_founding_reads_no_tick_that_was_given_up`.
