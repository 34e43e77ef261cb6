# 16-bit STDP weights drifted past 0.001 `w_max`

- **Found by** a model, as tester `engine`.
- **How it showed.** After 5,000 inputs in antiphase, 361 of 16,384 like synapses were over 0.001 off.
- **Cause.** What an input forgets depends on the firing, and its rounding error does not. So no test of the parameters can show 16 bits to be enough.
- **Fix.** [Numerics 2](numerics-2.md) has none.
- **Test.** `test_narrow_stdp_weights_do_not_drift`. `Rounding.LosesNoChangeThatIsSmallerThanTheUnit` holds both widths to that (K50).
