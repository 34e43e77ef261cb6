# 19.3 A drain neither ended nor said why

- **Found by** models, as the testers of shared clusters, of the record and of limits.
- **How it showed:** the drains of a zone's third holder, of a substitute with `--copies 1`, and of a node with a hung disk were silent for minutes.
- **Cause:** a third holder was kept for its zone whether or not it was draining. A substitute waited for a home that had taken the module's other slot. A node with a hung disk never finished leaving its run. In all three, the command had a deadline only for obstacles that the leader could name.
- **Fix:** a draining third holder gets an heir, or the drain is refused for lack of one. A substitute that cannot hand back gets a new home. A hung disk is an obstacle. The leader now always says what a departure waits for, with a measure of headway, and the command refuses after 60 s without any. Only a copy that is being built or catches up has no deadline.
- **Tests:** `sharing/drain_of_a_third_holder_never_ends`, `record/drain_of_a_substitute_never_ends`, `limits/drain_of_a_node_with_a_hung_disk_never_ends`.
- **Cost:** none measured.
