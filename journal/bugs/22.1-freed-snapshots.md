# Freed snapshots stay in memory

- **Found by** a run of the tests under load.
- **How it showed.** `test_snapshots_that_wait_for_the_disk_take_bounded_memory` took 130.7 MB of 130.
- **Cause.** Several threads handle each checkpoint, and each one's arena kept the most that it ever had. A slow disk or a paused twin did not raise the peak.
- **Fix.** Once snapshots pile up, the node maps large buffers apart, as it does for pages. The peak fell from 98–120 MB to 70–81 MB in five runs each, with that threshold set from the environment.
- **Test.** That test, unchanged.
- **Cost.** Page faults for large buffers on such a node. It was not timed.
