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

The last row is at the floor, and would be 1.2 times the wide model's replay, which was timed in another run. Each against its own replay at a load of 60, three times in turn, the wide model
took 1.8 to 2.4 where it took 2.2 to 3.5, and 40,000 neurons 1.1 to 1.6 where they took 1.5 to 1.7. It is `confirm=False`, and not the default, because programs rely on two things that it gives up: that a step which has
returned survives any crash, and that it comes before another connection's next call. Losses are still reported, one call later. A `send` for a tick that such a step has closed waits for the step's answers, or it
could displace the word that there is no sample.

Not built:

- Writing the input log over zeros that are already on the disk. A sync then needs no journal: 0.10 ms against 0.15 to 0.22, and 0.14 against 0.33 for 64 KiB. But `verify` reads the file while it is written,
  and tells damage from a torn end by what follows it.
- A lease in place of the question. It would save a round trip of three, but another connection's receipts would have to wait for the lease, also under a new leader.

## On separate machines

Four nodes and a client, each on a virtual machine of its own, with one node's power cut in each run. Every record equalled its replay's.

| | |
|---|---|
| confirmed steps of 20 ticks, 40,000 neurons | 6.4 ms, which is 2.5 times the replay. The longest took 13 ms |
| PyNN sets a rate, runs 20 ms and counts spikes | 20 ms. One turn took 0.9 s, since it reads the record, and saving waited for the lost holder |
| a camera at a million events a second, for the last 9 of 12 s | 11 of its 8,950 samples were late, and 12 of a small sensor's 11,950. All but one came in the last second, just after the failure |

There round trips count, and not threads. A confirmed step has three, and a PyNN turn had six and a half: two for the intervention, which the client waited for before it closed the step's ticks.
Without sensors, a module's ticks are closed by offers of the same stream as its interventions. So these now go again in each message that closes their ticks, and nothing waits.
With 5 ms added between nodes, a turn took 55, 55 and 51 ms before and 44, 41 and 41 after, in turn at a load of 60; with none added, 24, 26 and 23 against 25, 23 and 17.
A model with sensors still waits, since another stream closes its ticks.

## The 40 ms after a kill

The loss of a node held a step up for 3 to 9 ms, or for 41 to 50 in about half of the runs in which that node had computed the actuator's module. I took it for the tick path's two asks of 20 ms. It followed the client's
`kSilence` instead, and a trace showed frames for ticks 2158 and 2146 arriving in that order: any of a node's threads may send one. The client dropped a frame that left a gap, and all after it, until it subscribed again. With two copies
the twin's frames hid that. It now keeps them. In 24 further kills at a load of 36, the longest step took 5 to 30 ms. Paced runs had the same fault.
