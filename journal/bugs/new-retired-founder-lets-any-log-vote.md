# Once a founder has been retired, any restarted member votes at once

- **Found by** a model, with `myelin_sim --commands`: 2 of 1,000 seeds.
- **How it showed.** A founder had been retired and replaced long before. One member was stale, one had lost the end of its log, and the third was away. The first two elected a leader and replaced saved entries, and `verify` passed.
- **Cause.** A node vouches for itself when a member is retired. Until its log is read it takes the founders for the members, and the vouch outlasts the reading. It also covered torn and restored logs, which may name former members.
- **Fix.** A node vouches for itself only with its own log, and only if that log names a retired member.
- **Test.** `LifeCycle.ARetiredFounderLetsNoShortenedLogVote`.
- **Cost.** Beside a retired member, a log that ends in a torn write or was copied needs `resume`.
