# `resume` refused the option that it advised

- **Found by** a model, as tester `v-loss`.
- **How it showed.** It asked for `--without d`, and then said that the run's cluster has no node d.
- **Cause.** d had joined while the run had no command, so the folder lacked it. Only `stop` asked the nodes about such names.
- **Fix.** `resume` asks them too.
- **Tests.** `erasing/resume_cannot_give_up_the_member_that_it_asks_for`.
