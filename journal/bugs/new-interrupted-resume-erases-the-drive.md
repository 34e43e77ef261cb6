# An interrupted resume erased an unpaced rover's path and counts

- **Found by** a model, as tester `clients`.
- **How it showed.** After a crash in a resume's first second the path had one row, `report` had no rover, and a paced fork's rover began at the arena's start in silence.
- **Cause.** The rover cut its path and zeroed its figures before it had driven again. `fork` asked only whether there is a path.
- **Fix.** The files stay until the new drive has passed the path's last row or is over, and are then replaced whole. `fork` says if the path ends early.
- **Test.** `test_rover_and_view.py::test_a_crash_just_after_a_resume_keeps_an_unpaced_rovers_drive` and `test_a_fork_says_that_its_parents_path_ends_early`.
- **Cost.** None.
