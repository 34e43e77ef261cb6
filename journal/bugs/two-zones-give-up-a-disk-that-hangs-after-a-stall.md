# With two zones, a disk that hangs after a stall keeps its seat too long

- **Found by** a model, as tester `y-core`.
- **How it showed.** The third member's disk stalled for 3.8 s, and later hung. The run went on in one zone beside an idle node of the other, and that zone's loss took about 500 accepted samples.
- **Cause.** A disk counts as hung after twice its slowest recent call, up to 20 s. The leader waited 6 s.
- **Fix.** It waits until 1 s after that member has stopped voting, so that the seat can move, and at most 22 s.
- **Test.** `LogSpreadTest.ADiskThatCountsAsHungLateStillLosesItsSeatInTime`, and `second_stall_of_a_disk_outlasts_the_hold` with `TIMED=1`.
- **Cost.** Samples wait that much longer.
