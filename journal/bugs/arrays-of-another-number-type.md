# Array files of another number type were misread

- **Found by** a model, reading the format before its release.
- **How it showed.** Eight `float32` ones were taken as four doubles of 0.0078. With a `range`, even the file's size did not have to fit.
- **Cause.** The file was bare doubles, and the checks could only guess at any other type.
- **Fix.** Array files are [NumPy's `.npy`](../large-models.md), which states its type, byte order and shape. A file without that header is refused.
- **Test.** `tests/python/test_model_arrays.py`.
