# A rate sensor on a PyNN Poisson source reaches nothing

- **Found by** a model, as tester `pynn`.
- **How it showed.** After `to_model()`, a camera made the source fire 1,008 spikes, and its one-to-one targets none. Without a sensor the source was recorded as silent while its targets fired.
- **Cause.** `to_model()` turned such a source into a stimulus on its targets, as `run()` does, and left its cells in the model under their own name, silent and unconnected.
- **Fix.** Up to 100 Hz, where one spike a tick is close to Poisson, the source stays a population. A faster one must stay a stimulus, or its targets would get another input than the script describes.
  Its leftover cells are unrecorded and renamed, so a sensor, actuator, projection or intervention that names them is refused, also in a saved model file. They are kept since their place decides others' draws.
- **Tests.** `tests/python/test_pynn_to_model.py`.
- **Cost.** A model with a slow source has other random draws than before, and than `run()`.
