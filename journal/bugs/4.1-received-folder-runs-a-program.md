# `resume` runs a program that the folder names

- **Found by** a model, as tester `stress`.
- **How it showed.** One more line in `run.json` made `resume` run the launch template of a file in the folder.
- **Cause.** The cluster file was trusted whoever named it. It is also found beside the folder's key, so skipping local runs is not enough.
- **Fix.** Nothing in a folder can vouch for it, and a file just outside may have come in the same archive. So the user's state folder notes each cluster file whose template the user has had run,
  and a file that only a folder names is run only if it is noted. The note is of the path, so that editing the cluster needs no new step. A link to a noted file is another file, since a template runs in the link's folder.
- **Test.** `test_received_folder.py`, the first two tests.
- **Cost.** After the upgrade, or on another machine, `cluster up` is needed once. The message says so.
