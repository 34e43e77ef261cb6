# A stop keeps every step that has returned

A step returns when the actuators have its values. A module that they do not depend on may be thousands of ticks behind. The leader gave a stop one second to save what was sealed:
behind a million conductance cells, 800 of 2,000 returned ticks were saved, with status 0. In a model without inputs nothing is sealed, so it did not wait at all.

| option | verdict |
|---|---|
| Wait for all that is sealed, while saving goes on | A long step seals up to 32,768 ticks ahead, so Ctrl-C would take 40 s on that model. It does nothing without inputs |
| Put the last returned step in `Stop` | Only the robot knows it, and the stop may come from any terminal |
| Wait for what the actuators' modules have computed | They go on computing, and steps go on returning, while the rest is saved |
| Ask the leader before each step returns | Exact, but one more round trip in every step |
| Ask for 128 ticks more than the step needs | Chosen |

Only the last was built. The leader grants such a lease unless it is stopping, and a step returns only if it is saved or under a lease. A short step renews the lease as it begins, once in 64 ticks, so it does not wait.
A long one asks when its values are within 128 ticks of its end. All three members hear the request, so a new leader keeps the promise.

A stop must still end a run that cannot save. The robot also tells the members how far its steps have really returned. If those ticks stand still for 20 s, the run ends as failed and names them.
A replaced holder has taken 12 s to catch up. For ticks that are only leased or supplied, the wait stays at a second.

Steps with `confirm=False` ask for leases but do not wait for them, as they wait for nothing else from the log. A crash still ends a run at its saved mark, and `resume` computes the rest.
