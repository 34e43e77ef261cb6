# Workers of a PyNN sweep that share `out` get each other's spikes

- **Found by** a model, as tester `connectors`.
- **How it showed.** A worker returned another network's counts, or failed because `run-0` was in use.
- **Cause.** A free name was chosen without being taken.
- **Fix.** The folder is made, which only one process can do.
- **Tests.** `tests/regressions/test_pynn_networks.py`.
- **Cost.** None.
