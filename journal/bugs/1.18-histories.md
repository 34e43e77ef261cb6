# With nodes away and one loss, commands take ticks back

- **Found by** a model, as tester `ends`.
- **How it showed.** 39 of 316 situations failed.
- **Cause.** Those of 1.2 to 1.15.
- **Fix.** See [the rule](1-which-log-is-the-runs.md). None of 317 fails now, and no history is left out.
- **Test.** `test_log_histories.py`, in which a history that is refused now fails.
