# A sensor on a fast Poisson source's module reaches nothing

- **Found by** a model, as tester `guards`.
- **How it showed.** The source's leftover cells were renamed, but could still be named by their module.
- **Cause.** They had lost their synapses.
- **Fix.** In `to_model()` they keep them. A sensor's rate adds to the source's own, so with the stimulus that is the right network.
- **Test.** `test_pynn_to_model.py::test_a_sensor_on_the_module_of_a_fast_source_reaches_its_targets`.
