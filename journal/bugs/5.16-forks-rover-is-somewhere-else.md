# A fork's rover is somewhere else than its parent's

- **Found by** a model, as tester `clients`.
- **How it showed.** A paced fork put the rover back at the arena's start. An unpaced fork of a paced parent made up a past, and went on up to 3.6 m from the parent's pose.
- **Cause.** A paced rover began from `rover.json`, which a fork lacked. One in lock-step took the whole past to have been driven in lock-step.
- **Fix.** A fork inherits the parent's path up to its tick, and the rover goes on from the last row. A drive in lock-step is made again only from where such driving began, which `rover.json` notes.
  A replay's fork takes its source's path. A row is rounded, so the body is moved clear of any surface that it would be stuck in.
- **Test.** `test_rover_and_view.py`, the two tests of forks.
- **Cost.** Where either run is paced, the pose is that of up to 49 ticks before the fork, and the distance counts from the fork.
