# Five published models as examples

**The problem.** Own cells, receptors and signed rules had been tested against other simulators, a feature at a time. Nobody had yet written a whole published model
from the manual. The danger in doing so is that a few changed weights will give any rate, so the rule was to take every parameter from a source and report what came out.

**Sources.** No paper's full text could be opened, so the parameters come from code. Brian2's versions of Vogels and COBAHH state no rates, and the reference is
those scripts run in Brian2 2.9. Abadía's recorded errors lie in archives too large to fetch, so the arm has no figure to compare with.

| Model | First run | Changed afterwards |
|---|---|---|
| basal ganglia | all five nuclei in range | nothing |
| COBAHH | 38.0 Hz. Eight seeds: mean 36.5, against Brian2's 34.9 with a deviation of 2.3 | nothing |
| Vogels | 8.9 Hz at 10 s | nothing |
| arm | 0.19 to 0.027 rad in 145 trials, at a fifth of the Purkinje cells | nothing. The arm's masses and damping were chosen once, before that run |
| E-GLIF cortex | granule cells at half their rate | the wiring, once |

**A wrong guess.** Vogels' 8.9 Hz looked like a fault in `pre_offset`, since the target is 3 Hz. Brian2 gives 8.7 Hz. The rule is only slow near its target: 6.1 Hz in both at 30 s, and 4.1 here at 200 s.

**Figures that moved.** A rebuild changed the arm's errors, which first looked like a difference between pacing and lock-step. On one build their digests agree. Built-in conductance cells had meanwhile
got fewer substeps at fine steps, and Vogels went to 8.7 Hz. COBAHH rose to 37.2 Hz when the library's cell began to use a conductance's mean over the step. Its rate depends mostly on
the wiring, by 3 Hz over 40 seeds, so the reference became Brian2 on Myelin's own eight wirings: 36.4 Hz.

**The cortex's wiring.** The source intersects morphologies, which an example cannot carry.

| Wiring, Hz | granule | Golgi | Purkinje | basket | stellate |
|---|---|---|---|---|---|
| published | 3.4 ± 3.4 | 11 ± 5.4 | 47 ± 1.1 | 16 ± 7.7 | 13 ± 11 |
| random, with the mean in-degrees | 1.9 ± 2.6 | 14.9 ± 0.4 | 46.7 ± 0.5 | 10.4 ± 3.8 | 10.3 ± 4.2 |
| by distance, with glomeruli | 3.9 ± 3.6 | 11.8 ± 2.7 | 47.9 ± 0.9 | 20.0 ± 5.8 | 18.8 ± 7.7 |

Random wiring is much shorter, but all Golgi cells then hear the same input and fire alike. Wiring by distance was chosen because it is nearer to the source and has no free number.
Its interneurons are too fast on all three seeds, and the pathway at fault was not found. The 13% more granule spikes are part of it. The cells' intrinsic dynamics are not: without input they fire at
12.79, 45.56 and 9.50 Hz, where the source's tests expect 12.8, 45.6 and 9.51.

**The cell is not at fault.** The example's parameters, weights and delays were compared again with the source's configuration. Its three wirings then ran for 5 s in Brian2 2.9, in doubles and
with Brian2's own noise. The cell there was written anew from the source's NESTML, with its order of clamping, integrating and holding.

| Hz, on seeds 1, 2 and 3 | granule | Golgi | Purkinje | basket | stellate |
|---|---|---|---|---|---|
| Myelin | 3.9, 3.8, 3.8 | 11.8, 11.8, 11.7 | 47.9, 47.8, 47.8 | 20.0, 19.6, 19.5 | 18.8, 18.3, 18.3 |
| Brian2 | 3.9, 3.7, 3.8 | 12.0, 12.0, 11.3 | 47.8, 47.7, 47.7 | 20.7, 19.2, 20.0 | 19.2, 18.0, 18.4 |

The means agree within 2%, so what is left is the example's wiring.

Most mean in-degrees come from the source's mean-field pipeline. That merges the two axons of a granule cell, and the two inhibitors of a Purkinje cell. Those were counted in a reconstruction
from the source's configuration, the ascending axons at a tenth of the granule cells.

**The count of 26.** The first survey expected all 30 once its list of features was built. A closer reading lost four: Wang's NMDA saturates at the source, the ant's rule and
Diehl's pair only nearest spikes, and FORCE feeds back at every step. CBGTPy was expected to be lost to its rule, but its eligibility belongs to the target cell, and its weights start equal.
A nearest-spike option would gain the ant, and with a third trace Diehl. Summed variables would gain the other two.
