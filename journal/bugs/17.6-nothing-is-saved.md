# A sound run is said to save nothing

- **Found by** a model, as tester `clocks` and `bursts`.
- **How it showed.** A command that could not reach the leader, or whose resume was playing sealed ticks beside a dead member, advised `--without` while the saved mark moved. After five minutes it gave up.
- **Cause.** "The leader answers me" stood for "there is a leader", and a run that had not restarted its clock for one that is held up.
- **Fix.** A leader that both other voting members follow counts, also in `status`. So does a resume that has saved some of its sealed ticks and has more to play.
- **Test.** `run_log_says_nothing_is_saved_while_it_is` and `resume_says_nothing_is_saved_while_it_saves`.
- **Cost.** None.
