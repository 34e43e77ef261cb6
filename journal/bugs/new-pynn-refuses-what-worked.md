# PyNN refuses a lowered `w_max`, and a comment beside its own header

- **Found by** a model, as tester `scripts`, in the fix for PyNN's bounds and connection files.
- **How it showed.** `set(w_max=lower)` and then `set(weight=...)` raised. `# pre = layer_4, post = layer_23` was "a second header".
- **Cause.** The old weights were drawn again under the new bound. Any comment of known words and words with `_` passed for a list of names.
- **Fix.** Weights that pass a new bound are listed first. A comment with `=` or `:` is no list of names.
- **Test.** `test_pynn_networks.py`, the last two tests.
