# The view shows no collisions for a replay

- **Found by** a model, as tester `clients`.
- **How it showed.** The learning curve of a replay was all zeros, as were the inherited periods of a paced fork.
- **Cause.** A missing path passed for one without collisions.
- **Fix.** The curve covers only the periods that the path has. A fork now has its parent's path, and a replay its source's.
- **Test.** `test_rover_and_view.py::test_the_view_of_a_replay_does_not_show_a_rover_that_never_collided`.
