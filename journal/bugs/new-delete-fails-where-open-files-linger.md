# `delete` fails where removed files linger while they are open

- **Found by** a model, as tester. Reproduced with bindfs; NFS was not tried.
- **How it showed.** With the nodes' data on FUSE, `delete` failed after 60 s and left the run's files. A local `delete` called a lingering file one of "your other files".
  While reproducing it, two of seven local runs on FUSE failed with "cannot open run.json: No such file or directory".
- **Cause.** A node closed its logs only after removing their folder. FUSE gives such a file a new hidden name at each removal, so the removal never ended.
  FUSE also fails an `open` whose file is replaced at that moment.
- **Fix.** The node closes first. Names of the forms `.fuse_hidden*` and `.nfs*` are neither listed nor removed, and a node removes their folder once they have gone. A local `delete` gives them 2 s and then names them.
  An `open` that misses a file which is there is repeated.
- **Test.** `test_deletions.py`, whose FUSE case needs bindfs, and `RealFiles.RemovedFilesThatAreStillOpenAreNeitherListedNorRemoved`. The repeated `open` has none, since it is a race.
