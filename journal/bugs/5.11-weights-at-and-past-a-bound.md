# Weights past a bound are clipped in silence, and weights at it are refused

- **Found by** a model, as tester `pynn`.
- **How it showed.** A quarter of normal weights were put at `w_max`; after `set(w_max=)`, `get()` differed from the run. Weights that had learnt up to 0.1 came back as 0.10000000149, which `run()` refused.
- **Cause.** The engine drew and clipped such weights whatever the bounds, and its draws were cached across a change of them. Weights are single precision, and bounds double.
- **Fix.** A distribution is native only if the bounds are 5 deviations away, also after `set()`. Otherwise it is listed, and `run()` refuses a weight outside. Weights that are read are kept within the bounds, and one that equals a bound in single precision counts as that bound.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`.
- **Cost.** Such a projection is a list: other draws than before, Python's time, and at most 100 million synapses.
