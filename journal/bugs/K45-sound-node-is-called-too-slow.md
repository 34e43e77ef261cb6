# A sound node is called too slow, and saving nearly stops under overload (not reproduced)

- **Found by** a model, on virtual machines (K45, K27 and K28).
- **Tried.** The simulation's `failover` and `series` now fail if a node that was never slowed is called too slow. That did not happen in 100 seeds of the first and 13 of the second, about 490 faults.
  With 20 copies on each of four nodes, eight times the work that their one thread can do, and turns of up to 10 ms, saving went at about the speed of computing. With turns of 40 ms it went at half of that. No node was blamed.
- **Not tried.** 4,096 modules, and starved sockets, which the simulation does not have.
- **Not fixed,** since no defect showed. A known issue in the README.
