# An overloaded sender's samples stay unanswered

- **Found by** the fault test `test_packets_are_garbled_and_then_none_arrive[2]`, once, with twelve tests running at once.
- **How it showed.** Both sensors' clients fell behind. 6,898 samples, some of them 10 s old, were told only that the run had ended, though later ticks had answers. No receipt contradicted the log.
- **Cause.** Not traced. The sender's queues for each member and the way that very late samples get their markers are new, and are the first suspects.
- **Fix.** None yet.
- **Test.** That fault test, which passed in the two other full runs. Nothing plants the trigger yet.
