# Samples seemed to be accepted late: the checker was wrong

- **Found by** the recorded-history checker, with seed 730217, at 7524463.
- **How it showed.** Samples that were 87 to 98 ms late by their sender's clock were accepted. They were sent 19 s into the history, while the log could commit nothing.
- **Cause.** The log had not sealed their ticks when all nodes were killed. The run went on 16 s after they were sent, under a new clock, on which the sender's record has those ticks begin at 39.5 s. The client had offered them again by then, so they were on time.
  The checker excuses that only for samples sent up to 12 s before a new clock.
- **Fix.** None is needed in the product.
