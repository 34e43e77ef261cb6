# The retry of a step that a stop had cut short raised, or supplied it twice

- **Found by** a model, as tester `steps`.
- **How it showed.** A step that was stopped over 65,536 ticks in raised "may have lost", and the next retry supplied it again. A local run's last step raised for ever. With `elsewhere`, the retry was refused.
- **Cause.** The retry offered the whole step again, but the log cannot answer for old ticks, nor a run at rest for any. And it was dropped if the first open tick of any sensor lay outside the step.
- **Fix.** `CutStep` remembers how far the log had accepted the step, and the retry offers the rest. If the run is over by then, the package compares that rest with the stored log. A retry is dropped only if earlier steps of its own sensors were lost.
- **Test.** The four `test_a_*step*_is_finished_{though,if}_*` in `tests/python/test_interruptions.py`.
- **Cost.** That comparison reads the whole input log. The C++ client does not make it, and still says that such a step may be lost.
