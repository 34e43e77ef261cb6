# A leader followed a loop of waits for ever

- **How it showed.** On 35 virtual machines, in a run that was 2 s late, a node fell silent for good with one core busy. It had led the input log for ten entries.
- **Cause.** Found by reading, since no stack was taken. The overrun tracer may take the tick after a frame's last as the one that was waited for. With a timetable of one departure, a frame is as long as its link's reach,
  so that is the waiter's own tick. When a block was examined a second time, each of two stalled modules became the other's parent in one tick.
- **Fix.** A parent is always an earlier tick.
- **Test.** `OverrunTracer.GivesTheSameLoopsForABlockThatComesAgain`, which never ends without the fix.
