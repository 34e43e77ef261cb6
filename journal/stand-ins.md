# Keeping the record flowing while a machine is silent

## The problem

A tick is saved once it is on two machines, so one silent holder stopped the record: for the time-out of 750 ms, and then until a substitute had its
modules' tails. That was 0.8 s with small modules, and 1.9 s in a full `lab` on 40 machines. The aim was 300 ms.

## Options

Both add a third holder that stores and does not compute. The commit "Try a standing third holder, and shipments of full size" has both, with switches.

The figures are the longest wait of a reader of all modules, in `myelin_sim --mode failover --seeds 9100000..9100099`, for nodes and leaders that are killed, switched off,
paused or cut off. Medians are the range over those eight cases. "Full size" charges each shipment 40 KB a block and 2.4 MB a checkpoint, at 30 MB/s for each sender.
It does not let shipments delay frames, and it charges every module in full, however many the seed puts on a node.

| | small: median, worst | full size: median, worst | full size: seeds over 300 ms |
|---|---|---|---|
| no third holder | 0.80, 0.86 s | 0.97 to 1.20, 1.55 s | 80 |
| **a stand-in at the first suspicion** | 0.16, 0.19 s | 0.26 to 0.42, 0.61 s | 41 |
| a standing third holder | 0.05 to 0.15, 0.19 s | 0.11 to 0.24, 0.49 s | 9 |

The standing one is quicker, and I did not keep it. By arithmetic it costs the full `lab` half as much disk again, and 75 MB/s for ever. Each module's
checkpoint would fill a computing machine's link for 80 ms every 4 s, so some link would be full most of the time, and late ticks matter more than late readers.
Its shipped blocks could also make the second copy of a tick before the twin has given its own opinion. The stand-in costs nothing while all is well, and its transfer is one that the
substitute needed anyway. If readers must have 300 ms at full size, the standing holder is the way, with checkpoints that trickle.

On real processes (`failover.py lab --neurons 1000 --nodes 5 --threads 1 --ticks 7500 --copies 2`, kills and pauses, six runs each in turn) saving stalled for 0.19 to 0.33 s, against 0.81 to 1.05.
The machine had a load of 18 to 44 on 32 cores, so the ticks' lateness in those runs says nothing.

At full size stand-ins alone gained nothing: the record still waited 2 s. [Reserves](reserves.md) cured that.

## The floor

A suspicion needs a report's gap of 45 ms, a host's stall of up to 50, and time to ask directly: 135 ms, and 160 with the rest. Then a stand-in needs the last checkpoint and the
blocks since, 2.4 to 8 MB for a full module. A fresh checkpoint will not do, since it is past the unsaved ticks. Three such modules with one twin are 16 MB on average and 24 at most,
so 0.8 s and 1.1 s at 25 MB/s. Stored synapse lists come on top. A shorter suspicion gains little; only fewer bytes would.

## False alarms

A stand-in goes once the suspect has caught up, and that node is not suspected again for 10 s. So a host that keeps stalling starts at most one transfer in that time.
When more than two nodes are overdue the network is the likelier cause, and nothing is copied.

## What else was in the way

- **Readers** waited at the dead holder, and turned away only 100 ms after they heard that the mark had moved. Now each holder gets the question during the stall.
- **Relays.** The children of a dead relay took 200 ms to leave it, and would all have been suspected. The leader now asks them after 90.
  A relay that answered seconds late was never left, since its acknowledgements did move. Their age is what counts.
- **Lists.** 8 of the first 200 seeds had gaps of 450 ms. I blamed chains of relays. In fact a member learns the placement before the bulletin that names its source, and asked the dead holder for its lists.
- **Queues.** Bulk connections were paced at 25 MB/s each, which is no limit for three of them on a wire of 30. I sent 6 MB on each through a user-space tunnel of 30 MB/s and 2 ms, beside 8 datagrams a millisecond.
  A small send buffer bounds the queue on any wire. It cost no throughput with three connections, and up to a quarter with one.

| the datagrams' median delay, ms; BBR and CUBIC | one connection | three |
|---|---|---|
| MTU 1,500, the kernel's buffer | 6 to 9 | 11 to 31 |
| a buffer of 32 KiB | 2 to 3 | 6 to 9 |
| MTU 60,000, the kernel's buffer | 10 to 14 | 85 to 179 |
| a buffer of two packets | 4 to 6 | 25 to 27 |

That is a test of sockets, and not of Myelin on a cluster. One budget for all of a node's connections would do better still.
