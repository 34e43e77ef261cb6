# A signal's handler that raises doubles PyNN's spikes

- **Found by** a model, in a review: a time limit's handler raised in `sim.run`, and a train became 27, 34, 27, 34.
- **Cause.** The spikes were stored and the clock was not yet advanced, so the next call stored them again. Only SIGINT was kept out of that stretch.
- **Fix.** Every signal that has a Python handler waits for its end. After any other exception there, `run()` is refused until a `reset()`.
- **Relatives.** A first `run()` that was interrupted at its end had advanced the clock, but `get_data()` showed no segment. Clearing could be cut in half.
- **Test.** `test_another_handler_that_raises_doubles_no_spike`.
