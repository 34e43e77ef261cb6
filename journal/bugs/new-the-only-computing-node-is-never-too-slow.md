# With one copy, a run's only computing node is never found too slow

- **Found by** a model, as tester `late5`.
- **How it showed.** With that node throttled, the run fell 8.5 s behind in 15 s. The standby stayed idle, and `run.log` said nothing.
- **Cause,** by reading: the node is compared with a median of only itself.
- **Open.** No fix was tried. It has no test, since it shows only in time.
