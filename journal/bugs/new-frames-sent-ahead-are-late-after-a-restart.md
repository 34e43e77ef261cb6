# Frames that were sent ahead are late after the nodes restart

- **Found by** a model, as tester `clients`. It is [3.7](3.7-early-samples-are-lost.md) by another route.
- **How it showed.** After an outage of 3 s, all of a camera's frames that were ahead of the resumed clock were marked late.
- **Cause.** The client asked a member what it holds only if nothing was queued for it, and an overdue sample had always just been queued.
- **Fix.** An overdue sample now causes that very question: see [the resends](new-overloaded-sender-is-not-answered.md).
- **Tests.** `Sending.EarlySamplesGoAgainUnderANewClockWhileAnotherIsOverdue`, `test_frames_that_were_sent_ahead_outlive_a_restart_of_all_nodes`.
- **Cost.** None of its own.
