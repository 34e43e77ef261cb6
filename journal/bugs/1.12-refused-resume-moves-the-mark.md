# `resume --ticks N` moves the saved mark past N, and then refuses

- **Found by** a model, as tester `disks`.
- **How it showed.** Status 2, with 256 more ticks saved than before.
- **Cause.** The restarted leader saved synced blocks towards the old end.
- **Fix.** A leader without the run's clock saves nothing. A local `resume` compares N with the log's last entry before it starts a node.
- **Test.** `test_log_going_on.py::test_a_refused_resume_leaves_the_saved_mark_alone`.
