# A new run takes a halted run's holders

- **Found by** a model, as tester `sharing`.
- **How it showed.** After a power cut with one member away, the holders without a seat went to another run, and the resume was refused until that ended.
- **Cause.** Such a holder has no input log, and hears from no leader, so it cannot tell that its run is halted.
- **Fix.** A node says which run it has open without knowing of an end. If another node says that this run keeps it, the command counts both as taken (`launch/keepers.cpp`). The node does not keep itself, or one that missed an end would stay taken for good.
- **Left.** While no member is back, nobody can tell. A live run that is short of nodes can still recruit such a holder. Both need one stored state of ownership on every node.
- **Cost.** Two more fields in `Occupancy`.
- **Tests.** `keepers_test.cpp`, `sharing/new_run_takes_a_halted_runs_holders`.
