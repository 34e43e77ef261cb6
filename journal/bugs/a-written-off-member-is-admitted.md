# A member that was written off was admitted again, and `stop` gave up its ticks

- **Found by** a model, as a tester, and again by the model that mended it.
- **How it showed.** n2 was retired and written off. Under a running `resume`, the nodes were restarted with n2 listed again, and n0 and n2 went on to save over 2,280 ticks. With n2 retired again and n0 down, `stop` on an older copy of the folder ended the run at tick 1,248, without a warning.
- **Cause.** Only `resume` looked at the mark. Admission and vouching made a voter of that member. By reading: a member also lost the mark with its disk, or when the repair gave it a longer log, and an outsider that was retired meanwhile kept a mark that had been lifted.
- **Fix.** Every message between members carries the mark, and that member casts no vote until both others have ended the epoch. The repair keeps and hands on the mark. Rule 3 no longer goes by an outsider's mark that the member beside it lacks.
- **Tests.** `test_a_member_that_is_listed_again_under_a_live_command_is_no_longer_written_off`, `WrittenOff.*` and `Quorum.AnOutsiderMayHaveMissedThatAMemberVotesAgain`.
- **Cost.** One more field in the messages of protocol 3. Beside only one other member, such a member needs a `resume` or the repair to go on. The Spin models do not cover the mark.
