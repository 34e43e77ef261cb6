# A small file of cells takes minutes to read

- **Found by** a model, as tester `limits`.
- **How it showed.** Twenty resets of 16,000 assignments kept `check` silent for over a minute.
- **Cause.** Each assignment goes through all of its named expressions, and no limit counted that. Nor did one count initial values, the sum over all cells, or the square of the variables under `exact`.
- **Fix.** Limits count all four.
- **Tests.** `Equations.LimitTheWorkOfAWholeModel`, `limits/small_cell_file_takes_minutes_to_read`.
