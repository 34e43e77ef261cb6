# Where a module's threads lost their time

## The problem

Through `myelin run`, `region` on four threads was 2.2 to 2.6 times as fast as on one, against a goal of 3.3. The full `lab` took 2.86 s a
simulated second on 32 cores, against a goal of 1.25.

## One module

A build that logged the time and core of every block, sleep and wake gave this for a tick of 280 to 300 µs on four threads of a busy Zen 5:

| Part | µs of each thread's tick |
|---|---|
| four blocks | 185 to 200 |
| looking up the due rows, which every thread repeated | 23 to 28 |
| waiting at the join | 25 to 32 |
| starting late after a sleep | 21 to 23 |
| finding the due rows and gathering spikes, serial | 7 |
| closing a block, and the node's thread between two jobs, both once in 32 ticks | 10 |

Threads end up to a block apart, which is 50 µs, and a helper spun for 30. So 1.7 of the 3 helpers slept in every tick. In a virtual machine
each wake took the owner 15 to 20 µs, and the helper began 40 to 85 µs late. On six threads 3.6 slept, and the run was no faster than on four.
A block that moved to another core took no longer than one that stayed.

Two changes followed (a7691ee). A helper spins for 120 µs if the stepper says that its job has another tick. And the look-up, which only
bursts had shared, is shared from 1,024 rows on. Seconds a simulated second on Zen 3, in turns, while the host was busy:

| | 4 threads | 7 threads | Core-seconds, 4 threads | Core-seconds, 4 threads, paced |
|---|---|---|---|---|
| 30 µs | 0.509, 0.473, 0.441 | 0.449, 0.442, 0.381 | 1.91, 1.78, 1.68 | 2.23, 2.26, 2.18 |
| 120 µs | 0.422, 0.377, 0.388 | 0.321, 0.358, 0.310 | 1.78, 1.62, 1.65 | 2.23, 2.26, 2.32 |
| and a shared look-up | 0.373, 0.391, 0.377 | 0.336, 0.295, 0.267 | 1.60, 1.67, 1.60 | 2.20, 2.26, 2.26 |

One thread took 1.05 to 1.18 there, and four separate runs side by side 1.04 to 1.51. Spinning longer uses less processor time than sleeping did.
The commit against its parent, on a quieter host:

| | 1 thread | 4 threads | 7 threads | 4 threads on 2 cores | Full `lab`, 3 nodes of 9 |
|---|---|---|---|---|---|
| before | 1.079, 1.044, 1.050 | 0.480, 0.393, 0.404 | 0.435, 0.372, 0.299 | 0.749, 0.749, 0.676 | 2.93, 2.64, 2.69 |
| after | 1.042, 1.043, 1.022 | 0.317, 0.303, 0.311 | 0.308, 0.237, 0.309 | 0.720, 0.756, 0.752 | 2.79, 2.55, 2.71 |

Pinning the four threads gave 0.358, 0.303 and 0.335, or 0.316, 0.308 and 0.331 on every second core: no gain. The guest cannot see which cores
are hyperthreads of one.

A paced job of one tick still begins with its helpers asleep, and its median step is only about 0.06 ms shorter. A burst on 6 or 7 threads is
still three rounds of 16 blocks.

## The full `lab`

With a separate `region` on each of the 32 virtual cores, the median one takes 1.79 to 1.87, against 1.04 alone. So 40 modules cannot take less than
about 2.3. In a profile of `lab` on 4 nodes of 8 threads, the engine's kernels were about 73% of the cores' time, or 1.8 for each module: no more than
that floor. The cores were idle for 12 to 14%, and the nodes' own threads took 4.5%. Nothing below was kept.

| Variant | Three runs | Beside it, 4 nodes of 8 threads |
|---|---|---|
| 4 nodes of 7 threads | 3.11, 2.94, 2.95 | 3.29, 3.08, 3.32 |
| 4 of 10 | 3.37, 3.15, 3.16 | the same |
| 3 of 11 | 3.26, 3.05, 3.09 | the same |
| 3 of 14 | 3.36, 3.21, 3.08 | the same |
| 3 of 9, the default | 2.79, 2.55, 2.71 | 2.87, 2.65, 2.65 |
| compute threads pinned | 2.79, 2.74, 2.69 | the same |
| at nice 10 | 2.59, 2.59, 2.61 | the same |
| in `SCHED_IDLE` | 2.65, 2.59, 2.69 | the same |
| pinned and in `SCHED_IDLE` | 2.50, 2.54, 2.60 | the same |

Every job goes through its node's thread, and it helps if that does not wait for a core. The default leaves it one. A low priority gains up to 6% on
that, within the default's own range, and would let any other program on the machine make a paced run late.

Not built: cells that respond a tick later need only spikes from two ticks back, so a block could take two ticks at one visit. That would halve the
joins and the trips of `lab`'s state to main memory. Routes would have to keep two ticks' rows.

## Wrong guesses

- That encoding a block's spikes, or cache lines moving between cores, was the loss. The first is under 2%, and the second did not show.
- That `fixed_indegree` with delays of 1 to 20 had become slower, from 2.87 to 3.75. In turns, fa0fa52 took 2.93, 2.84 and 2.74, and the newer code
  2.93, 2.99 and 2.81. In a later pass over all models it took 3.99. It is bound by main memory, which the host's other guests share.
