# Why a late run stayed late, and the controller

## The problem

On ordinary machines the full `burst` was still 650 ms late after 7 s, and with a lost machine its lateness grew. No simulated fault made a whole run late, so no test saw it.
`myelin_sim --mode burst` now does: four mirror pairs that are half full, two spares, round trips of 1.6 to 4 ms, stalls, and checkpoints that take as long to send as full regions' do.
With 12 modules a node has three, as at full size. With 32 it is like `benchmarks/after_a_burst.py`.

A trace of every copy's tick showed:

- A lone or slow twin set the pace of the whole burst while the spares stood idle.
- Spare time was spread evenly over the followers, so none of them overtook a slow leader.
- After the burst, followers computed it in long tasks, and the leaders made up nothing for 0.3 s.
- A substitute asked for no checkpoint for 3 s, since any late run passed for one whose saving waits. I had not expected this one.
- No slow node was replaced while its twin was late too.

## The design

Nodes order their copies by how far the twin is (`realtime/precedence`). The leader balances the leads by measured cost and calls helpers (`control/lead_planner`), and compares machines over
the same ticks (`control/speed_gauge`). [The manual](../docs/internals/controller.md#when-the-run-is-late) has the rules. The verdict for a punctual twin, and the lasting moves, kept their own rules under the same controller.

Worst lateness in ms; ticks until on time. Medians of five seeds. "Before" had smaller checkpoints on a slower wire, and lacked the timetable for frames, so it is not the controller's gain alone.

| | 32 modules, before | after | 12 modules, before | after |
|---|---|---|---|---|
| sound | 468; 1,857 | 426; 1,061 | 707; 2,097 | 613; 1,461 |
| a node 3 times slower | 900; 2,235 | 547; 1,434 | 967; 2,243 | 744; 1,977 |
| 10 times | 816; 2,171 | 560; 1,427 | 908; 2,149 | 793; 1,934 |
| a node lost | 1,110; 2,957 | 587; 1,412 | 944; 2,892 | 778; 2,015 |
| one slow and one lost | 1,099; 4,011 | 614; 1,540 | 1,048; 4,049, and once not in 8 s | 790; 2,011 |

What each part gains by itself, as the mean of those ten rows with three seeds each. These were switches in a trial build, and have no commit.

| | worst | until on time |
|---|---|---|
| all | 625 | 1,608 |
| no helpers | 792 | 1,973 |
| nor any change of leads by the controller | 796 | 1,930 |
| followers share spare time evenly | 663 | 1,843 |
| followers do not skip the burst | 626 | 1,810 |
| they compute on while they wait for the checkpoint | 642 | 1,652 |
| level followers still give way after the burst | 625 | 1,626 |
| no verdict while all are late | 625 | 1,579 |
| no rest between a starved follower's checkpoints | 625 | 1,587 |
| a checkpoint for followers in every block of the burst (lost) | 627 | 1,687 |

So helpers and skipping are the gain. The early verdict, which I had expected to matter most, gains nothing here, since a helper is the second sender by then. It stays for modules that get no helper.

## What failed

- Without a price on each change, a 12% difference between sound machines called seven helpers, most onto busy nodes that had no time to catch up.
- A checkpoint under 512 KiB went twice when the fetch crossed it. That and the queue behind it had sound followers called too slow for saving late.
- Taking a fall in the total work for the burst's end also stopped planning whenever a slow node was found out.
- On a machine that was overloaded for good, helpers piled up. Busy nodes are now called only in the first 2 s.

With three modules on a node, the floor is two modules' burst, about 600 ms here, and a helper joins only 0.2 s in: it needs a block's end and a checkpoint. Going lower takes twins that share one module's ticks, which is not built.

## Real processes

7f0c310 against 4117392, in turn, with 11,000 ticks, on 32 cores that **did not keep pace with 24,000 neurons a module even before the burst**, under either commit. The host took much time in the first two rounds.
No run was on time again by its end. Every record equalled its replay's, but for the release's first `slow`, whose replay ran out of time.

| ms | 7f0c310 | 4117392 |
|---|---|---|
| `slow`: lateness in the second before the burst | 634, 1,060, 50 | 761, 1,099, 693 |
| added in the burst's second | 2,283, 1,622, 1,680 | 978, 1,238, 837 |
| added in the next five | 3,495, 1,294, −572 | −502, −394, −1,017 |
| `lost`: before | 540, 858, 9 | 659, 973, 838 |
| added in the burst's second | 1,755, 2,221, 1,299 | 1,249, 1,552, 1,233 |
| added in the next five | 609, 664, −373 | −89, −24, −500 |

In the third round the release nearly kept pace before the burst, and the newer commit did not. I have not traced that. One possible cause was that a moment of overload made copies follow until the run
was on time, which now ends after a second. Real costs are also noisier than simulated ones: one run called over 20 helpers.

## Near full load, without a burst

**This is worse than the release, and not mended.** `lab --neurons 20000` ran for 5,000 ticks on a quiet Zen 3, with `--nodes 10 --threads 2 --compute-nodes 8 --link-delay 0.8+0.6 --rover`.
In five rounds 7f0c310 had 4,826, 153, 303, 2,687 and 439 late ticks. d0833b39 had 4,975, 1,744, 3,762, 4,940 and 937, and took 19% more CPU time.
I suspected the controller, and ran 4,000 ticks of 36,000 neurons on a faster machine that was nearly quiet, three times in turn. Digests were not compared.

| | 7f0c310 | 7c0e2994: timetables, no controller | with the controller and 8350b5c2 |
|---|---|---|---|
| messages, thousands | 160, 171, 190 | 216, 211, 222 | 362, 411, 402 |
| `cpu_s` | 71.0, 73.2, 76.8 | 75.6, 74.9, 76.6 | 80.1, 80.9, 80.8 |
| late ticks | 0, 543, 2,891 | 1,173, 1,106, 1,957 | 1,753, 1,909, 1,874 |

The messages have doubled, and the controller does not send them. No helper was called, and with `Precedence` switched off there were still 389 to 399 thousand.
At the planner's own price, `kMessageCores` at either end, the further 220 thousand cost 6.5 s, which is about the loss of 7 s.

The likely cause is the [timetable](timetables.md). The planner chooses its departures by the pace of loops, and charges their messages no cores. It also counts a departure as one message, though small modules send by themselves unless the plan is crowded:
it expected 43 messages a tick, and 100 were received. Waiting for all modules gave 320 to 354 thousand. With 32,000 neurons it chose three departures, and 3,000 ticks with one, two and three took 206, 247 and 306 thousand messages.
By then the machine was busy. Neither change showed a gain in CPU time or lateness there, so neither was made.

Each binary also kept its own trial, and so its own placement. One `check` of the newest gave 8.7 cores a copy, against 7.1 to 7.2 for the others. A fair series needs a new trial in each round.
