# The slowest ticks, and what kept the full lab late

## The problem

On 40 machines of 8 virtual cores the full `lab` ran at 1.01 s a simulated second with 97% of its ticks late and most cores idle. I had blamed the
2 ms loops and the cost of messages ([messages and hedging](messages-and-hedging.md)). Both were guesses from totals.

## How it was measured

A throwaway patch stamped each job (asked for, begun, ended, handed back) and each frame (sent, received) with the run's clock, on every node.
A script followed the latest ticks back through whatever each had waited for. `report` now does the same from stored data
([overrun causes](overrun-causes.md)). Figures are single runs on shared virtual machines, with two copies and the rover.

A bare UDP ping between six of the machines came first:

| packets a ms, each way | other load | round trip p50 / p90 / p99, ms | a send, µs |
|---|---|---|---|
| 0.4 | none | 2.0 to 2.4 / 2.4 to 3.2 / 2.9 to 3.8 | 26 to 52 |
| 2 | none | 1.3 to 1.5 / 1.6 to 2.0 / 1.9 to 3.2 | 14 to 19 |
| 16 | none | 1.3 to 1.5 / 1.6 to 1.8 / 2.2 to 3.4 | 4 to 5 |
| 6 | 5 cores spinning | 1.2 to 1.4 / 1.5 to 1.7 / 3.0 to 4.5 | 6 to 13 |
| 6 | all 8 spinning | 1.1 to 1.3 / 5.4 to 7.4 / 14 to 17 | 31 to 48 |

So the "2.2 ms" was an idle network's, and a datagram is far cheaper than the 0.1 ms that I had charged for a message. And a machine whose cores
are all busy has a bad network, whatever the priorities: `nice` and `SCHED_IDLE` changed nothing.

## Finding 1: checkpoints

Six machines with two full modules each had steps of 0.42 ms, and a few of 6 to 16 ms. All of those ended at ticks 2,368, 3,552, 4,096 and 4,736: the modules'
checkpoints. Copying 2.4 MB takes 0.5 ms, but touching 600 fresh pages in a virtual machine takes the rest. Both copies checkpoint at the same tick, and
with 40 modules one does every 100 ms, so the whole brain was stopped for a tenth of the time. The memory is now touched a block earlier on another thread.
The first tick had the same fault, 7 to 12 ms, until the state was touched at building.

| six machines, 6,000 ticks | late | worst, ms |
|---|---|---|
| before | 1.45% | 18.3 |
| checkpoints' memory touched early | 0.27% | 4.6 |

In the runs where I looked, what remained was the first tick's stall. Pinning threads changed nothing. Spinning for 200 µs between steps, not 30, used 25% more CPU
and put the slowest machine's side behind.

## Finding 2: machines differ threefold, and change

`region` on one thread took from 0.40 to 1.75 s a second on these machines, and the slow ones changed over minutes. On the slowest a step took 0.75 ms
at the median and a frame 1.7 ms to arrive. A mirror side goes at the pace of its slowest machine, and with 20 machines each side has one. So "leave the faster side
alone" was wrong at this size, though right at 20,000 neurons over TCP.

| who is heard | 36 machines, 8 s: late | messages a tick | 40 machines, 10 s: late | worst, ms | messages a tick |
|---|---|---|---|---|---|
| own side; the other lazily, or after 32 ms | 56% | 211 | 1.09% | 6.4 | 202 |
| both copies, always | 35%, 99.8% | 362, 428 | | | |
| the twin on demand, with a 400 ms respite if that brings nothing | 1.2%, and 64 to 99.7% in four more | 186 to 260 | 0.01% | 0.0 | 185 |
| **the twin on demand, for as long as the lead is at stake** | 20% | 235 | 0, 0, 0, 0 | -0.3 to -4.7 | 177 to 187 |

Always hearing both drowned the slowest machines. The 36-machine runs were lost to one pair of twins that had three modules and were both slow; placement now
[probes speeds](placement.md) and pairs slow with fast. The lazy policy is in 0d61c74 and was removed in 30f8ace.

## Finding 3: a failure set off a cascade

The first run with faults at full size had 16% of its ticks late, by up to 359 ms, and twenty verdicts of "too slow".

- A substitute that had received its tail but not yet written it looked like a slow disk. Its modules went to the next node, and so on.
- A substitute recomputed up to 4,096 ticks at full speed beside its own modules, and made those late.
- A machine that really was slow held up saving for 750 ms, lost its modules, got them back after 10 s, and did it again.

Now the twin makes a fresh checkpoint on request, a copy that trails stores its twin's blocks so that saving never waits for it, a verdict needs a lag that
lasts, and repeated verdicts last longer. The same five faults then made 0.23% of ticks late, by up to 23 ms, nearly all when one machine was given two
extra modules because its measured load had not yet risen. The price is that a trailing copy is no second opinion on the blocks that it takes.

## The burst: half the copies first (lost)

A burst is compute: the median machine needs 650 ms for its two modules' 130 ticks. Since a tick is finished when either copy has it, I had each twin put a
different module first, and leave the other to catch up. On paper that halves the lateness.

| variant | worst lateness, ms | record readable at p99.9, ms |
|---|---|---|
| even shares | 771, 815, 892, 903, 973 | 373 to 565 |
| first copies go first whenever late (30f8ace) | 852, 1,270, 1,720 | 889 to 987 |
| only while swamped, with jobs of at most 2 ms (3940fc5) | 962, 990, 1,269 | 873 to 1,210 |

A module alone on six threads took 5 to 7 ms a tick, the same as two side by side: in a burst the engine gained only 2.7 times from six threads, and the slowest
thread sets a step's time. And the second copies' burst then competed with the first ones' catching up. It also made an overloaded run worse, since every
link was then heard twice. It is removed.

## Every other run at full size

Before the speed probe and the last changes to the threads; 40 machines and 6 threads unless stated; none replayed.

| run | late | worst, ms | note |
|---|---|---|---|
| `lab`, 60 s, 5 threads, four readers on the rover's machine | 0.043% | 1.3 | 0.09% of samples refused; readable in 76 ms |
| the same without readers | 0.008% | 0.5 | 1 refused |
| 30 s, 7 threads, readers | 0.003% | 0.1 | readable in 62 ms |
| 32 machines, 20 s | 0 | -0.3 | |
| 28 machines, 20 s | 4.4% | 10 | |
| 24 machines, 7 threads, with first copies going first | 88% | 4,070 | |
| 20 machines, 7 threads | 99% | 1,487 | |
| 0.1% loss, 60 s, readers | 0.13% | 9.6 | one spell, while a slow machine was replaced |
| `tight`, 3 s, nine runs | 99% | 553 to 1,748 | 318 to 858 messages a tick; hearing twins more made it worse |

At da58579, on 39 fresh machines, came the runs [below](#quiet-machines). Readers had their own machine by then: beside
them, the rover had lost 0.43% of its samples in the run with faults. The 5-minute run had no late tick, but its record was 279 ms old at p99.9. I did not trace
that; the log shows one machine replaced twice as too slow, and the shorter runs without such an event had 55 to 126 ms.

## Ten brains

| where | late | worst, ms | busiest node: messages a tick | largest node, MB |
|---|---|---|---|---|
| one brain, 20 processes on 4 machines | 0 | -0.5 | 10.5 | 34 |
| ten, 200 processes on 39 machines | 99.9% | 9,352 | 25.3 | 309 |
| ten, 200 machines of 4 cores (26 of them larger ones, held to 4) | 3.7% | 19 | 12.0 | 62 |
| one, on 20 of those | 1.9% | 21 | 9.5 | 39 |

Five nodes behind one tunnel doubled the round trip, so the second row says little about 200 machines. Why a node needs 309 MB when the whole run is late, I
found only [later](memory-when-late.md). In the last two rows the late spells begin 2,000 ticks apart (405, 2,415, 4,408, 6,415 and so on). A bare ping between idle machines stalled for 7 to 14 ms at
2.67, 4.67, 6.67 and 8.67 s, on several pairs at once, which no second copy can hide. With 41 machines in the network there was no such period.

## What followed

The traces of `tight` put a hop at 1.6 ms of transit (the slowest of 15 peers), 0.95 of computing and 0.4 of waking and waiting. Sending before the step
is finished was built, and lost: see [catching up](catching-up.md). The 279 ms are in [trailing copies](trailing-copies.md), and the 309 MB in
[memory when late](memory-when-late.md).

The first set's other runs with a replay: five faults in 80 s had 0.029% of ticks late, by at most 2.5 ms. `burst` was 863 ms late and on time 3.7 s after.
`tight --even` took 1.12 s a second.

## Quiet machines

These figures are of 0.1.0. **Each row is one run**, and its record equals its replay's. The readers have a machine of their own.
The 40 *quiet* machines lost under 0.1% of their processor time to their hosts. Their own round trip was 0.8 to 1.0 ms, so
delay was added. The 40 *busy* ones lost up to 11%, and differed widely in speed. The quiet runs are of 5ffa26c and the busy ones of about e357e7e, so
both precede the [building aside](../docs/internals/transport.md#threads-of-a-node) of a substitute's modules.

| Model, at full size | Machines | Readers | Length | Round trip, ms | Ticks late | Worst, ms | In the rover | Readable at p99.9, ms | Samples refused; most in a row | Messages a tick | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `lab` | quiet | 4 | 300 s | 1.5 | 0.006% | 9.0 | 3.3 | 47 | 0.002%; 6 | 168 | 71 |
| | busy | 4 | 300 s | 1.4 | 0.39% | 14 | 9.7 | 103 | 0.06%; 5 | 182 | 114 |
| the same, with five faults | quiet | 4 | 100 s | 1.5 | 0.002% | 1.0 | 0.7 | 1,675 | 0.001%; 1 | 166 | 71 |
| with five, and a script started on every machine | busy | 4 | 80 s | 1.4 | 6.8% | 92 | 89 | 1,920 | 0.005%; 2 | 203 | 117 |
| with three | busy | 4 | 62 s | 1.4 | 0.37% | 9.9 | 5.9 | 1,989 | 0.01%; 4 | 184 | 117 |
| `burst` | quiet | 4 | 30 s | 1.2 | 10% | 428 | 423 | 171 | none | 187 | 81 |
| | busy | 0 | 14 s | 1.4 | 36% | 748 | 748 | 346 | 0.007%; 1 | 247 | 128 |
| the same, with a node killed in one burst | quiet | 4 | 42 s | 1.5 | 9.2% | 443 | 442 | 1,584 | none | 180 | 81 |
| | busy | 0 | 15 s | 1.4 | 66% | 717 | 717 | 1,653 | 0.02%; 2 | 302 | 130 |
| `tight` | quiet | 4 | 60 s | 1.2 | 0.003% | 0.3 | 4.5 | 48 | none | 192 | 69 |
| | busy | 0 | 3 s | 1.6 | 99% | 1,128 | 1,129 | 117 | 0.23%; 7 | 537 | 122 |
| ten `lab`s of 20,000 neurons a module | 200 of 4 cores, at da58579 | 4 | 30 s | 1.6 | 3.7% | 19 | 14 | 105 | 0.9%; 12 | 860 | 147 |

Five faults are a pause of the input log's leader for 5 s, two power cuts, a machine cut off, and a member made ten times slower. Three are that pause, one power cut
and the slow member.

| Goal | Quiet machines | Busy machines |
|---|---|---|
| `lab` for 5 minutes: at most 0.1% of ticks late | met: 0.006% | **missed**: 0.39%. A hop of a 2 ms loop takes about 2.5 of its 3 ms, so a slow spell of its machines shows |
| its first tick within 5 s | met: 1.0 s | met: 1.5 s |
| its record readable within 200 ms at p99.9 | met: 47 ms | met: 103 ms, with three machines replaced as too slow |
| a failure: no tick over 10 ms late | met: 1.0 ms | met in one run: 9.9 ms. **Missed** in the disturbed one: 19 ms after a fault, and 92 as the script started |
| saving again within 2 s | met: the oldest tick waited 1.74 s | **at the limit**: 2.04 s, of which about 0.05 is usual |
| two copies within 10 s | met: the failed holder was dropped within 5,200 ticks | met: within 5,000 |
| `burst`: never over 500 ms late, and on time within 1 s of its end | met with little to spare: 379 to 462 ms and 0.83 to 0.99 s, in eight bursts, one of them in a run without a replay | **missed**: 748 ms and 4.9 s. The burst is limited by computing, and a tick then takes 0.85 ms |
| and within 2 s if a machine dies in it | met: 413 ms and 0.87 s | **missed**: 717 ms, and still 80 ms late after 9.8 s |
| `tight`: at most 0.1% late | met: 0.003% | **missed**: 1.38 s a simulated second. Transit, computing and waking take more than the 3 ms of a hop |

| Goal | Measured | |
|---|---|---|
| 400 modules on 200 machines: at most 1% late | 3.7%, and too many samples refused. With that many machines the tunnel stalls for 7 to 15 ms every 2 s, also for a bare ping, and the late ticks have that period. One brain on 20 of the same machines had 1.9% | **missed** |
| no node's messages or memory over twice those of one brain | 12.0 against 9.5 messages a tick, and 62 against 39 MB | met |
| a day: constant memory, and 2 bytes a spike | see [long runs](figures-of-earlier-versions.md#long-runs) | met for 3.6 million ticks |

## Margins

Full `lab` at da58579, in single runs without a replay, on other machines with 6 compute threads, on which it took 98 cores. All but the last have no readers.

| Machines | Round trip, ms | Length | Ticks late | Worst, ms | Messages a tick |
|---|---|---|---|---|---|
| 32 | 1.4 | 15 s | 0 | -3.0 | 150 |
| 28 | 1.4 | 15 s | 0 | -2.8 | 131 |
| 39, with `--link-delay 0.4` | 2.4 | 12 s | 0 | -2.2 | 174 |
| 39, with `--link-delay 0.9` | 3.4 | 12 s | 0.23% | 1.9 | 216 |
| 40, with one copy, one module each | 1.5 | 5 s | 3.6% | 17 | 143; `quiet` 142 |
| 40, with 0.1% of packets lost | 1.3 | 60 s | 0.13% | 9.6 | 352 |

So it needs about 28 such machines, with nothing in hand for a failure, and a round trip under about 3 ms. The busy ones have no margin at 40.
