# The sensor's path

## The problem

On ordinary virtual machines 0.1 to 3.5% of the rover's samples were refused, and the target allows 0.2%. With a lead of 13 ms, the input log was the only cause of late ticks.
Nothing said where a refused sample had lost its time.

| a sample has 5 ms to get through | a stall there cost it |
|---|---|
| the sender's own thread | always |
| the connection's thread, which had to wake for it | always |
| three TCP connections | if all three waited |
| the own threads of three members, which stamped it as they read it | if all three were busy, as when they reach the same entry or burst together |

An actuator value went from a compute thread to the receiving thread, to the node's own, and into a connection that also carries the record.
The floor for both is one thread and one packet.

## What was built

1. **Traces.** A sample says when it left, and the log keeps that beside its marker, with its arrival. `report` splits late samples by it.
2. **A second copy by UDP**, both ways, from the thread that has the value. TCP still carries everything, so there are no probes or fallbacks.
   It costs three packets a sample and two an actuator value.
3. **The kernel's stamp** on that packet. [The earlier design](sample-deadlines.md) had passed it over, since witnesses cover one stalled member. They do not cover three.
4. **A second thread for the rover**, which drives a tick that is half a millisecond overdue.
5. **Seals of two ticks** where the round trip is over 2 ms.
6. **Moving a seat.** A stall is a vote that stands still while commits go on. Trailing the commits would not do as a test, since a sound member in a far zone always trails.

## What each gains in the simulation

`--mode noise`, 20 seeds, where a tenth of the stalls now stop all nodes: 650 of 101,760 samples were refused with packets alone, and none of 102,240 with their stamps.

A harsher variant was made for these comparisons, and not kept. Its one-way time was 0.5 to 2.6 ms, 2% of the messages took up to 6 ms more,
and every node stalled by itself for 2 to 12 ms, a twentieth of its time. Each row has 120 seeds and 347,800 ticks. A seal that is over 16 ms behind about makes a tick late.

| | refused | ms with the seal over 12 ms behind | over 16 | over 20 |
|---|---|---|---|---|
| TCP only | 582 | 3,030 | 374 | 60 |
| with stamped packets | 1 | 1,787 | 117 | 8 |
| and seals of two ticks | 1 | 1,075 | 84 | 12 |
| stamped packets, and the leader's vote sent at once (not kept) | 5 | 1,943 | 170 | 21 |
| stamped packets, while the sender's whole machine stalls too | 8,953 | 2,759 | 436 | 76 |
| the same with seals of two ticks | 8,679 | 1,607 | 247 | 35 |
| the same with seals of four and a grace of 2 ms (not kept) | 9,019 | 2,517 | 326 | 36 |

Over 20 seeds, seals of one tick gained a little more for twice the syncs again, and a grace of 5 ms gained nothing.
Shorter seals double the log's entries and syncs, so a fast network does not get them.

With a round trip of about 3 ms, `--mode failover` had no gap in the samples for any fault of the leader. Over 150 seeds the worst tick of those was 3.5 ms late with seals of four ticks, and 0.2 ms with seals of two.
Without packets it was 1.3 ms, so they gain nothing there.

## On real processes

The figures are [in another entry](sensor-path-under-noise.md). The release gave no result in that series, so they have no baseline.
No sample was lost after it had left, but ticks are still late by the log, with 12 or 13 leaders in 13 s. Two things were [tried next](leaders-that-stall.md):

- A member counts its own stall as the others' silence, so a common stall ends in an election.
- A leader that is slow to wake hands over without asking who is better. On a crowded machine that happened every 5 s, took 7 to 20 ms, and the lead came back within 0.2 s.

In one run of 30 s on that machine, a seat moved after 21 s and stayed. The quiet run of 13 s had only one leadership, so none moved there. That is not traced.
In one pair of runs of 6 s with `rover` noise on the crowded machine, 323 samples were refused before this work and 64 after.

## Wrong guesses

- **That the members were the main cause.** The same stalls cost 0.17% of the samples on the nodes, and 2.6% on the sender. On a crowded 32-core machine, 744 of the 758 samples that six runs
  refused had left the rover too late. Nothing helps while the sender's whole machine stands still.
- **That one leader would see a stalling follower for long enough.** Under noise the lead changed every two seconds, and no seat ever moved. A member now adds up its spells of leading.

## Not built

| option | why not |
|---|---|
| The log's own messages by UDP | A lost segment holds up one follower, and the other commits. Heartbeats would overtake large entries |
| A thread of its own for the log | The ledger is shared with all coordination. A leader whose thread stalls for 6 ms is deposed |
| A longer lead by default | Actuator values arrive up to the lead early, so a robot that acts on the newest would act sooner than it does now |

With a lead of 13 ms, tick `k + 20` may begin 7 ms after sample `k` is taken, which is about when its seal arrives. So it waits for the log in most ticks, and the tracer
blames the log for that first loss. This is by arithmetic the likely reason why the log was then the only cause.
