# The trial takes eight times a copy's memory

- **Found by** a model, as tester `limits`.
- **How it showed.** 50,000 cells at 0.1 ms with delays of up to 100 ms took 260 MB on a node of one thread, and 2,400 MB in the trial, which killed `check` under a limit.
- **Cause.** A heap profile showed the engine's queues of events. At a fine step each slice has its own routes, and each queued all of a strip's events. The trial cuts slices for eight threads, and a real node of eight threads took 3,600 MB.
- **Fix.** A route whose slice has at most a third of a strip queues only that slice's events, and counts the rest. Sums are whole numbers, so no bit changes. The trial now takes 209 MB.
- **Cost.** One comparison for each queued event.
- **Tests.** `limits/trial_takes_eight_times_the_runs_memory`.
