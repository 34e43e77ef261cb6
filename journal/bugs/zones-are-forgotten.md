# Seats and copies gathered in one zone

- **Found by** a model, as a tester.
- **How it showed.** After three restarts on nine nodes, one of three zones had all members of the input log. `verify` passed, and that zone's loss took saved ticks.
- **Cause.** A new member was chosen without regard to zones, and kept its seat. Saving, reserves, the repair of stored runs and the checks counted machines only.
- **Fix.** [One notion of a failure domain](../zones.md) for all of them.
- **Test.** `tests/unit/control/zones_test.cpp`, `tests/faults/test_zones.py`, and the simulation's seeds with zones.
- **Cost.** When a zone returns, saving waits until it has the modules' tails.
