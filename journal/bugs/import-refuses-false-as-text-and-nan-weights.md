# `import` refuses "False" as text, and a NaN beside a type's weight

- **Found by** a model, as tester `u-clients`.
- **How it showed.** An edge whose `is_gap_junction` was the text "False" in HDF5 counted as a gap junction. One with a NaN in `syn_weight` was refused, though its JSON file had a weight.
- **Cause.** Any text counted as true, and a NaN as the edge's own value.
- **Fix.** The text is read as in a CSV file, and a NaN gives way to the JSON file.
- **Test.** `test_an_edge_takes_false_as_text_and_nan_as_no_value`.
- **Cost.** None.
