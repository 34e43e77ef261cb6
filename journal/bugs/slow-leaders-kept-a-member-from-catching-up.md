# Slow leaders kept a member from catching up

- **Found by** the test of zones, with nine nodes on one core. A new member did not vote for four minutes.
- **Cause.** A slow leader hands over after 5 s, and a catch-up begins again under each leader.
- **Fix.** The leader stays while a member that answers is catching up, unless a live sensor waits for the commits.
- **Test.** `TakeOver.DoesNotKeepAMemberFromCatchingUpWhereAllAreSlow`.
