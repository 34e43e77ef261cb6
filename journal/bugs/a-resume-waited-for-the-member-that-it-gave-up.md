# A resume waited for the member that it gave up

- **Symptom.** `resume --without n2` of a live run said "n2 silent" for minutes. A regression test showed it once, on a loaded machine.
- **Cause.** The leader counts a member for a second after its last word, so it logged the reopening, and then waited for all three to sync it. The command founded the log anew only if the reopening had not been logged.
- **Fix.** It also does so afterwards. The test hangs that member's log, which makes the moment last five seconds.
