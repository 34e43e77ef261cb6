# A test expected a hung disk to be named too soon

- **How it showed.** `test_a_hung_disk_in_an_unpaced_run_is_replaced_and_named_until_it_answers` failed once on a very loaded machine. Its logs were not kept.
- **Cause.** The test took saving that goes on as proof that the disk had been found hung, which takes 5 s. But a node that gets no core for 750 ms is replaced as silent before that.
  With a pause of 1.2 s, saving went on by 3.1 s and `status` named the disk at 6.0 to 6.2 s, in four of four runs. So the system keeps its promise.
- **Fix.** The test, and one like it, still demand the name at once. Only if the events show that the node was also silent, or heard no leader, do they wait for it.
