# A script that ends well loses its last samples

- **Found by** a model, as a tester, with a Tk timer that had once raised.
- **Cause.** `close_all` took `sys.last_value` for proof of a crash, and after a crash it closed without waiting and without a word.
- **Relatives.** `sys.exit(0)` in a `with` block, a generator that is dropped within one, and an exception that is caught outside one all lost samples in the same way.
- **Fix.** Only a traceback that starts at the script's own outermost frame is a crash. No exception drops input at once any more: a failure gets 2 s and then a warning,
  so a wrong guess is no longer silent. Always waiting in full would be simpler, but Ctrl-C would then wait for every sample that a robot has sent ahead.
- **Tests.** `test_last_samples.py`.
