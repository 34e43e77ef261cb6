# A lone replay's fork moves the rover, and a fork without one shows one

- **Found by** a model, as tester `scripts`, in the fix for a fork's rover.
- **How it showed.** A lock-step fork of a replay whose source had moved began at the arena's start, in silence. A fork without `--rover` had a curve of zeros, and a rover in `report`.
- **Cause.** A replay had no path of its own. A period whose end had no row counted 0. Inherited figures passed for a rover's.
- **Fix.** A replay inherits the drive as a fork does, and `fork` says when there is none. The curve takes the last row before each period's end, and ends with the path. `report` lists a rover only if it sent a sample.
- **Test.** `test_rover_and_view.py::test_a_replay_and_a_fork_without_a_rover_keep_the_drive`.
