# `gather` replaces the folder that it is given

- **Found by** a model, as tester `review`.
- **How it showed.** A folder of mode 700 came back as 755, `--out .` left the shell in a deleted folder, and a mount point failed.
- **Cause.** The copy was built beside `--out` and renamed over it.
- **Fix.** If the folder exists, the copy is built inside it and moved up under the folder's claim, with `run.json` last. Nothing that has arrived meanwhile is replaced.
- **Test.** `test_others_files.py::test_gather_fills_the_folder_that_it_is_given`.
- **Cost.** After `kill -9` the remains are in the folder, and must be removed before another try.
