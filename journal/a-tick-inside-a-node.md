# A tick inside a node

## The problem

In the full `lab` a module's tick takes 1.03 ms of thread time on Zen 5. The same engine alone takes 0.45 there. That factor is most of the way from 96 cores to the goal of 64, and it is headroom that a machine lacks when it turns bad.

## The question for separate machines

Neither the Intel cores nor the Zen 3 at hand show it, and gains on them have not carried over. A few ordinary machines are to say how much of the factor is the other hyperthread, the idle time between ticks, the sharing of a module among threads, and the loop itself.

## The answer: the other hyperthread

On four Zen 5 machines, `engine_bench` alone took 0.59, 0.62, 0.88 and 1.14 s a second, and with seven at once 0.57 to 1.06. So the node adds little: its run of five regions took 0.87 ms of thread time with the loop below.
The earlier 0.45 was of cores whose sibling happened to be idle. Eight no-ops take 0.36 ns there, and 0.6 ns on most cores at most times, so a thread can count on about four instructions in a cycle.
A bare add to a random one of 25 KB of sums takes 0.31 ns on a free core and 0.35 to 0.53 on the others, whichever way it is written: the cache takes one store in a cycle. Gather and scatter take 0.75 to 1.3.

So the floor on these machines is about 0.4 ms for a tick's adds, and all else should hide between them. Beyond that, time went with the count of instructions in every variant.

## Options

Prototypes of `region`'s delivery took turns on seven threads of each machine. All gave the same sums. The figures are medians of their time over the old kernel's, which took 0.6 to 0.8 ns for an event. They are on the branch `kernel-streams`.

| | |
|---|---|
| An event is one word, added in 16 bits by three instructions | 0.97 |
| the same, with the decoding in two stages | 0.92 |
| Subrows are decoded as they are drawn, 32 lanes for 21 synapses, and added afterwards | 1.0 |
| the same with 16 or 20 adds after each subrow | 0.97, 0.98 |
| the same, drawing one subrow ahead | 0.84 |
| **the same, three ahead, so that no store waits for its value** | **0.81** |
| the same from a list of pieces of 32, which suits any size | 0.85 |
| that, with adds to whole words as on Zen 3 | 0.98 |
| the adds alone | 0.61 |

In the engine, with the two kernels taking ticks in turn, a whole tick of `region` took 0.90 at first. It took 0.875 and then 0.86 once the compiler kept the queue's pointers and its total in registers, and 0.85 with a queue of 2,048 events for 1,024.
Fetching half as much of the cells' state meanwhile gave 0.845; none was as good in a module alone, and worse among five. On Ice Lake a tick takes 0.88.
On Zen 4 it takes 0.93, from 0.90 on busy cores to 1.0 on free ones, though the prototype gained a fifth there too. Other shuffles, lags and queues changed that by under 2%.
AVX2 keeps the old loop: its decoding alone is nearly four instructions for an event.

## Wrong guesses

- That the factor was the node's: cold caches after idle time, or bands that change threads.
- That the hosts forbid loads to pass stores. They do not.
- That one general loop would do. Its few more moves and compares cost all of the gain.
