# Input was lost when its script ended, or when closing took over 12 s (3.14, 3.15)

- **Found by** a model, as tester `clients`.
- **How it showed.** A script that called `silence` and ended lost its lesion without a word. `close()` dropped half of a stimulus of 200,000 ticks that a healthy run was still taking.
- **Cause.** Only Python's `close()` waited for answers, for a fixed time. The exit handler, the garbage collector and the C++ destructor did not, and the exit handler stopped the script's runs first.
- **Fix.** One flush, `Connection::flush`, serves all of them. `Standstill` lets it wait while answers come, ticks are saved or the model is being built. Giving up warns, and raises if a step is unanswered. The rover closes without it, as its samples belong to a clock.
- **Test.** `tests/python/test_surroundings.py`, and the cases in `tests/regressions/`.
- **Cost.** Freeing a connection, and the end of a script, wait for answers. With silent nodes closing takes 60 s, where it took 12.
