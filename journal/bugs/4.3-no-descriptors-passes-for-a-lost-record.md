# A moment without descriptors fails a run as lost

- **Found by** a model, as tester `stress`.
- **How it showed.** With idle connections on every node, a run failed with "no good copy is left", and `verify` then passed.
- **Cause.** Reading a chunk, list, page, snapshot or block turned every error into "none". A node then told others that it lacked the file, and kept that answer in its cache of stored runs.
- **Fix.** Those reads throw unless the file is missing. A node answers with the error, or not at all, fetches a good copy in case the error stays, and reads its own again in case it passes. Only nodes that truly lack a file can fail a run. A node that could not read its module log at the start gets 20 s, and joins again once it can. Strangers and open files now have shares of the limit on descriptors.
- **Test.** `test_copies.py::test_a_node_without_descriptors_does_not_call_the_record_lost`; in `test_faulty_files.py` the tests of an unreadable chunk and of module logs that are read late; `ChunkStoreTest`.
- **Cost.** A run whose chunk is unreadable everywhere goes on, short of copies. `Items` and `CopyStatus` have a field more.
