# `reclaim --undo` mixes two histories, works only once, or obeys without `--yes`

- **Found by** a model, as tester `y-loss`.
- **How it showed.** After an undo in a halted run, `export` and `resume` failed. Without `--yes`, holders obeyed while members refused, and so did a disk with a read error. A second undo of one run was refused.
- **Cause.** A holder without a seat has no saved mark until the run ends. And the log that the first undo set aside passed for the newest.
- **Fix.** Such a holder goes by what it has computed since the founding. A disk notes each undone generation in `undone/`, and skips its logs. A disk that cannot be read is refused.
- **Test.** `undo_mixes_two_histories_after_a_power_cut`, `refused_undo_takes_saved_ticks_away` and `second_undo_is_refused`.
- **Cost.** A holder may ask for `--yes` for ticks that were computed and never saved.
