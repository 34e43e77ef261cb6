# A waiting command took a wiped node of a live run

- **Found by** a model, as tester `v-share`.
- **How it showed.** After a power cut one node returned first, with an empty disk. The waiting command began on it, and the live run stood still.
- **Cause.** It took that node's answer for the run's end, and the silent nodes for free.
- **Fix.** A node that was silent itself speaks for the silent ones only together with a second.
- **Tests.** `sharing/waiter_takes_a_wiped_node_and_halts_the_live_run`, `KeepersTest`.
