# Comparing with NEST and Brian2

Speed counts only if the network does what it would do in NEST. The current figures are in [the manual](../docs/guide/agreement.md).

## Live NEST at a small size, or kept figures at full size

A NEST seed of `region` or the microcircuit takes 10 to 17 core-minutes, and Myelin takes seconds. Shrinking a network changes its
correlations, which are what a weak generator would spoil. So NEST's figures are kept with a hash of the model, and the test runs full size.

## Was the microcircuit's runaway the model or the engine?

The first example had delta synapses, excitatory delays of 1 to 3 and inhibitory ones of 1 (`6e6be00`). Two of 19 Myelin seeds ran away and none of
NEST's five, and Myelin's correlations were higher in every population. NEST is too slow for the 30 seeds that would tell, so I wrote a throwaway
simulator that shares no arithmetic with the engine: doubles, stored synapses, `mt19937_64`.

| Experiment | Result |
|---|---|
| 40 seeds in each | Myelin ran away in 1, the plain simulator in 3 |
| Mean correlations of the others, L2/3E and L2/3I | Myelin 0.025 and 0.093, plain 0.030 and 0.079, with a spread of 0.09 for the second. NEST's five, at 0.018 and 0.049, had missed the large volleys |
| Seed 2 recomputed in doubles from its exported synapses, its noise and its spikes, for 2,500 ticks, through the runaway at tick 850 | 2 of 7.0 million spikes differ, each within 9e-7 mV of threshold. No voltage differs by 0.001 mV |
| Seed 2's synapses with 20 other noises | 2 had a runaway or a large volley, and 18 did not: the wiring is not special |
| All of L4E made to fire in one tick, in NEST itself | the same runaway: 13,000, 48,000 and 2,900 spikes in turn. Myelin's seed 1 cycles through 21,000, 54,000 and 2,400 |

It is the model. With 2 refractory ticks, the neurons of a volley lose the inhibition that arrives after 1 tick and take in the excitation that arrives
after 3, so a large volley repeats every 3 ticks. Noise starts one now and then.

## The microcircuit at 1 ms

To know what to aim at, I ran the paper's own currents and normal delays in Myelin with every time tenfold, which is a 0.1 ms step. All eight rates came within
2% of the reference implementation's (three seeds), and that is now a test. Delays are in ticks, and a list of percentages gives the shares of 1, 2, 3... ticks.
A kick is a current that fires a whole population; eleven kinds were tried, twice each.

| Synapse | Excitatory; inhibitory delay | Refractory | L2/3E, I in Hz | L2/3E correlation | Stability |
|---|---|---|---|---|---|
| *the paper's, at 0.1 ms* | | | 0.91, 2.98 | 0.0044 | |
| exponential | 23 variants: the paper's rounded, 1-2 to 1-9; 1 to 1-3, slower currents, inhibition a quarter stronger | 2 | over 10 | | volleys or a runaway in every run |
| delta | 1; 1 | 2 | 2.7, 12 | 0.47 | volleys |
| delta | 1-2; 1 (`780bd29`) | 2 | 1.6, 6.4 | | volleys in NEST too |
| delta | 2-3 or 2-4; 1 | 2 | | | runs away at once |
| delta | 1-3; 1 | 2 | 1.27, 4.4 | 0.025 | see above |
| delta | the paper's rounded: 49, 42, 9%; 98, 2% | 2 | 1.04, 3.6 | | a volley in 1 of 4 seeds |
| delta | 1-3; 70, 30% | 2 | 1.11, 3.5 | 0.015 | volleys in 1 of 5 seeds |
| delta | 1-3; 70, 26, 4% | 2 | 0.97, 3.14 | 0.0041 | quiet for 115 s, then volleys in both runs of 100 s; kicks make it run away |
| delta | 1-3; 70, 26, 4% | 1 | 0.97, 3.12 | 0.0042 | one volley in 80 s; settles after kicks |
| delta | half 1-2, half 1-4; 70, 30% | 1 | 0.88, 3.04 | 0.0019 | no volley in 200 s; settles after kicks |
| delta | 28, 45, 22, 5%; 70, 26, 4% | 2 | | | a kick of L4E makes it run away, in 3 of 3 seeds |
| **delta** | **28, 45, 22, 5%; 70, 26, 4%** | **1** | 0.96, 3.12 | 0.0038 | no volley in 6 seeds of 60 s; settles after all kicks in 4 seeds |

The chosen shares are not fitted. They are the paper's delay plus an exponential time of 0.5 ms, rounded. They take 197 projections where there were 55.
The shorter mixture above them is as stable, but halves the correlations. No weight had to change.

## Would the tests notice a weak generator?

I planted nine shortcuts in a copy of the engine. The tests at 4,000 sources and 16,000 noisy neurons caught five of them.

| Shortcut | Small tests | At a region's size |
|---|---|---|
| 16, 18 or 20 random bits for a synapse | caught, at 18 and 20 only by the weights | caught |
| 4,096 or 65,536 patterns of targets, each row's shifted at random | missed | missed by shared inputs and distances; caught once runs of gaps were compared |
| noise that repeats after 256 ticks, or every 65,536 neurons | missed | caught |
| one sequence of noise, shifted each tick; 16 bits for a count | caught | caught |

## Wrong guesses

- That keeping the paper's mean delays keeps its state. An exponential synapse adds a tick before inhibition acts.
- That less delay for inhibition is safer. Spreading it over 1 to 3 ticks is what calms the network.
- That a few quiet seeds show stability, twice. A variant that was quiet for 115 s broke into volleys at 65 s of the next run. A kick finds that in one second.
- That five seeds give NEST's spread. For L5I's correlation they gave a tenth of it, and the test failed on that alone, so the microcircuit has more.
- That a pooled t-test is a fair judge. A runaway seed raised Myelin's variance so much that rates five times too high lay one standard
  error from NEST's. Myelin's spread is now capped at twice NEST's.
- That NEST is best for each core on few threads. It refuses 230 million synapses on one, and needed 337 core-seconds on 4 against 178 on 8.
- That every AMD EPYC has AVX-512. The idle machine had none, so the hard-wired loop was never timed side by side through `myelin run`.

## The cost model

The constants in `src/placement/workload.cpp` were fitted to `one_machine.py models` on Zen 3. On those same models `myelin check` is within 16%
for 19 of 23. It is low for lognormal weights (25%) and `fixed_indegree` with delays of 1 to 20 (31%), and high for `all_to_all` (53%) and
for silence, since it assumes 4 Hz. A faster core makes every estimate too high.
