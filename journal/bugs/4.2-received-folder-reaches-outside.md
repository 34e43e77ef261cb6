# Links in a received folder reach outside it

- **Found by** a model, as tester `stress`.
- **How it showed.** `resume` appended to the targets of `run.log` and a node's log. `gather`, `replay` and `fork` copied the user's key, linked as `model.toml`, into their output.
- **Cause.** Only `delete` looked at links.
- **Fix.** `resume`, `stop` and the rover refuse a link or special file wherever they would write, the nodes' whole data folders included, and a local run whose key or nodes are elsewhere.
  Locks and temporary files are opened without following links. Only plain files are passed on, and they are written afresh, so a read-only run can be gathered too.
- **Test.** `test_received_folder.py`.
- **Cost.** A local node's data can no longer be linked to another disk, only mounted. Such a run still reads.
