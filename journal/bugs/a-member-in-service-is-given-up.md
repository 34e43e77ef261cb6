# Elections did without a member that was in service

- **Found by** a model, as tester `y-loss`.
- **How it showed.** With one member paused, one restored from a backup and the third off, the first two elected a leader. About 4,000 saved ticks and their samples were replaced, with status 0.
- **Cause.** A node that joined a run without knowing a member gave it up until its next start. That happened if the member had been retired and was listed again, or if the node's `peers` file was lost or old.
- **Fix.** A member that a command has added, and none has retired since, is not given up. A `Promise` names such members, so the candidate waits even if its own disk is the old one.
- **Tests.** `member_that_is_listed_again_stays_given_up`, `emptied_node_gives_up_an_added_member`, `backup_retires_a_member_again` and `Recovery.ARetiredMemberIsAwaitedAgainIfEitherOtherKnowsThatItWasAdded`.
- **Cost.** A field in `Promise`. The run now waits in those cases, and a node with an old `peers` file needs `cluster up` to meet the member again.
- **Limits.** By reading: a member that knows the third only from its own cluster file does not object. That cannot be told from a retirement by restarts with a new file, through which a run must go on.
