# A member that restarted during a long `stop` left the run in doubt

- **Found by** a model, as tester `pieces`.
- **How it showed.** With one machine away, `stop` failed with "another command has taken the run over", and readers then refused the run until that machine was back.
- **Cause.** A node remembers only in memory that it has left the run, and refuses orders otherwise. The command took that as final, after the members had given up their old votes.
- **Fix.** The command looks at a node that refuses, asks it to leave again, and repeats the order. The refusal stands if anything but the command's own orders has changed that node's log, or if the run is going on.
- **Test.** `test_a_stop_goes_on_when_a_member_restarts`.
- **Cost.** A node that refuses reads its holdings twice more, up to three times in a step.
- **Not covered here.** A command that is itself ended at that moment, and a member that stays away for longer than the command waits (2 s, or 10 s with a large log). That matters only before the members have the new number: `test_a_second_stop_ends_what_an_interrupted_one_began[mark]` is expected to fail.
