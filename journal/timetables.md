# Timetables, shared departures and rounds

Rounds were [deleted](bad-weather.md#what-went-and-what-stayed) after 0.3.0.

## The problem

A link of reach 3 with a batch of 2 gains two ticks a hop: a receiver that knows tick 2j may compute 2j+3, but sends only up to 2j+2. Above 1.5 ms one way, such loops sent every tick instead,
each module by itself. On 30 ordinary machines that gave `tight` 727 messages a tick and 1.43 s a second, against 1.27 with 271 messages on 16 of them.

A hop of three ticks cannot take less than the transit and one tick of its senders, and each departure that is left out adds a step. With 1.55 ms of transit and steps of 0.55, that is about
0.62, 0.77 and 0.91 s a second for three, two and one departures. Packets make the delay on real machines, so which is best depends on the placement. The plan therefore carries the number.

## What a frame waits for

These are from a throwaway **model** of 28 ordinary machines, whose delay grows with their packets. Its constants were estimated from three runs of a cluster. Figures are s a second, and messages a tick:

| departures | waits for | `tight` | on 20 machines | `lab` |
|---|---|---|---|---|
| batches of 2 | nothing | 1.16, 516 | 1.04, 316 | 0.70, 235 |
| 3 | nothing | 2.06, 1,492 | 2.13, 1,192 | 0.75, 331 |
| 3 | modules that have their inputs | 1.50, 999 | 1.20, 531 | 0.73, 315 |
| 3 | all | 1.12, 668 | 0.92, 340 | 0.71, 303 |
| 2 | those with inputs | 1.13, 591 | 0.99, 291 | 0.72, 263 |
| 2 | all | 0.96, 445 | 0.90, 226 | 0.69, 255 |
| 1 | all | 0.95, 222 | 1.01, 113 | 0.72, 209 |

I had meant to wait only for modules that can run, since that needs no timer. The model says that it loses most of the gain, because a node's modules get their last inputs from different peers.
So 16145f40 waited for all, for up to 1 ms. Where messages are nearly free, that **lost**: with `--link-delay 2+0.5` on one quiet machine, `tight` of 2,000 neurons took 1.09 to 1.10 against 1.03 to 1.04, for a third of the messages.
In the simulation, waiting even for small modules that had their inputs cost 3 to 5%.

So a frame waits for all only in a *crowded* plan: one for surveyed machines, on which that saves each node 7 messages a tick. Otherwise it waits only for large modules that have their inputs.

`lab` took 0.79 against 0.67 in that series, and I blamed the wait. But the simulation showed only 0 to 6% from it, while eight placements from costs that differed by a tenth took 0.55 to 0.68.
A run's pace is a hop over the mean reach of its worst cut loop, so it moves in steps, and each series had kept one placement. Pricing a timetabled link as if it gained 2.5 ticks gave 0.59 to 0.68, which is no better.

## Messages in placement

A hop cost 0.045 ms for each message a tick. Pings between idle machines took no longer at 6 packets a ms than at 0.6, and 0.9 ms longer each way at 20. So from the eleventh on they now cost twice that.
The planner's own figure for `tight` on 16 machines had been about right. It never tried so few, since it fills nodes to three quarters at most. A crowded plan that misses real time now also tries the fewest nodes that hold its work.
On three made-up surveys like that cluster's, at 1.3 cores a region, it expects 1.11 to 1.18 on 20 nodes with 333 messages, where it had 1.38 to 1.46 on 24 with 570. At 0.95 cores it expects 1.02 to 1.08.

## Fixed costs

`lab` of 2,000 neurons on 5 nodes spent under a third of its time in the engine. The rest was waking, and lines of memory that moved between threads: 550 frames a tick, nearly all empty.

- **A track keeps its newest empty ticks out of its store**, and a module takes all that a link has at once. Taking intake and pushing to tracks fell from 8% of the nodes' samples to 3%.
- **Rounds.** Three ticks pass at a time, the last module to finish sends one message to each peer, and a long link is left out until it must go. They cost 1 ms of lead for one tick in three.
  The first limit, a third of the threads with no margin, was just the load of a Zen 3, where messages fell only from 20 to 13.6 a tick.
- **A member's copies wait while it only seals.** Its own thread had 1,500 turns a second and took 0.10 cores in user time, against 0.02 on other nodes.

Not tried: one frame for each sender and node in place of each link, which changes subscriptions and logs; and a receiving thread that sleeps through packets until the next round, which samples cannot afford.

## Results

`benchmarks/hops.py` on 32 quiet cores without AVX-512, in turn, with seeds 41, 42 and 43. The digests were equal, and no tick of `fixed` was late.

| | 145eb1a9 | c124b913 | |
|---|---|---|---|
| `regions`, s a second | 1.28, 1.28, 1.27 | 1.16, 1.14, 1.24 | 0.91, where the goal was 0.8 |
| `fixed`, cores | 5.13, 4.87, 5.02 | 4.17, 4.27, 4.26 | 0.85, where the goal was 0.65 |
| its messages a tick | 20 to 22 | 12.5 to 13.8 | |
| `lab` | 0.92, 0.64, 0.78 | 0.72, 0.69, 0.78 | as its placement falls |
| `tight` | 1.02, 1.01, 1.01 | 1.03, 1.00, 0.99 | level again |

**Both goals are missed.** On these cores `regions` takes over 10 core-seconds a second with 9 compute threads, so computing now limits it. On faster ones it has not been timed in quiet.
The earlier series, at da6d3f5d with seed 1, gave 0.90 and 0.79. In it, senders that go before all other slices took 0.99 to 1.10 against 1.05 to 1.29, which is within the noise.

I expected the wider limit for rounds to bring `fixed` down to 10 messages a tick. It did not, so that limit was not the cause, and I did not find what is. On a busy machine only a quarter to a half of the gates began a round.
Counting why they do not is the next thing to do.

## Near full load

That build [sent twice the release's messages](bugs/twice-the-messages-near-full-load.md). These are thousands in 2,500 ticks of `lab` with 24,000 neurons, on 8 nodes of a busy Zen 5, in one run each. The release sent 104.

| | |
|---|---|
| as it was | 177 |
| one departure, which waits for all | 111 |
| a busy thread sends to a node every 1 ms; every 2 | 120; 103 |
| batches and departures wait for all modules that have their inputs | 79, with more rounds |

Waiting fails once modules are at different ticks, so the last two are both in, with 1.5 ms. Departures are also charged their cores.

## On separate machines

Policies were [switched within a run](preempted-tasks.md#how-it-was-measured). These are changes of the pace, and in brackets of the messages, with errors of 1 and 2%. Threads were unpinned.

| | `lab` | `tight` |
|---|---|---|
| two departures; three, against one | −1.3; −2.3% (+15%) | +4.5; +6.9% (+78%) |
| waiting for those with inputs; for all | +2.3; 0% | −7.9; −9.7% (−73%) |
| each side hears the other only every 12 ticks | +7.7% (−46%) | +18% (−45%) |
| one departure, except within the first side | +3.1% (−6%) | −7.2% (−39%) |
| batches of a third of the reach | +6.7% (+71%) | |
| senders first | +0.3% | −2.0% |

Figures are differences of logarithms. One departure everywhere was as quick for `tight` as the fourth row, so a crowded plan simply has one.
Batches of the reach less one cut a quarter of `lab`'s messages and left its pace, but would use up a paced run's lead, so they are not in.

## Fixed costs again

On a busy machine 55% of the gates began a round. At 18% a module was behind, and at 6% a link. At 14% it was the sensor: with no client, a tick is sealed 12 ms after its start, just when its target may begin.

A wake-up takes about 50 µs here, and a receiving thread had 2,250 a second. These are core-seconds for 4 s on that busy Zen 5, where the release took 14.5 to 15.2:

| | |
|---|---|
| shared batches | 13.0, 13.2 |
| a link's intake side by side, and no timer within a round | 12.8, 13.6: no gain that shows |
| **sleeping through packets until the gate** | 11.0 to 11.9 |
| skipping routes without spikes, and prefetching the intake | 11.05, against 11.5 in turn |

What is left is a third engine, and a quarter input log, which syncs 250 empty seals a second on three members. Polling a member's copies every 5 ms gained 1% and made the record 2 ms later, so it is out.
From the profile, one frame for each sender and node would gain about 3%, and was not built. Rarer seals for a silent sensor might gain 10%, but need the time in which members speak for a sample.

## Where it stands

`benchmarks/hops.py` on a Zen 3, in turn, with seeds 51 to 53. Digests were equal, except in two pairs of `full`, whose rover's samples depend on the timing. Those were not replayed.

| target | 7f0c310 | 80e65ec9 | |
|---|---|---|---|
| `full`: fewer cores | 20.8, 18.9, 20.5 | 20.7, 19.6, 20.3 | level, from 1.19 |
| its late ticks | 4118, 307, 4966 | 4479, 2889, 1861 | |
| `regions`: 0.8 | 1.30, 1.15, 1.26 | 1.03, 0.88, 1.06 | **0.82**, and by round 0.79, 0.76, 0.84. The timetable alone gave 0.91 |
| `fixed`: 0.65 | 4.78, 4.26, 4.89 | 3.86, 3.28, 3.88 | **0.81**. Rounds alone gave 0.85 |

On 39 Zen 5 machines, c7e59b05, which has neither the yield nor the one departure, had 0.07% of `lab`'s ticks late in 10 s. The release had 18%, with three times as much stolen.
Both replays took **0.80**, where the goal is 0.65: a node's four modules fill its threads. `tight` took **1.07** over all the policies of the trial build, and about 1.0 in its stretches that were pinned and yielded.
