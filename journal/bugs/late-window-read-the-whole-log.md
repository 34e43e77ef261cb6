# A late window read the whole input log

`export inputs`, `overruns` and `events` began at the log's first entry, whatever `--from` said. No test had a run long enough to show the cost.
They now [search for their place](../long-runs.md#windows). `tests/unit/client/log_window_test.cpp` reads a window with an earlier chunk removed.
