# A fork lacks the slower program's samples

- **Found by** a model, as tester `u-core`.
- **How it showed.** A fork at the saved mark of a live lock-step run with two programs had other spikes than its parent, and exited 0. It came with the fix of 14.4.
- **Cause.** That fix saves ticks that one program has yet to supply, and cut the wait for their samples to 1 s so that a replay would not hang. The fork then went on without them.
- **Fix.** A fork waits, and is refused after 60 s, as in a paced run. A replay asks only for the ticks that both programs have supplied.
- **Test.** `fork_lacks_the_slower_programs_samples`.
- **Cost.** A script that drives both programs must step the second before it forks.
