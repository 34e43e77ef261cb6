# `stop` cannot end a halted run that has a camera

- **Found by** a model, as tester `review`.
- **How it showed.** `stop` called a running member silent, and failed or named another member's earlier tick.
- **Cause.** Each member's whole input log was one message, asked for again every 0.5 s and given up after 2 s. So was the new log. Past 1 GiB either broke an invariant.
- **Fix.** A log of over 64 KiB travels as a parcel, whose pieces the receiver asks for, going on after a lost connection. The command fetches only the newest log, and only once.
  The time limits count from the last piece, and nodes that have left the run are reminded to stay out meanwhile.
  A disk gets a second more for each 10 MB of log before it counts as hung, and 300 s while no node has told the size and two are at work.
- **Test.** `test_large_transfers.py::test_a_halted_camera_run_can_be_stopped`, `parcels_test.cpp` and `refounder_test.cpp`.
- **Cost.** Two new messages. A node keeps a copy of its log in memory for a minute after it was asked. One that dies in a transfer is given up after 10 s, not 2.
- **Left.** A restarted member applies its log in one turn. With a log of 1 GB that can take over 2 s, and a `stop` in that time refuses and has to be given again.
