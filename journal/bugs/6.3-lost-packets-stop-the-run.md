# Lost packets stop the run, though losing all of them does not

- **Found by** a model, as tester `history`.
- **How it showed.** At an MTU of 1,500, nothing was saved once a path dropped large packets, and next to nothing with `--link-loss 50`.
- **Cause.** Frames turned to TCP only when no packet at all arrived, and the stalled peer's small requests kept arriving. A frame in 23 pieces counts only if all of one attempt come.
- **Fix.** The receiver counts what is missing, of packets and of messages in pieces. Heavy loss sends all by TCP for 4 s. After lighter loss the sender trusts only the sizes that still came, and probes again.
- **Test.** `test_bad_links.py::test_losing_large_packets_does_not_stop_the_run` and `test_link_loss_does_not_stop_the_run`, and two tests of `Path`.
- **Cost.** The notices have changed. While heavy loss lasts, packets are tried again every 4 s, which can make ticks late by 0.2 s.
