# The repair gets a small node killed for memory

- **Found by** a model, as tester `operator5`.
- **How it showed.** A finished run with chunks of 83 MB lost a holder. The third node, of 128 MiB, was killed within 6 s, and again after each start. With two members away the run could not be read.
- **Cause.** A substitute is chosen without regard to what copying takes, and tails and chunks travel whole.
- **Fix, in part.** In the repair of a stored run, a node declines a unit that cannot fit in its memory, and says so in its log. It then counts as one with a full disk, and is passed over for 10 s.
- **Test.** `test_the_repair_sends_a_node_nothing_that_is_larger_than_its_memory`.
- **Cost.** Without another node the run stays short of a copy, and the small one is tried again and again.
- **Open.** The tester's own case still kills the node. Its run is the latest, which the nodes keep open, and the small node had 82 MB of module log of its own when it died
  (`test_a_small_node_outlives_the_loss_of_a_holder_of_the_latest_run`). Nor does the check count what a live run takes, and a source holds a tail and its encoding at once.

What was left open here has since been [mended](../bounded-memory.md).
