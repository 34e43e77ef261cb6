# Own cells hid two slips

- **Found by** a model, as a tester.
- **How it showed.** `max(0, x)` gave 0 for a NaN, so the run went on. And in a text whose lines end in a lone CR, a comment swallowed all later lines.
- **Cause.** `min` and `max` kept only their first argument's NaN. A comment ran up to the next LF.
- **Fix.** They keep a NaN from whichever argument depends on a variable. A CR ends a line.
- **Test.** `tests/unit/engine/own_cells_test.cpp`, `tests/unit/model/equations_test.cpp`.
