# Python drops units, and crosses a column with flat arrays

- **Found by** a model, as tester `outside`.
- **How it showed.** Spike trains in seconds fired 1,000 times too early. 50 sources of shape (50, 1) gave 2,500 synapses.
- **Cause.** NumPy strips units and broadcasts shapes.
- **Fix.** A model converts Neo's times, takes mV and Hz, and refuses the rest, since other units depend on the cell. PyNN has fixed units, so all are converted there. A column beside as many flat targets is refused.
- **Test.** Two scripts in `outside/`, and `test_units.py`.
- **Cost.** Lists are looked through once more.
