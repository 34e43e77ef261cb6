# Copying the old record freezes a camera run, or stops saving

- **Found by** a model, as tester `wire`.
- **How it showed.** After one node died, nothing was committed or saved for 4 to 14 s, punctual frames were refused, and sound nodes were failed as too slow.
- **Cause.** Old chunks, pages, a standby's blocks and the input log's large entries shared one connection. Each sender waited for its own level of backlog, and the least urgent had the highest.
- **Fix.** Each has a connection of its own. That of old chunks gives way while the node has anything of the present waiting, since a full link would otherwise be shared equally.
  The input log's is not paced. A chunk or file that is asked for again while it is still leaving is not sent twice.
- **Test.** `test_large_transfers.py::test_copying_old_ticks_*`, and `SlowLink` in `file_server_test.cpp`.
- **Cost.** Up to six connections between two nodes, not three, each with its own bytes in flight ahead of the frames. Beside a run that fills its links, old chunks go at 1 MB/s.
- **Left.** Only a sender gives way, and only to its own traffic. Where several fill one receiver's link, TCP shares it out.
