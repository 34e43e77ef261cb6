# NWB export fails on a quiet event sensor, and a step current into scattered cells is refused

- **Found by** a model, as tester `pynn`.
- **How it showed.** A raw `KeyError`; and a model file of over 64 MiB, after 35 s.
- **Cause.** A series without events has no timestamps, which were looked up. A step current took a stimulus for each step and each slice of cells.
- **Fix.** Such a series is not filled. Step currents past 300,000 stimuli reach the run as interventions, as other currents do.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`.
- **Cost.** Those currents go through the input log, at a value for each cell and step.
