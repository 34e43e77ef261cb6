# Reading five inputs sometimes takes 60 MB more

- **Found by** a run of the tests under load.
- **How it showed.** `test_reading_five_inputs_takes_no_more_memory_in_a_long_run` took 121 MB of 120 on a busy machine.
- **Cause.** The difference is usually 58 MB, and grows in steps of 30, the size of a chunk of that log. The stream read the next chunk ahead, and how far it got before the command ended was a race.
- **Fix.** A reader with a window that ends asks for one chunk at a time.
- **Test.** That test, unchanged.
- **Cost.** Such a reader no longer overlaps reading and decoding. It was not timed.
