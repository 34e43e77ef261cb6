# Nodes pinned to the same core, and local drops passed for the network's

- **Found by** a model, in a review.
- **How it showed.** Two nodes in separate network namespaces both took core 29. A node that pinned nothing said nothing. Packets that overflowed a node's socket made it send all its own twice.
- **Cause.** Cores were claimed by abstract sockets, which each network namespace has for itself. Neither failed sends nor overflows were counted.
- **Fix.** A core is also claimed by a lock on one byte of the folder `/dev/shm`. The log says which cores a node has, or why none, and `report` has `pinned_threads` and `dropped_packets`. Losses within a second of an overflow start no repeats.
- **Test.** `AClaimOnTheSharedFolderAloneIsRespected`, `AThreadThatCannotHaveItsCoreDoesNotCountAsPinned`, `CountsThePacketsThatThisMachineDrops` and `PacketsThatTheSocketHadNoRoomForAreNotTheNetworksLoss`.
- **Open.** Containers that share neither still collide, and need cores of their own. A packet that its sender dropped still passes for lost at its receiver.
