# A lognormal with a mean of 5e-324 gave NaN potentials

- **Found by** a model, as tester `stress`, which left it as a lead.
- **How it showed.** With a deviation as small, every probed potential was NaN.
- **Cause.** The engine takes subnormal numbers for 0, and divides the deviation by the mean.
- **Fix.** A model file with such a mean is refused, as one with a mean of 0 is. Stored runs are not checked for it, and keep their bits.
- **Test.** A row of `refusal_test.cpp`.
