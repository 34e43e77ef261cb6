# A track copied all that it kept

**Seen.** In a trace of every task on separate machines, the granule cells of `cerebellar`'s largest zone stood still for 134 ms after one slice, and half of `mammal`'s largest area for 12 ms.
Both copies fill their tracks at the same rate, so the twin is no help. 0.2.0 has the same code. The reports had only said `slow_module`.

**Cause.** A track keeps a module's sent spikes for over 512 ticks. When its one array was full, it copied them into a new one: 26 MB, into memory that the virtual machine had never touched.

**Fix.** Values lie in segments of about 16 ticks, which never move. One whose ticks have been dropped is used again, unless a reader is under way.

**Test.** `Track.NeverMovesTheValuesThatItKeeps`.
