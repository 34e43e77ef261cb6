# A model gets another's synapses, or later edits of its own

- **Found by** a model, as tester `connectors`.
- **How it showed.** Editing a `Synapses` changed an earlier projection. Models saved as `gain0.1` and `gain0.2` shared one CSV file. Masks were dropped, or taken for indices.
- **Cause.** `Synapses` alone was not copied, and files were named by the stem. Likewise `save()` could replace a file that the model read, or fail with the earlier lists half replaced.
- **Fix.** It is copied. A name without `.toml` is kept whole. Lists get their names only once all are written, and never that of a file that the model reads. Masks are refused.
- **Tests.** `tests/regressions/test_python_files.py`.
- **Cost.** A copy of each list.
