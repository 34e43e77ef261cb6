# A volley through plastic synapses was summed wrongly

- **Found by** a model, as tester `engine`.
- **How it showed.** 0.02% off at a million inputs, and 0.35% at 16 million.
- **Cause.** Each carry was added to a float, and with a unit that is no power of two each add rounded the same way.
- **Fix.** [Numerics 2](numerics-2.md) counts a cell's carries, and adds them once.
- **Test.** `test_a_volley_through_plastic_synapses_is_summed_exactly`.
