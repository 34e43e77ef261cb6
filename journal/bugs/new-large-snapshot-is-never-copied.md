# A snapshot that takes over 0.5 s to send is not copied

- **Found by** a model, as tester `core`.
- **How it showed.** A minute after a disk was lost, snapshots of 24 MB were still on one disk, though 700 MB had been sent.
- **Cause.** The holder gave up after 0.5 s whatever the size, and dropped the answer when it came.
- **Fix.** It waits while bytes come from the node that it asked, and stores a snapshot that comes late.
- **Test.** `test_large_transfers.py::test_snapshots_that_take_long_to_send_are_copied_to_a_holder_that_lost_them`.
- **Cost.** None.
- **Left.** The file is one message, and one of over 512 MiB is copied only after the run's end.
