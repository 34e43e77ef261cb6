# Inhibition excites

- **Found by** a model, as tester `files`.
- **How it showed.** Negative currents went to a `PointNeuron`'s AMPA receptor. A wrong sign, or a saved file, gave `HH_cond_exp` a negative conductance. NEST's saved inhibition loaded as excitation.
- **Cause.** Only the name `inhibitory` was known, a projection had one receptor for both signs, and a file's remark negated its weights whatever the target.
- **Fix.** `pynn/signs.py` maps each sign to its receptor, and a projection onto cells of equations is split by sign. `model/pynn_signs.cpp` does it for files. It finds in a cell's equations whether a receptor is a conductance, and refuses what could mean either.
- **Test.** Four scripts in `files/`, and `test_signs.py`.
- **Cost.** An earlier file of excitatory conductances needs `# excitatory`.
