# Saved inhibition is refused for a `PointNeuron`

- **Found by** a model, as tester `u-clients`.
- **How it showed.** A file that PyNN saved for a GABA conductance was refused for that receptor, with the advice to name a conductance.
- **Cause.** Conductances were looked for in the slopes, and such a cell works out its potential's slope in `each_step`.
- **Fix.** The product `g*(e_rev - v)` is also looked for in the assignments that the potential's slope reads.
- **Test.** `saved_inhibition_is_refused_for_a_point_neuron`, and `test_signs.py` for each kind of membrane and response.
- **Cost.** None.
