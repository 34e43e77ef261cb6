# `reclaim` advised undoing a sound run

- **Found by** a model, as tester `u-loss`.
- **How it showed:** On a former member it named the good `resume` for `--undo`, which then set 4,500 ticks aside.
- **Cause:** It advised for any founding that gave entries up, and `--undo` asked nothing.
- **Fix:** It advises only if the disk had later ticks. `--undo` refuses if ticks were saved since, unless given `--yes`, and lowers the folder's saved mark.
- **Test:** `test_undone_foundings.py`.
- **Cost and limits:** Nothing undoes an undo.
