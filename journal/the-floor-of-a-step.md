# The floor of a lock-step step

## The problem

Steps of 20 ticks were to take at most 1.5 times a replay. With 40,000 neurons they took 1.04 to 1.07, with 16,384 rate sources 3.2, and with 200 neurons 12. `step(1)` took 1.5 ms.
All figures are from one 32-core machine with local nodes, at a load of 15 to 27 unless one is given.

## The floor

An actuator's value is never taken back, so the samples behind it are on two disks before it leaves. From a robot's sample to the first value that follows from it lie six hops between
processes or threads that sleep, and a sync. Alone, an append and its sync take 0.15 to 0.2 ms here, and three nodes that share one file system's journal about 0.5. So the loop takes 1.5 to 2 ms, whatever is computed in it.

With a sensor delay of `d` and steps of `n`, at most `1 + d / n` steps can be in that loop at once. For 20 and 20 that is two, and so 0.75 to 1 ms a step. A replay of 200 neurons takes 0.15 ms
for those ticks. **No design that keeps the promises comes within 1.5 of that.** The ratio can hold only where 20 ticks take about 0.6 ms or more.

A step that returns with its own samples logged has one step in the loop, and a question to the leader before it.

## Options

| ms for a step | 1 tick | 20 ticks | 20, with 16,384 rates | 20, and the wait until it is saved |
|---|---|---|---|---|
| as it was | 1.50 | 1.64 | 3.25 | 4.45 |
| the same in `/dev/shm`, which bounds what fewer or quicker syncs can gain | 0.93 | 1.10 | 1.99 | 2.08 |
| `Publish` waits for the next entry, and has no sync of its own | 1.56, 1.58 | 1.79, 2.02 | 2.98, 3.48 | 4.11, 5.00 |
| and modules are saved only every 10 ms | 1.44, 1.96 | 1.53, 1.85 | 2.71, 3.08 | |
| the old program between those runs | 1.68, 1.83 | 1.84, 2.15 | 3.06, 3.19 | 3.82, 4.59 |
| **no question, and no wait for the step's own samples** | 0.08 | 0.95 | 1.53 | |

I had expected the saving's syncs to be what a step waits behind, since there are three of them for each of the step's own. Without them a step gained 15% at most, which was within the noise, and a robot that reads the
record would have needed a way to hurry the saving. `Publish` alone won four of six further pairs at a load of 45. Neither was kept.

The last row is at the floor, and brings the wide model to 1.2 times its replay. It is `confirm=False`, and not the default, because programs rely on two things that it gives up: that a step which has
returned survives any crash, and that it comes before another connection's next call. Losses are still reported, one call later. A `send` for a tick that such a step has closed waits for the step's answers, or it
could displace the word that there is no sample.

Not built:

- Writing the input log over zeros that are already on the disk. A sync then needs no journal: 0.10 ms against 0.15 to 0.22, and 0.14 against 0.33 for 64 KiB. But `verify` reads the file while it is written,
  and tells damage from a torn end by what follows it.
- A lease in place of the question. It would save a round trip of three, but another connection's receipts would have to wait for the lease, also under a new leader.

## The 40 ms after a kill

The loss of a node held a step up for 3 to 9 ms, or for 41 to 50 in about half of the runs in which that node had computed the actuator's module. I took it for the tick path's two asks of 20 ms. It followed the client's
`kSilence` instead, and a trace showed frames for ticks 2158 and 2146 arriving in that order: any of a node's threads may send one. The client dropped a frame that left a gap, and all after it, until it subscribed again. With two copies
the twin's frames hid that. It now keeps them. In 24 further kills at a load of 36, the longest step took 5 to 30 ms. Paced runs had the same fault.
