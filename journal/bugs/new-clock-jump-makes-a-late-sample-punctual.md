# A jump of a restarted member's clock makes a late sample punctual

- **Found by** the simulation, with `--seed 62`, after a change of timing.
- **How it showed.** A sample that came 881 ms after its deadline was accepted.
- **Cause.** A member that restarts in an outage has no run's clock, and later judges what it holds by its age on its own clock. That clock had jumped forward in between.
- **Fix.** While offers wait for the clock, the member looks every 5 ms, and a gap of over 20 ms does not count towards their age.
- **Test.** `SampleSealerTest.AJumpOfAMembersOwnClockDoesNotMakeALateSamplePunctual`.
- **Cost.** A real pause looked the same, which was [a bug of its own](new-pause-without-a-clock-makes-samples-late.md). A jump of under 20 ms was [still believed](a-small-jump-makes-a-late-sample-punctual.md).
