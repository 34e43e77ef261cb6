# A PointNeuron is integrated unstably

- **Found by** a model, as tester `files`.
- **How it showed.** A fast receptor's conductance went negative, strong inhibition fired a small cell, and an adaptive one drifted from NEST's. A bare `setup()` cost a third of the spikes.
- **Cause.** `rk4` at a fixed step, and a default step of 1 ms.
- **Fix.** Receptors are exact. The membrane takes parts of at most 0.05 ms, each in closed form with the mean conductances, and finds a spike within a part. That is all written as equations, so stored runs keep their bits. The default is 0.1 ms. Two tries failed: finding a sharp threshold within the step, which NEST does not do, and writing the constants out in each part, which passed the limit on text at 16 receptors. In a second, eight of nine adaptive cells stayed within a step of NEST. A bursting one with a refractory period had NEST's count, but was up to 0.4 ms off at 0.1 ms and 1.75 at 0.25.
- **Test.** Three scripts in `files/`, and `test_pynn_cells.py`.
- **Cost.** Scripts without a `timestep` take ten times the steps. The new cell was not timed.
