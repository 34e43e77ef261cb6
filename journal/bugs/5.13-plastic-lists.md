# Repeated plastic synapses swap weights, and a saved plastic projection cannot be loaded

- **Found by** a model, as tester `pynn`.
- **How it showed.** Synapses with one pair and delay changed places in `get()` once the run began. `FromFileConnector` refused what `save("all")` wrote.
- **Cause.** The engine lists such synapses in an order of its own. Only `weight` and `delay` were taken as columns.
- **Fix.** They are matched by their weights at the first tick. A column may hold a parameter of plasticity, if all rows agree, and then overrides the synapse type's as in PyNN.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`. A test that expected any `w_max` column to be refused now has one with two values.
- **Cost.** One more reading of the weights in each run, if there are such repeats.
