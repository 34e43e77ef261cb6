# A lazy array's operand loses its unit

- **Found by** a model, as tester `v-late`.
- **How it showed.** `larray(f) + larray(f)`, where `f` gives 0.01 s, became 10.01 ms.
- **Cause.** Only the first array's function or distribution was converted.
- **Fix.** Lazy operands are converted too.
- **Test.** `test_pynn_converts_callable_objects_and_lazy_arrays`.
- **Cost.** None.
