# An overloaded sender's samples stay unanswered

- **Found by** the fault test `test_packets_are_garbled_and_then_none_arrive[2]`, once, with twelve tests running at once.
- **How it showed.** Both sensors' clients fell behind. 6,898 samples, some of them 10 s old, were told only that the run had ended, though later ticks had answers. No receipt contradicted the log.
- **Cause.** Resends fed on themselves. Every 25 ms the client sent its oldest 256 KiB of unanswered samples again, and looked only at its own queue, not at the megabytes in the sockets.
  Once a stall had filled those, a link or member that took under 10 MB/s never emptied them, and every sample was seconds late for good. On the restarted leader's new connection, fresh samples passed the old ones.
- **Fix.** The client asks first, and a member gets an offer again only once it has read past the last copy.
- **Tests.** `test_sensors_catch_up_over_narrow_links_after_a_stall`, which fails in the same check without the fix, and `Sending.NoCopyQueuesUpBehindOneThatItsMemberHasNotRead`.
  In three other tests of `Sending` the members now answer the question before the resend is expected.
- **Cost.** A resend takes one round trip more. In lock-step, where only the leader answers, only the leader gets resends.

## The same failure by a second route

After that fix, three fault tests failed in the same check on a machine with a load of 90. There the test was wrong. The recorder shares its process with the relays, and read the sensor's
output at 600 lines a second, so the sensor stood in `printf`, up to 12 s behind. It sent thousands of old samples as the run was being stopped, and was rightly told that the run had ended.
The check went by their ticks, as if they had been sent then. A sensor that is behind now prints the run's tick with each sample, and the check goes by that. For one that keeps up it is unchanged.

In one of those runs `check_totals` failed instead. It counted samples that were sealed past the run's end, which `report` has left out since 3.9. It now counts those of saved ticks, as the replay does.
