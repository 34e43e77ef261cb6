# Why helpers gained nothing on real processes

## The problem

[The controller](late-runs.md) gained 0.4 to 0.6 in the simulation, and [nothing](timed-against-0.2.0.md) on real processes. So nodes now log each late copy's tick with `SPDLOG_LEVEL=debug`.
I read those logs for `after_a_burst.py` on eight nodes, and for the full `burst` on 28 to 30 ordinary machines.

| what the trace showed | what was done |
|---|---|
| Helpers were called at 60 ms, built modules until 160, and recomputed from old checkpoints meanwhile. The simulation builds in no time | idle reserves keep them built; a helper waits for a fresh state |
| The first block's end came 160 to 300 ms into the burst | a lead is handed over within the block |
| The planner believed that a slow node led modules on which it had been overtaken, and took it for quick once it had stopped computing | nodes report whom they follow; speeds are compared for each synaptic event, and remembered |
| A node that turned slow was found out after 130 ms | reports go every 15 ms in a burst; a node that shares its cores counts double |
| Followers of small modules never skipped the burst, since no single module's ticks took long enough | a burst is told by the time that the run lost |
| A follower under 64 ticks short of its twin's checkpoint did not load it, and asked for no other | the margin goes by the ticks' cost |
| After the burst, copies that were two ticks behind gave way again and again, and cut the loops within their node | 16 ticks count as level; a short loop has one leader |
| Helpers were called after the burst, and stayed for 8 s. On separate machines they were the ones that the survey had rejected: messages rose by half, and round trips from 3 to 5.4 ms | poor machines are not called; helpers go once both holders have caught up |
| A node at half speed never caught up and was never found too slow, so its twin stayed the only sender | it is replaced; any load over 80% that lasts is shared out |

## What each step gains

These are means over the five troubles of `myelin_sim --mode burst`, with 20 to 50 seeds: worst lateness in ms; ticks until on time. Other changes to the tick path came in between.

| | 32 modules | 12 modules |
|---|---|---|
| modules kept built, and nearly level copies go first | 551; 1,628 | 731; 2,173 |
| planning from who really leads | 542; 1,447 | 677; 1,976 |
| near checkpoints are loaded | 537; 1,434 | 661; 1,890 |
| hand-over within a block | 480; 1,305 | 625; 1,808 |
| quicker reports, and the rest | 462; 1,224 | 641; 1,870 |

## Designs that lost

These were trial builds, and have no commit.

- **Warm spares**, which compute a third copy of up to half of each pair's modules all the time: 450; 1,212 with 32 modules, and 567; 1,660 with 12. That is 3 and 12% less, for a quarter and a sixth more copies in every calm second.
  On ordinary machines the spares are the poor ones, and further senders there raised everyone's round trips.
- **Twins that share a module**, as two halves with `--split 2`. The bound promised 0.75. At full size lateness rose by 1.5 s in the burst's second, against 0.67, and the run did not keep pace before it. Every spike of a burst then crosses the network, in a loop of 1 ms.
  The halves were placed by the usual planner, which did not keep all of them on one pair.
- **More frames while late**: every departure and half the batches, with or without holding. Ticks until on time were 1,172 and 1,200 against 1,209. On real processes the pace was 0.6 or worse either way.
- **Following whenever threads are 70% busy**: 1,209 against 1,215, and 0.76 against 0.77 on real processes.

I had guessed that a paced run catches up more slowly than an unpaced one runs, after seeing 0.67 against 0.46. Side by side they took 0.58 both.

## What is left

Of a burst's processor time, 88% is the engine's loop over synapses. At full size a module's tick then costs 20 ms, and a node with two leads on seven threads takes 5.7 ms a tick, which is what was measured. That is 520 ms late at its end.
A helper's state took 150 ms to arrive, and it reached the others only 10 ticks before the end. So at full size helpers gain nothing in a burst this short. Two copies on each node, which takes 40 good machines, would give about 300 ms.

A further 80 ms are lost while 40 followers fetch their checkpoints. Then the run makes up 0.25 ms a tick on sound machines and 0.13 after a loss, since cut loops of 2 ms set its pace. To be on time in 2 s it would need 0.3.

## Against the targets

`after_a_burst.py` ran with 16,000 neurons and 11,000 ticks on a quiet Zen 3, cb8f5e51 and the release three times in turn. Every record equalled its replay's. Both then catch up at about 0.77 ms a tick.
An earlier series of d226f92b gave 691, 860, 839 ms against 1,058, 1,028, 804 for `slow`, and 674, 710, 828 against 1,326, 1,150, 1,577 for `lost`.
Each full-size figure is one run of c7e59b05 on 28 of 39 ordinary machines.

| target | figure | 7f0c310 | other design |
|---|---|---|---|
| `slow`: 0.6 of the worst lateness; 0.4 of the time | 661, 666, 590 ms; 2.8, 2.9, 3.0 s. That is 0.74; 0.77: missed | 1,028, 888, 850; 5.8, 3.8, 2.8 | warm spares: 3% less, simulated |
| `lost`: the same | 787, 691, 636 ms; 3.3, 3.0, 2.3 s. That is 0.60, just met; at most 0.51, not shown | 1,347, 800, 1,157; over 5.9, 2.5, over 5.9 | more frames while late: no gain |
| `burst`: 500 ms; 2 s | 613; 2.6. Missed | 692; 3.1 | halves: 1,500 ms |
| a machine lost: 700 ms; 3 s | 755; over 4.9. Missed | 733; over 4.9 | hand-over at a block's end: 963, on another set |
| a machine slowed | 978; over 4.9. Missed | | the same: 1,122 |
