# An unreadable outcome failed a `stop`, or passed for lost data

- **Found by** a model, as a tester, whose script is lost. Another found these cases from its hint.
- **How it showed.** A cluster's run had ended, been resumed and lost power. With only one node back, whose old `outcome` could not be read, `stop` failed.
  In a gathered run with no readable outcome, readers blamed the members of the input log, and `stop` said that their data may be lost. `verify` gave up at the first such file.
- **Cause.** `dismiss` let the error of reading the file that it replaces end it. Readers took the file for missing, and a gathered run has no log to say the same.
- **Fix.** `dismiss` treats it as a damaged one, as the repair does. Readers of a gathered run name the file and the error, and `verify` lists each and goes on.
- **Test.** `test_unreadable_outcomes.py`.
- **Cost.** None.
- **Not found.** With one or all outcomes of a finished or stopped local run damaged or forbidden, `status`, `digest`, `verify`, `gather` and `stop` answered rightly.
