# A stop forgot steps that only read a model without inputs

- **Found by** a model, which built the leases and listed this as a known issue.
- **How it showed.** After a crash of all nodes, or of the robot while saving stood still, `stop` succeeded at a tick before the last that a step had returned.
- **Cause.** Seals bound the steps that may have returned, and such a model has none. Its leases were only in the members' memory.
- **Fix.** The leader commits a `Lease` entry before it grants the lease, and a stop treats that bound as it treats the sealed mark.
- **Cost.** One commit in 64 ticks, for which short steps do not wait. The bound is up to 128 ticks past the last step, so a stop of a halted run may fail for ticks that no step returned.
- **Test.** `test_a_stop_knows_of_steps_that_only_read_a_model_without_inputs`.
