# A history that was given up passed for an ancestor of the run's

- **Found by** a model, as tester `core5`.
- **How it showed.** `--without` named each half of six machines in turn. With all up again, `export` and `digest` gave either history with status 0, by which holder they asked.
- **Cause.** `inherited` took every lower generation for an ancestor, so the second half kept its chunks up to the last founding's saved mark.
- **Fix.** A node compares its own list of foundings with the new one, and sets aside all that follows the first difference. A client cannot see that list, and takes nothing from a generation that its own lacks.
  A generation that an earlier release founded is entered in the list at the next founding.
- **Test.** `test_a_history_that_the_last_founding_does_not_descend_from_is_given_up`.
- **Cost.** A node that has only the number of a founding that died serves no reader until it has the new setup.
