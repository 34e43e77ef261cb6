# A restarted member never catches up beside a wide sensor

- **Found by** a model, as tester `wire`.
- **How it showed.** In lock-step, at over 12 MB/s of samples, it never voted again, and the next failure left the log without a leader.
- **Cause.** Its catch-up went at 25 MB/s, began again whenever the leader compacted, and nothing slowed the other two.
- **Fix.** The leader keeps the entries that a follower which answers still needs. The pieces are not paced. Where the link itself is the limit, an unpaced run seals at half their speed.
- **Test.** `test_large_transfers.py::test_a_restarted_member_catches_up_beside_a_wide_sensor`, and two tests of `Recovery`.
- **Cost.** Up to 512 MiB more on the leader meanwhile. A robot with wide samples is slowed by a member that is catching up.
- **Left.** A paced run cannot wait, so a member whose link is slower than the samples does not catch up. The follower holds a catch-up in memory until it is whole.
