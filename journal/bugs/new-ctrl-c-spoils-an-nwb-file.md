# Ctrl-C during an NWB export replaces a good file with a wrong one

- **Found by** a model, as tester `scripts`, in the fix for a full disk.
- **How it showed.** `write()` returned normally, with up to 163,815 wrong spike times.
- **Cause.** HDF5 had begun to write through Python, so a signal's handler could raise inside a write, where h5py only prints it.
- **Fix.** The file is written on another thread, and handlers run only on the main one. That renames the file, or tells the writer to give up.
- **Test.** `test_files.py::test_a_signal_during_an_nwb_export_keeps_the_earlier_file`.
