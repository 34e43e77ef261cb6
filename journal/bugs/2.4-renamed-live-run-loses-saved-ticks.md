# A node makes its vanished folder anew, and counts as a copy

- **Found by** a model, as tester `review`.
- **How it showed.** After `mv` of a live local run, `run` said that 7,000 ticks were saved, and 544 could be read.
- **Cause.** The sync noticed that its file was gone, but the retry made the folders again, without the setup and the old chunks.
- **Fix.** A node holds its data folder open, and every change, and every answer that a file is missing, checks that the path still leads there. After any failure of the module log it reads all its files of the run again, and fetches or rewrites what is gone. The command and the rover do not make the folder anew either.
- **Test.** `test_copies.py::test_a_renamed_live_run_reports_only_ticks_that_can_be_read`; in `test_faulty_files.py` the tests of a folder that vanishes and of one that comes back; `RealFiles.AFolderThatHasGoneIsNeitherEmptyNorMadeAnew`.
- **Cost.** Two more `stat` calls for each sync of a folder. The run waits for its folder, and a node whose whole data folder was removed must be started again.
