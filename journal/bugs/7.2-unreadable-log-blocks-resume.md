# One unreadable or hung input log blocks `resume`

- **Found by** a model, as tester `disks`.
- **How it showed.** It called the data lost, or waited for ever.
- **Cause.** The command vouched only if the third member was unreachable, and a read error passed for no log.
- **Fix.** A node that cannot read its log is silent, and the command vouches whenever [the rule](1-which-log-is-the-runs.md) allows.
- **Test.** `test_one_unreadable_input_log_does_not_block_resume` and `test_resume_does_not_wait_for_ever_for_a_hung_disk`.
