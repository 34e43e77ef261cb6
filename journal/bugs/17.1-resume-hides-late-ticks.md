# A resume hides late ticks and their time

- **Found by** a model, as tester `clocks` and `bursts`.
- **How it showed.** Thousands of ticks that were seconds overdue at a stop or a power cut were no overruns after the resume. `wall_s` and `cpu_s` left out the time that they took, and the command said "building the modules" throughout.
- **Cause.** A resume plays the sealed ticks before it starts its clock. Nothing timed them, and the totals counted only while the clock ran. Of two copies, an untimed one also passed for the earlier.
- **Fix.** If the run was behind, such a tick is late by as much as the old clock had sealed past it. A timed copy goes before an untimed one. Wall time and usage count from the first block that the resume finishes. The progress line shows the saved mark.
- **Test.** `resume_hides_late_ticks`, `resume_hides_a_late_runs_time_and_overruns`, `AResumePlaysSealedTicksAsLateOnlyIfTheRunWasBehind`, `ACopyThatHasNotTimedATickDoesNotHideItsLateness` and `TheWallTimeHasTheSealedTicksThatAResumePlays`.
- **Cost.** That lateness is a lower bound. A stall within the last 200 ticks of a punctual run is not told from ticks that were finished on time and lost, so those stay untimed. `wall_s` of stored runs that were resumed may grow.
