# After `setup()`, a trained projection gives its initial weights

- **Found by** a model, as tester `pynn`.
- **How it showed.** `get("weight")` gave the untrained weights without a word. Weights read earlier in the training could pass for the last too, and an old current source's recording was cut to the new network's time.
- **Cause.** They asked the new network's clock whether they had run.
- **Fix.** `setup()` leaves each projection its network's last moment. It gives the weights of that moment if they were read, and otherwise refuses, as it does any `set()`: its run is gone. A source goes by what it delivered.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`.
- **Cost.** None.
