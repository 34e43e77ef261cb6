# `int(2**bits)` is 7 for 3 bits

- **Found by** a model, as tester `cells`.
- **How it showed.** Counters fired after 7, 15 and 63 steps.
- **Cause.** Any exponent but a literal went through `exp(n*log(x))`. `log10(1000)` fell short of 3 likewise.
- **Fix.** Both are operations of their own, in double precision. Whole powers are multiplied out, and another result that is within 2^-46 of a number of 32 bits is that number. Stored runs keep their graphs.
- **Tests.** `OwnCells.PowersAndLogarithmsAreExactWhereTheyCanBe`, `cells/whole_power_of_a_parameter_falls_short`.
