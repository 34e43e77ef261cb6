# Having a stand-in's megabytes there before the failure

## The problem

With the full `lab` on 40 machines, readers waited 2 s for a machine that lost its power, with or without [stand-ins](stand-ins.md). The aim is 0.3 s.

I rebuilt it on one machine: eight nodes in network namespaces, joined by a user-space tunnel with an MTU of 1,500, a round trip of 2.5 ms and 250 Mbit/s for each.
Three modules of 200,000 neurons at 4.3 Hz, with few synapses, were mirrored on two nodes, and one of those was cut off and killed. The machine's load was 20 to 80 on 32 cores,
so the ticks' lateness there says nothing.

## Where the time went

The twin sent 62 to 79 MB in the 3 s after the failure, which is most of what its wire takes. I had blamed the send buffer, but the bytes were the cause.

- A tail begins at a chunk's start, and four fifths of its blocks are the record. With its checkpoint it is 3 to 13 MB.
- Each later checkpoint went ahead of the blocks behind it, and at 750 ms each substitute asked for a fresh one.
- Old chunks waited only while the tail was behind the saved mark. That mark stood still, so the first module's chunks competed with the last one's tail.
- A fetch that differed only in the checkpoint that it wanted got the first shipment again.

## Options

| | readers' longest wait, s | sent by a computing node while all is well, MB/s |
|---|---|---|
| stand-ins, as they were | 1.29, 2.02, 2.09, 2.35 | 0.6 to 0.8 |
| nothing optional ahead of the blocks (`--no-reserves`) | 1.40, 1.57, 2.14, 2.34, 2.35 | 1.2 to 1.7 |
| **that, and a reserve** | 0.21, 0.22, 0.24, 0.27, 0.29, 0.45 | 4.4 to 4.9; less when the brain was too slow |

The first row had a load of about 21 and the others 51 to 79; late modules send more frames. In the run of 0.45 s the brain itself was seconds late.
A first version of reserves gave 0.18 to 0.20 s at loads of 24 to 37. So ordering the bytes showed no gain by itself here. It stays because a checkpoint or a chunk ahead
of a stand-in's blocks would be a second wait.

On 40 machines with the full `lab`, one holder frozen, one run each: 0.25 s with reserves and 0.99 s without. Without a failure, two runs each in turn:
0.10 and 0.05% of ticks late on 111 cores, against 1.6 and 0.05% on 108.

Not built, by arithmetic:

- **Only a checkpoint and the intake, after the failure.** Three checkpoints alone are 0.24 s of the wire, after 0.16 s of suspicion. Compressing floats gains too little.
- **A reserve without the record** would halve the cost. But a stand-in's disk would then have blocks that readers, `verify`, forks and the archive cannot use.
- **A standing holder on disk** has the same traffic, half as much disk again, and could make a tick's second copy before the twin has given its opinion.
  A reserve is a cache, so no promise depends on it.

One holder's modules get different reserves, since each writes its tail when it is called. A node's trickles share 8 KiB a millisecond. With them, frames queued for
0.2 to 1.5 ms at p99 on that tunnel, and without for 0 to 1.0.

## Thirty failures in a row

In `myelin_sim --mode series`, 5 of the first 18 seeds stalled saving for 311 to 742 ms. A new leader's invitation did not make nodes leave a dead relay, as they did not know it yet.
So many were then overdue that the suspicion was lifted, and the dead node's last report made it look complete: its stand-in was let go. After the fix 24 seeds passed, with 720 failures.

Two of 600 single failures made ticks 26 and 37 ms late, 190 ms after a relay restarted. All nodes under it stood still together, having followed its first, poor reading of the clock.
Whether that also caused the 54 ms in [building aside](building-aside.md) is not known.

## Replays

A replay computed two copies even if the run had one. With `lab --neurons 10000` on the tunnel, one run each, the run took 18.9 s, that replay 29.3, and one with a single copy 12.0.
It now takes the run's copies. With equal copies on loopback and added delays of 0 to 10 ms, seven of eight replays took no longer than their runs, and one took 7.3 s against 6.1.

I guessed that a standby's checkpoints hold frames up, with no twin to hide it, and let them trickle. Frames queued for 1.8 to 3.0 ms at p99, against 2.0 to 2.1, so I took it out.

## Left

- Modules that learn have no reserve, and a reserve has no synapse lists. Their readers still wait for those bytes.
- A reserve costs two messages for each block, which matters with hundreds of modules.
