# An idle member with a full disk is called healthy

- **Found by** a model, as tester `core`.
- **How it showed.** Once it had lost its seat, `status` no longer named the disk. Being alone in its zone, it got the seat back every 2 s, and failed again.
- **Cause.** Only a node with a seat reported that its input log could not be written.
- **Fix.** A former member reports it too, until one of its writes succeeds. It tries every 2 s.
- **Test.** `full_disk_of_an_idle_member_passes_for_healthy`.
- **Cost.** Such a node gets no modules either until then.
