# `reclaim` puts back chunks of a history that was given up

- **Found by** a model, as tester `y-loss`.
- **How it showed.** A disk with a damaged `setup` had set its ticks aside. `reclaim` put them back, the repair spread them, and `export` gave other spikes with status 0.
- **Cause.** The disk named the files after the present generation, though it did not know theirs.
- **Fix.** What lies past the run's first founding is named `*.given-up-unknown`, and stays aside.
- **Test.** `reclaim_puts_a_given_up_history_into_the_record`.
- **Cost.** No command puts those files back.
