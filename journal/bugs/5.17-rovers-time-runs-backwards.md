# After a crash the rover's path runs backwards

- **Found by** a model, as tester `clients`.
- **How it showed.** `rover_path.csv` had two versions of the ticks of an outage, and `report` a gap that the log had not. Tester `core` found that a power cut zeroed the file.
- **Cause.** The rover drove on by the old clock, and kept that pose and path. Its old samples were sent again under the new clock. The path was never synced.
- **Fix.** Under a new clock it goes back to the path's last row before the seal, and drops later rows and a torn one. The path is synced at each write. The samples were mended with the receipts of section 3.
- **Test.** `test_rover_and_view.py::test_the_rovers_time_does_not_run_backwards_after_a_crash`.
- **Cost.** None. The counts were mended in `new-rover-counts-ticks-that-never-were.md`.
