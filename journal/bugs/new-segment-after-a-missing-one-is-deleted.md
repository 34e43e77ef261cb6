# A node deleted an intact segment when the one before it was missing or short

- **Found by** a model, as tester `mends`.
- **How it showed.** One holder's first segment was removed, emptied, cut or ended in zeros, and the other's second was damaged. The first holder removed its intact second segment as it started, and ticks 5,440 to 5,999 were lost for good.
- **Cause.** `recover_log` kept records that join no chain only if it had seen damage. A missing file shows none, and a short one passes for a torn write.
- **Fix.** Any record outside a module's tail keeps the old segments, until the node has heard the saved mark and is level with it, or is no holder. That covers a tail that starts too late, too. Nothing more is reported as damage.
- **Tests.** `test_a_segment_outlives_the_loss_of_the_one_before_it_and_mends_the_other_log`, and three of `ModuleLogTest`. One of those replaces `AFileThatGivesNoTailIsRemoved`, which asked for the removal before the node knew whether it was a holder.
- **Cost.** Old segments go a little later after a start. Each start that hears no leader can leave one more copy of the tails on disk until then.
