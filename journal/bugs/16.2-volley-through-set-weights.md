# A volley through set weights is missummed

- **Found by** a model, as tester `steps`.
- **How it showed.** A million inputs of 0.1 gave 100,958.
- **Cause.** Each event was added to the cell in single precision.
- **Fix.** They are summed in double precision, in the same fixed order, and rounded once.
- **Tests.** `ChangedPair.SumsAVolleyWithOneRounding`, `steps/volley_through_set_weights_is_missummed`.
