# A corrected host still counted as another node's machine

- **Found by** a model, as tester `v-share`.
- **How it showed.** A node was added with another's host. After the correction, a drain that needed it stood still.
- **Cause.** The nodes took the new address, but kept the old machine.
- **Fix.** They take the machine too, and tell their repair.
- **Tests.** `sharing/corrected_host_still_counts_as_another_machine`.
