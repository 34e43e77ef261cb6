# Readers wait 1.5 s after the leader's pause (open)

- **Found by** a model, as tester `bursts`.
- **How it shows.** After the input log's leader is paused, readers of a small paced run sometimes wait about 1,530 ms, and not 200. About one fresh seed in eight of `myelin_sim --mode series` also saves nothing for longer than its judge allows.
- **Cause.** Not traced. The waits are so alike that a time-out probably runs out.
- **Tried, and not kept.** Two changes aimed at the simulation's seeds: fetching twelve small pages at once, and not blaming a node that trails while it has a slow one's work. The real wait was not reproduced.
- **Test.** `bursts/paused_leader_holds_readers_for_over_a_second`, marked as open. The failing seeds are in no test.
