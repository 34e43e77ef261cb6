# Leaders that stall

## The problem

[The sensor's path](the-sensors-path.md) left up to 885 of 13,000 ticks late by the input log under stalls, with a new leader every second. On 35 noisy virtual machines,
`lab` at 80,000 neurons had 769 of its 1,179 late ticks blamed on the log. Its members computed, beside twenty idle machines.

The floor for a seal is three hops, one sync and its stride: the sender to the leader, to a follower, to the module. With 0.7 ms one way and syncs of 0.8 ms that is 3.9 ms.
A module loses none of its lead up to 12 ms, and is late from 20.

## What the traces showed

Throwaway stamps timed each member's turns, wake-ups and syncs, and each seal's arrival at its module.

- Stalls counted as round trips, so the patience had grown from 6 to 24 ms just when a take-over was needed.
- A busy leader was always polled before its heartbeat was due, and such polls did not count. So its lag was the mean of its stalls alone, and the third or fourth made it hand over.
- A follower that woke promised to a `Prepare` in its socket, before it read the leader's messages behind it.
- **For stalls of up to 12 ms, no election at all was best.** An election needs both other members awake for several hops in a row, and its promise takes a voter from the old leader.

## Design 1: wait for the leader, and need it less (chosen)

Real runs on a shared machine varied tenfold, so each change was first tried on the log alone in the simulated world: 1.4 to 2 ms one way, syncs of 0.7 ms, an entry every 2 ms.
Cells count the ms in which the newest commit was over 18 ms old. The first two columns cover 100 s, and the last 200 losses of the leader while all stall for a twentieth of their time.

| | each stalls a quarter of its time | all stall for 12 ms together | the leader is lost |
|---|---|---|---|
| before, with a patience of 6 ms | 429 | 217 | 182 |
| only: a member discounts its own stall | 395 | 0 | 203 |
| only: the least of six round trips | 568 | 194 | 114 |
| only: followers tell each other a vote that leads to no commit | 452 | 182 | 166 |
| only: a patience of 10 ms | 265 | 0 | 334 |
| the first three, and a promise waits for the poll | 285 | 0 | 111 |
| **all five** | 112 | 0 | 288 |
| the same with 12 ms | 72 | 0 | 675 |
| with 40 ms, so no elections | 78 | 0 | 6,210 |
| all five, and a campaign outlives word from the old leader (not kept: 106 leaders against 2) | 90 | 0 | 259 |

A stall may make no tick late and a loss may cost 10 ms, so the patience is as long as a clean take-over allows. A shorter back-off after a promise, and a leader that resigns later, gained nothing.

| Other changes | Why |
|---|---|
| A new leader's first entries share the sync of its ballot | With syncs of 3 ms, the newest commit was 18 ms old after a change of members, and is now 14. Replacing every machine with `--copies 1` and `lab`'s sensor made ticks late in 15 of 151 seeds, and now in 8. All 8 have syncs of over 2 ms |
| A leader that hears nobody closes no tick | Refused samples had left on time, and were refused up to 20 in a row. If the leader's own network stalls, the witnesses are held up too. Not timed alone |
| Seats prefer idle machines | The same machines' median ping was 3.0 ms idle and 4.25 under load. Not timed alone |
| Slices of 0.1 ms for the threads on the path | Beside a spinning thread, 11 of 3,000 wake-ups took over 1 ms, and none with short slices. Whole runs were too noisy to show it |

The figures against the release are [in another entry](sensor-path-under-noise.md).

## Design 2: the log's messages in packets too (lost)

Each message also went by UDP, and was put in order again by a serial number. It is in 6363d55a. One run of 26 s on separate machines changed its variant every 250 ticks, so that all met the same noise.
Cells are a seal's age at its module in ms, as ranges over two copies and four periods.

| | median | p99 |
|---|---|---|
| TCP | 4.1 to 4.9 | 6.4 to 8.1 |
| and packets | 4.2 to 4.8 | 6.2 to 8.5 |
| TCP, with the leader's vote sent at once | 4.1 to 4.6 | 6.7 to 9.1 |
| both | 4.0 to 4.6 | 6.0 to 9.8 |

So the median is within a millisecond of the floor already. A thread of the log's own would not help either: the leader's turns took 0.3 ms at p99.9.

## Not built: no leader for punctual samples

A module could use a sample once two members have synced it, which saves a hop and every take-over. But a tick could then be closed only after two members had durably promised to take no sample for it,
which slows the seals that have the least time. Two senders' samples for one tick would need a lease, and admission and founding would have to cover both.

## Wrong guesses

- **That a model's first run is special.** The first runs of full `lab` on two sets refused 6 of 10,000 and 1 of 5,000 samples. The three runs on the second set that refused hundreds were later ones, while the sender's machine
  had up to a third of its time stolen. Nearly all those samples had left its process on time. The old runs have no traces, so theirs is only likely the same cause.
- **That an idle machine is always the better seat.** A bonus of a whole round trip chose spares with a third of their time stolen, which were spares for that reason. It is now two fifths.

## Targets

| target | figure |
|---|---|
| full `lab` on ordinary machines: 0.1% late | **Missed**: 15% in one run of 5 s, none of them by the log. At 80,000 neurons, 2 of 26,000 ticks were late, with both designs taking turns |
| 99.8% of samples | 99.98% in both of those runs. Down to 96.8% while the sender's own machine stalls, which neither design can help |
| one machine lost: 10 ms | The leader, on an idle machine of a set: 1.2 ms. A kill on three local nodes: at most 0.3 ms. **Missed** when a paused leader comes back there: 8 to 16 ms, where the release has 47 to 84 |

As that node came back, both others had turns of 10 to 30 ms, and a profile showed them packing its modules' tails on their own threads.
Long tails are now encoded on another thread from 16 KiB on, not 256. Over five pauses each, side by side on a busy machine, the worst tick went from 4 to 18 ms late to 0 to 10.5. So one pause still missed.
