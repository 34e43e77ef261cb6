# An earlier run's seats stayed in one zone

- **Symptom.** A zone returned after another run had begun. The earlier run kept two seats in one zone, and reading it without that zone took `--without`.
- **Cause.** Only a leader moved seats, and a run that the nodes have left has none.
- **Fix.** `verify`, which comes before the next loss anyway, founds the log anew with the seats spread, and then checks again. It does so only if all three members answer with sound logs.
- **Not chosen.** The repair could do it unasked, but a founding takes nodes out of the run, and would race with the user's `resume`.
