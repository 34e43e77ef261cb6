# `tight` sent 1,383 messages a tick on slow machines

A short link to or from a module of two cores had no timetable, and sent each tick at once. That rule was meant for the few giants of an uneven brain. On a noisy set of Zen 4 machines every region cost over two cores,
so no link had a timetable, the plan was not crowded, and `tight` took 2.31 s a second against the release's 2.22.

A module now counts as heavy only if it also costs 1.75 times the median one. `Cadence.EqualModulesAreNotHeavyHoweverSlowTheirMachines` holds that.
