# The simulation wanted a log pruned that a standby still needed

- **Found by** `myelin_sim --seed 9278564` at 0897297: "n6 keeps a module log that it began 53675 ticks ago".
- **Cause.** The run was unpaced, with one computing copy and checkpoints of 360 pages, 17,280 ticks apart. At its end the standby was still fetching its first, so its state rested on
  the log from tick 0. Two seconds later it had the newest and had pruned the log. The product was right.
- **Fix.** The check waits while a holder lacks pages of its newest checkpoint, for at most the 30 s of any repair, so one that never gets them still fails.
  The limit also assumed a checkpoint in every chunk. It now grows by as much as the newest paged one is older than that. This seed did not need it, but a run that ends late in a period would.
