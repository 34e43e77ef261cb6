# Samples that left in time, and were refused

## The problem

In five minutes of the full `lab`, 1.17% of the rover's samples were refused, and five in six of those had left its process in time. 6% of its machine's time was stolen, and 7% of the nodes'.
A marker has only the arrival at the leader, so it could not tell a slow member from a slow sender.

## What was tried

Those machines' network is a tunnel in user space, so a stall holds packets up after `send` has returned, and before the receiver's kernel stamps them. The simulation's pauses do neither.
A throw-away change gave each simulated machine such a tunnel, which stands still for a share of the time, in exponential stretches of 2 ms as in `bad_weather.py`. One way took 0.9 to 1.1 ms.
Each row is `--mode noise --seeds 0..7`, 41,000 samples, with that mode's own pauses on top.

| every node's tunnel stands still for | the sender's | refused |
|---|---|---|
| 0 | 0 | 0 |
| 7% | 0 | 0.02% |
| 20% | 0 | 0.10% |
| 35% | 0 | 0.45% |
| 0 | 6% | 0.72% |
| 7% | 6% | **0.82%**; the real run had 0.98% |

So the sender's machine explains nearly all. A sample has 3.9 ms to spare, and 6% × e^(−3.9/2) is 0.85%. Its three copies wait in one tunnel, while the rover's two threads let it leave on time, which is why few were late in leaving.
This is a model that fits, with a guessed length of stalls, and no measurement of the tunnel. So members now count the late samples that they had in time. If `late_samples.at_a_member_in_time` is small beside `held_up` in a real run, that settles it.

## Not built

| option | why not |
|---|---|
| Judge a sample by when it left | The deadline is the model's, and a sender's word would replace a fact |
| A longer grace, or witnesses that vouch by their estimate of the clock | They could win at most the rows with a sound sender: 0.02% in the real run's weather, and only with all three members bad does that pass 0.2% |
| Sending each sample again | The second copy waits behind the first |

What helps is a robot's machine with under about 1.5% of its time stolen, or a deadline of 8 ms.
