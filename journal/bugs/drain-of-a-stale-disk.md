# A drain succeeded while its node had a module's last copy

A disk's copies count only once it has the run's present setup and outcome, which the repair brings to a node that was away. A draining disk was given nothing at all, so its copies
never counted and were never handed over. The drain then compared the run's worst part with the node and without it, found no copy either way, and succeeded.
If the other holder's disk had been lost, wiping the drained machine lost the module.

The repair now gives a draining disk the setup and the outcome. A drain is refused while a run of which the node has a part lacks two copies of anything, since one bad part hid
the loss of any other. It is also refused if the node falls silent between listing its runs and describing one.

This was found by reading, and reproduced on real processes with a missed founding and with a damaged setup. It fits the simulated seed of
[the restarted holder](drain-of-a-restarted-holder.md) too, which no longer fails and so cannot tell.
