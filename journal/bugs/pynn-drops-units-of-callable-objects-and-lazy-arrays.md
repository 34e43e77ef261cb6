# PyNN drops the units of callable objects and lazy arrays

- **Found by** a model, as tester `u-clients`.
- **How it showed.** `tau_m=larray(0.01) * pq.s` was not 10 ms, nor was a callable object's result in seconds. A cell type with a function could not be pickled.
- **Cause.** Only functions and a lazy array's base were converted, the former in a lambda.
- **Fix.** Any callable is wrapped, in a class that can be pickled. A lazy array with a unit among its operands converts its result. Not mended: `pyNN.connectors.FromListConnector` drops units in PyNN's own constructor, before Myelin sees them. That of `myelin.pynn` converts them.
- **Test.** `test_pynn_converts_callable_objects_and_lazy_arrays` and `test_a_cell_type_with_a_function_can_be_pickled`.
- **Cost.** None.
