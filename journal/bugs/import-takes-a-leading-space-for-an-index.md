# `import` takes a space before a header for pandas' index

- **Found by** a model, as tester `u-clients`.
- **How it showed.** A row with one more space was shifted by a column, and then refused for a value that it had.
- **Cause.** Each row was taken to have an index if its number of fields allowed that.
- **Fix.** A file has an index only if all its rows fit one. A file in which every row has such a space still passes for pandas'.
- **Test.** `test_a_space_before_the_header_shifts_no_spike`.
- **Cost.** A file whose header begins with a space is read twice.
