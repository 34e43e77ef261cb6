# A member that was written off voted again, and its ticks were then overlooked

- **Found by** a model, as tester `founding`. The design's notes had it as a gap.
- **How it showed.** A retired member was listed again, and a `resume` followed at once. It and one other saved 5,000 ticks. When it was retired again and that other was down, an older copy of the run's folder read short with status 0, and `resume` replaced the rest.
- **Cause.** Rule 3 takes a written-off member for one that cannot have voted since. Only the repair lifted the mark, and nothing waited for it.
- **Fix.** A `resume` that sees the mark on a listed member founds the log anew. The repair lifts it from the members' logs last, and only while no node is silent, so that a `resume` does see it.
- **Test.** `test_a_member_that_was_written_off_saves_nothing_that_the_others_can_overlook`.
- **Cost.** One more founding.
