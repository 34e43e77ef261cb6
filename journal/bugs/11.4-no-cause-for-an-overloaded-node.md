# Nothing named a node that had too much to do

- **Found by** a model, as a tester.
- **How it showed.** On a cluster with a third of the threads that it needed, `report` blamed a module of 0.13 ms and a stalled node. `status` printed 40 lines of "has 1 of 2 computing copies".
- **Cause.** A tick's computing time includes its wait for a thread, so the tracer blames whichever module waited. Nothing added a node's modules up.
- **Fix.** `report` compares each node's logged thread time, less its stalls, with the ticks that were saved meanwhile. If that is over 1 ms a thread, the node's blames become `overloaded_node`,
  unless one module is half of its planned work. So runs that are stored already get the cause too. `status` adds up the copies' reported costs.
- **Not chosen.** Logging each tick's wait for a thread would also blame the node for the small modules that wait behind one oversized module.
- **Tests.** `NodeOverloadsTest`.
