# Waiting commands gave seats to dead nodes

- **Found by** a model, as tester `v-share`.
- **How it showed.** They seated two dead nodes, and failed beside three idle ones.
- **Cause.** Busy nodes answer a survey with their last one, whose round trips made the dead nodes pass for measured.
- **Fix.** After the wait, a node that is silent counts as not measured.
- **Tests.** `sharing/waiters_give_seats_to_dead_nodes`.
