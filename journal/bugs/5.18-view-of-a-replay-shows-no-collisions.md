# The view shows no collisions for a replay

- **Found by** a model, as tester `clients`.
- **How it showed.** The learning curve of a replay was all zeros, as were the inherited periods of a paced fork.
- **Cause.** A missing path passed for one without collisions.
- **Fix.** There is no curve unless the path has the run's first period. A fork now has its parent's path.
- **Test.** `test_rover_and_view.py::test_the_view_of_a_replay_does_not_show_a_rover_that_never_collided`.
