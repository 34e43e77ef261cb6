# The progress line waited for the input log while ticks were saved

- **Seen** once, on separate machines after a power cut. It was not reproduced.
- **Likely cause,** by reading. The line said so whenever the command itself had no answer from a leader. It still learns of saved ticks from the other members.
- **Fix.** If two members name a leader, the line only names the node that does not answer.
- **A second cause.** Once there was a leader, the words were replaced only by the next survey of the nodes' health. They now go as soon as the leader answers.
- **Tests.** `ProgressLineTest.DoesNotWaitForALogWhoseLeaderOnlyTheCommandCannotReach` and `StopsWaitingForTheLogBeforeTheNextSurvey`.
