# Samples that were sent late were accepted while the log had no leader

- **Found by** the recorded-history checker, with seed 730217, at 7524463.
- **How it showed.** Four nodes. The leader had been cut from one follower for a second, and then lost TCP to all nodes. 0.3 s later, samples of two sensors that were 87 to 98 ms late by their sender's clock were accepted. The checker found nothing else wrong.
- **Cause.** Not traced. The sender's clock or a member's may have been off.
- **Fix and test.** None yet.
