# `resume` never got the input log of a run that learns, while a client asked for its status

- **Found by** the fault tests.
- **How it showed.** `resume` of a stopped run with pages waited for over 4 minutes, with its nodes up.
- **Cause.** The fix of 6.2. A node whose disk has been inspected reads it again before it answers a resume, and drops the request. It did that for a log's pieces too, which are asked for again only after 3 s, and by then it had been inspected anew.
- **Fix.** Pieces are in memory, and are answered at once.
- **Test.** `test_both_first_holders_are_lost_one_after_the_other`.
