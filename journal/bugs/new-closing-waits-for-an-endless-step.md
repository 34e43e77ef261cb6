# A script that had caught Ctrl-C in a long step did not end

- **Found by** a model, as tester `steps`.
- **How it showed.** It stayed, without a word, until the whole step had been computed.
- **Cause.** The fix of 3.14 and 3.15 waits while the run makes progress, and counted a step that nobody waits for.
- **Fix.** While a step has not returned, only the answers to other input are progress. After 2 s without any, closing warns and goes on.
  The test also showed that a step was checked tick by tick before it began, deaf to Ctrl-C. That now ends at the last tick that is supplied.
- **Test.** `test_a_script_ends_without_the_rest_of_an_endless_step`.
- **Cost.** Input that waits behind such a step is given up with it, with a warning.
