# A large probe stalled the loop at every chunk

- **Found by** a model, as tester `scale`.
- **How it showed.** With 16,384 values probed, a run with a sensor was 120 to 300 ms late every 4,096 ticks.
- **Cause.** Both holders put a chunk of 268 MB into the disk's queue as fast as they could copy it, and the input log's syncs waited behind it.
- **Fix.** A file that replaces another waits for each MiB before it starts the next.
- **Options.** In a bare probe of two such writers, a small sync took 12 to 23 ms at p90 with no wait, 15 to 17 with a wait every 4 MiB, and 5 to 8 with one every MiB, all at about the same speed. A sync every 2 MiB gave 5 to 8 too, and took twice as long.
- **Gain.** In two pairs of runs on a shared disk, the worst tick after each chunk was 144 to 246 ms late before, and 7 to 43 after. Away from the chunks it was 2 to 20.
- **Test.** None that is free of timing. The figures are from `export overruns` of that model.
- **Open.** What is left is still mostly the wait for samples. It is not traced.
