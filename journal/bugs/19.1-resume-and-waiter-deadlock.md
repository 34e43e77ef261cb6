# A halted run's resume and a waiting run wait for each other

- **Found by** a model, as tester `sharing`.
- **How it showed.** After a power cut that one member did not survive, `resume --without --wait` needed an idle node that an older `run --wait` kept, while that waited for the halted run's nodes.
- **Cause.** Tickets alone gave the order.
- **Fix.** A command whose run still keeps a node has ticket 0, and takes nodes that others only wait for.
- **Tests.** `sharing/resume_and_a_queued_run_wait_for_each_other`.
