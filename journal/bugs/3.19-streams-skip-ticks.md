# Streams skipped ticks after Ctrl-C or an error, and `saved()` was deaf to Ctrl-C (3.19, 3.24)

- **Found by** models, as testers `clients` and `receipts`.
- **How it showed.** Reading on after an interrupt, or after "no node answers", gave a later batch than the next. `saved()` waited up to a minute for a quorum without hearing Ctrl-C.
- **Cause.** Python drops the result of a call in which a signal came. A half-filled batch went with the exception. A C++ reader skipped the rest of a block that it had failed in, and a generator that an exception had ended looked complete.
- **Fix.** An item stays in the stream until Python takes it out, with no call between that and its return. A batch ends at an error. A reader that failed within a block, and such a generator, raise from then on. The wait for a quorum is in a thread.
- **Test.** `test_interrupts_leave_no_gap_in_a_stream` and its neighbour, and the cases in `tests/regressions/`.
- **Cost.** None.
