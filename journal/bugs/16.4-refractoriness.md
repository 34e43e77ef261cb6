# Refractoriness differs from Brian2's and NEST's

- **Found by** a model, as tester `cells`, `files` and `outside`.
- **How it showed.** `each_step` charged a held `v`; a cell with an endless period never fired; `int(n > 3)` was taken for a condition; a new `tau_refrac` cut a running period; and 2.50044 ms was 26 steps.
- **Cause.** In that order: no guard; "never fired" was 1e30 steps ago; the kind was told from the last operation; the period was an expression of the parameter; and NEST first rounds to a microsecond.
- **Fix.** Each statement of `each_step` is guarded as it is read, so later ones see the held value. A period is cut to half of that mark, and its count has a remainder, since a float stops at 2^24 steps. The kind follows the text. `PointNeuron` and the library's cells store the period at each spike. They and the built-in cells round as NEST does.
- **Tests.** `refractory_test.cpp`, and the five cases of those names.
