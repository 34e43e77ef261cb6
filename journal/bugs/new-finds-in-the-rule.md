# Seven finds in the rule for the input log

**Found by** a model, as tester `rule`, within half an hour of [the change](1-which-log-is-the-runs.md). Tests are in `test_log_rule.py` unless they are named otherwise.

| how it showed | cause | fix | test |
|---|---|---|---|
| After an interrupted `stop`, an accepted lesion left the log | A lone seed beat an older log unless that had more ticks | It names the ballot that it came from, and loses to a later one | `Quorum.ALoneSeedLosesToAnyLaterBallotOfTheOlderLog` |
| Readers took an unconfirmed sample from that seed | It called all its entries committed | The first seed keeps the old commit mark, and an older generation's copy does not raise it | `test_log_foundings.py::test_a_sample_that_only_a_half_founded_log_has_is_never_read` |
| Its node never rejoined | Only a command undoes a seed | [It is taken back](new-half-founded-member-stays-out.md) | `test_log_foundings.py::test_a_member_with_a_half_founded_log_rejoins_the_run` |
| A renamed run's command overwrote the next run's `run.json` | It wrote its saved mark to whatever run had the path | The id is compared | `test_a_command_leaves_alone_another_run_that_has_taken_its_folders_name` |
| A backup that `cp -a` put over the files passed for the node's own, as did one of 87aed61 | The inode stays, and old logs name none | [The time of change](1.3-resume-lets-an-old-disk-vote.md) | `test_a_backup_that_is_copied_over_a_nodes_files_is_recognised` |
| A folder that 87aed61's `stop` had spoilt was refused while one node was down | Its generation raised doubt | Only a generation that this release stored does | `Folder.RaisesDoubtOnlyWithAGenerationThatThisReleaseStored` |
| `stop --without` did nothing for an ended run | It was left as it was | It founds the log without that member | `test_stop_without_a_machine_makes_an_ended_run_readable` |
