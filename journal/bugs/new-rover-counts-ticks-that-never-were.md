# After an outage, a paced rover's figures had ticks that the run never had

- **Found by** a model, as tester `clients`.
- **How it showed.** After `stop`, `report` gave 3 collisions and 15 m for 1,440 ticks without any. After `resume`, `contact_ticks` and `samples_sent` kept the undone ticks.
- **Cause.** The rover drives on by the clock. Only its path could take that back, which has no counts but the collisions, and `report` did not.
- **Fix.** While it is ahead of the saved ticks, `rover.json` has its figures at every 50th tick. `report` and the next rover go back by those, and `stop` drops the path's undone rows.
- **Test.** `test_rover_and_view.py::test_a_rovers_report_has_no_ticks_that_an_outage_undid`.
- **Cost.** A new key, `unsaved_marks`. The figures of a stopped run may be up to 49 ticks old.
