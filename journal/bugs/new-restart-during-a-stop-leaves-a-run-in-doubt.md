# A member that restarted during a long `stop` left the run in doubt

- **Found by** a model, as tester `pieces`.
- **How it showed.** With one machine away, `stop` failed with "another command has taken the run over", and readers then refused the run until that machine was back.
- **Cause.** A node remembers only in memory that it has left the run, and refuses orders otherwise. The command took that as final, after the members had given up their old votes.
- **Fix.** The command looks at a node that refuses, asks it to leave again, and repeats the order. The refusal stands if anything but the command's own orders has changed that node's log, or if the run is going on.
- **Test.** `test_a_stop_goes_on_when_a_member_restarts`.
- **Cost.** A node that refuses reads its holdings twice more, up to three times in a step.

## A command that is itself ended at its first seed

- **Cause.** A first seed was in doubt beside any silent node, since a founding that did not know of it might have passed it by. The repair then copied it over the second member's own log.
- **Fix.** Such a founding gives its number to two members of the old log first. So beside one silent node the seed stands, if two of those answer and no node has lost its log or has another number.
  While a node is silent, the repair brings nothing of a first seed to a disk with an older log, and it never overwrites another number with it.
  Without that last part and the check for lost logs, `spec/founding.pml` found a loss of entries, with two foundings and one lost disk.
- **Test.** `test_a_second_stop_ends_what_an_interrupted_one_began[mark]` and `Quorum.AFirstSeedStandsBesideOneSilentNodeIfTheLogThatItStemsFromShowsNoRival`.
- **Cost.** Those disks get no repairs until the silent node is back, or the next `stop` or `resume`.
