# With reserves, two holders that came back empty failed the run for good

- **Found by** a model, as a tester. The run failed with "no good copy is left of ticks 0 to 4095", and so did every `resume`. Paced runs of some size have reserves by default, and no test of recomputing had any.
- **Cause.** The reserve had stood in, so the state lived on and only the record was lost. The command recomputed a record only while a node was silent. Once all answered, the holder that lacked a chunk failed the run at once.
- **Fix.** In a run with reserves the command recomputes such a record too, and stays for it if the run finishes first. A holder fails the run only after 5 s without word from such a command.
- **Left.** Other runs still fail for a chunk that is damaged everywhere, and name its ticks.
- **Test.** `test_a_record_is_recomputed_though_a_reserve_had_the_state`. Its first version passed without the fix: the holders were back before the reserve had stood in.
