# A follower's wire filled with the same blocks

A copy that computes renews its fetch with each block that it finishes, and its twin answered each with all the blocks from there on. While both raced to catch up after a burst, each block went
over ten times, and up to 1 MB of such shipments queued. On a slow wire another module's blocks then waited two seconds behind them, and a sound node was called too slow.

A fetch for blocks that were sent in the last 500 ms now waits until the wire is free. `myelin_sim --mode burst` found it, with seed 7730013.
