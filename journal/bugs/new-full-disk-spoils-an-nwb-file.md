# On a disk that fills, NWB export replaces a good file with a wrong one

- **Found by** a model, as tester `connectors`.
- **How it showed.** `write()` returned, the earlier file was gone, and most spike times were 0. The interpreter often died at its exit.
- **Cause.** HDF5 writes cached chunks when a dataset is freed, where h5py can only print an error. The sort's temporary file then went, and the rest succeeded.
- **Fix.** HDF5 writes through a file object that notes any error and raises it itself, before the file gets its name. HDF5 never sees the error, so it does not crash either.
- **Tests.** `tests/regressions/test_python_files.py`.
- **Cost.** Each of HDF5's writes is a call into Python.
