# A command counted its own pause as the members' silence

- **Found by** tests that pause a run's command just after its start.
- **Cause.** Its wait for two members went by the clock, so it gave up on waking, before it had called them again.
- **Fix.** A gap between two of its looks counts for one second at most.
