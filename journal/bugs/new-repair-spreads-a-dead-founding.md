# The repair spread a founding that had died, and saved ticks were set aside

- **Found by** a model, as tester `operator`.
- **How it showed.** A crash cut a `stop` short, and left one node with the new setup and no new log. The other two members rightly went on and finished the run. When that node returned, both set the newer ticks aside: `digest` failed, and `resume` saved other spikes. No disk was lost.
- **Cause.** The repair chose the run's generation by the logs, but ranked the disks by their setups, and passed over only a disk whose *log* had been overtaken. It then gave the highest setup to all.
- **Fix.** A setup past the chosen generation is overtaken too. Beside silent nodes, which may have gone on with either generation, the repair writes nothing to a later one's disks unless the rule holds, and nothing to an earlier one's while the founding may have died.
- **Test.** `test_the_repair_does_not_spread_a_founding_that_died`.
- **Cost.** Such disks get their copies only once the silent nodes are back or retired.
