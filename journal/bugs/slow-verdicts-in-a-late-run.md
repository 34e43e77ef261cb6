# Wrong verdicts of "too slow" in a late run

There were three causes.

- A module that depends on no late one keeps time where it gets a thread. In an overloaded run its other holder was then judged by the rules for a punctual twin. Those rules now hold only if the whole run is punctual.
- With one copy, a node was charged for the ground that it lost while it waited for a failed one. Its charges are now dropped meanwhile.
- A run's only computing node was the median node, so it was never slower than usual. It is now measured by its own past. Stopped for 18 of every 20 ms, it was replaced, and 2,660 ticks were late against 4,243, with the same digest.

`failure_detector_test.cpp` has a test for each. The first two were not reproduced reliably on real processes.
