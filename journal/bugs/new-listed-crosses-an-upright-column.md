# `listed` made n × n synapses of a column of shape (n, 1)

- **Found by** a model, as tester `clients5`.
- **How it showed.** 100 sources and targets, with weights as `loadmat` gives them, made 10,000 synapses without a word.
- **Cause.** NumPy's broadcasting.
- **Fix.** Such an array is a column. Only sources and targets of crossing shapes still span a grid, which is NumPy's way to ask for one.
- **Test.** `test_a_listed_column_may_stand_upright`.
- **A bug of the fix**, found by a model, as tester `answers5`. A grid with no sources or no targets was refused, because a grid was known by its size.
  It is now known by its shape. Test: `test_a_listed_grid_may_have_an_empty_side`.
