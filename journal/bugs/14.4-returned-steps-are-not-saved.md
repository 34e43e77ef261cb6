# A step that had returned was not saved

**Found** by a model, as tester `robots` and `cells`.

**Symptom.** With two programs, `stop` ended at tick 100 after a step to 120 had returned. With a NaN in tick 505, steps up to 500 returned, and 420 to 480 ticks were saved. No reader raised.

**Cause.** Only ticks that every sensor had sealed were saved, though a step returns on its own sensors. And a failure ahead of the steps ended the run at once.

**Fix.** A step that is ahead logs its end before it returns, and is saved as far as the seals determine it. If that falls short, `stop` fails. A module's failing tick is logged too: the copy recomputes up to it, and the run fails only once a step needs that tick and the earlier ones are saved. If a run still ends without a confirmed step, `saved()` and the readers raise, and `close()` warns.

**Test.** `tests/python/test_returned_steps.py`, and the cases `stop_drops_a_step_that_returned` and `nan_ahead_takes_back_returned_steps`.

**Cost.** A step that is ahead takes one more commit. Making it wait for the other program instead would hang a script that steps two connections in turn. `Lease` and the progress have new fields, which are left out while unset.
