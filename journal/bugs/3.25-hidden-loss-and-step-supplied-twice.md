# An unconfirmed step's loss was hidden, and a retried step was supplied twice

- **Found by** a model, as tester `receipts`.
- **How it showed.** After a refused step, a resume or Ctrl-C, nothing raised an earlier step's loss. A step that raised "no node answers" was finished unseen by its retry, which then supplied the frame again.
- **Cause.** One string held any step's loss, and was reported only in some states. A step that had raised was not remembered.
- **Fix.** Losses are kept by step until told. The same call after `RunError` finishes the step. If the run ended in it, all its samples are offered again, so the log itself says whether it has those and no others.
- **Test.** `tests/python/test_interruptions.py`, and the cases in `tests/regressions/`.
- **Cost.** Such a retry does not begin at `tick()`. After Ctrl-C a step still goes on, and the next is a new one.
