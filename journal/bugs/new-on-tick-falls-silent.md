# C++ `on_tick` fell silent when all nodes restarted

- **Found by** a model, as tester `connectors`.
- **How it showed.** The run went on, and the sensor had no samples to its end, with no warning.
- **Cause.** The callback was tied to one of the run's clocks, which only the rover wants.
- **Fix.** It goes on with the next tick, as Python's `ticks()` does. The rover checks the clock itself.
- **Test.** `test_on_tick_goes_on_after_all_nodes_have_restarted`.
- **Cost.** None.
