# With nodes away and one loss, commands take ticks back

- **Found by** a model, as tester `ends`.
- **How it showed.** 39 of 316 situations failed.
- **Cause.** Those of 1.2 to 1.15.
- **Fix.** See [the rule](1-which-log-is-the-runs.md). None fails now.
- **Test.** `test_log_histories.py`, in which a history that is refused now fails.

## The history that takes the operator's word

The original script leaves out `5readded`: member a is silent, c is retired, and `resume` refuses without `--without a`. The project's copy gives that word. No right answer can be had without it.
b and the two holders have the same disks if they were off while a and c resumed and confirmed a lesion, and the folder may be a copy from before.
`test_log_foundings.py::test_two_members_alone_can_confirm_a_lesion_so_the_third_needs_the_operators_word` makes that second history.
Asking the holders would not do even if no input were confirmed without them: a founding by a and c moves a module to any copies of its state that the repair has put there.
