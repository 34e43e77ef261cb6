# `gather` and `fork` run out of descriptors

- **Found by** a model, as tester `review`.
- **How it showed.** At 160 nodes and the usual 1,024 open files, both failed with "Too many open files".
- **Cause.** Each node's disk was reached through a host of its own, of seven descriptors, and only nodes raised their limit.
- **Fix.** Commands raise their soft limit. Python's is the user's, and a hard limit may be low, so beyond a sixteenth of the limit the disks also take turns, and are connected only during a call.
- **Test.** `test_gather_and_fork_have_descriptors_for_a_large_cluster`.
- **Cost.** A handshake for each call, on a cluster of over 256 nodes or under a low limit.
