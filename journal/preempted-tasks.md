# Compute threads and the kernel's other threads

## The problem

A trace of 800 ticks of unpaced `lab` on 22 machines gave a critical path of 0.81 ms a tick. Only 0.18 of it was transit. Over half was one node's own ticks in a row, whose threads stood still in mid-task for 1 to 4.5 ms, about every 4 ms.
That happened on machines with 0.3% stolen too, so it was the guest's scheduler, whose timer ticks every 4 ms.

**Most of it was our rig.** It ran nodes of several versions on each machine, and the first to start, the release, claimed the cores. So the newer builds ran unpinned in the first two sets, which costs 12 to 13%. Pinned, the stalls took 12% of a node's time, where they had taken 12 to 78%.
The receiving thread still waited for a core for a fifth of its time.

## How it was measured

Whole runs on shared machines differ by more than the gains that I was after. So a throwaway build drew every policy afresh, by a hash of the tick, for each 128 ticks of one long unpaced run. A robust regression on the logarithm of the pace, with a slow trend, gave each one's effect to about 1%.
These are from one run each, of 26,000 and 14,000 ticks, on 22 and 20 Zen 5 machines. Their digests were not checked.

| change | `lab`: pace | round trip, ms | `tight`: pace | round trip |
|---|---|---|---|---|
| **yield between tasks, within a budget** | −2.5% | −0.55 | −4.1% | −0.32 |
| without a budget | −2.2% | −0.59 | −4.1% | −0.44 |
| a free thread trades cores with a preempted one (320d1b4b) | +5.9% | 0 | +1.2% | 0 |
| unpinned | +13% | −0.11 | +12% | −0.14 |
| six threads of seven | +4.8% | 0 | +1.5% | −0.10 |
| the node's other threads kept on the free core | −2.3% | 0 | −0.2% | 0 |
| disk and job threads at `SCHED_IDLE` | −0.4% | 0 | +0.4% | +0.10 |
| compute threads with short or long slices, or `SCHED_BATCH` | 0 | −0.15 to 0 | +1 to 2% | −0.11 to 0 |

In the set before, unpinned, compute threads at `SCHED_IDLE` cost 6 to 10%. On one machine, `SCHED_FIFO` and a niceness of −15 ended the stalls, but starved the receiving thread and cost 3 to 17%.

## The choice

A pinned thread yields before a task if others are awake for the work and it has no frames to send. The budget is for shared machines, where a busy program would get 4 ms for each task of 0.1.

I expected most from trading, and it did end most of the stalls. But it traded once a ms on each node, ten times as often as there were stalls, so most preemptions would have ended sooner than two threads move.
My first yield came right after a task, before the frames were sent and the other threads woken, which is the worst moment.

Not tried: trading only after a stall has lasted, and a compute thread on the eighth core, which the yield may now allow.
