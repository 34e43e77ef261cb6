# A substitute was called too slow while it fetched pages

**Seen.** On wires of 350 Mbit/s, a sound node lost its modules 2.3 s after it had become the substitute for a large module that learns.

**Cause.** A new holder had 2.25 s to get level in saving. Its tail shared the twin's wire with 520 MB of pages.

**Fix.** Each file that arrives renews that time. `SlowNodeTest.OneThatFetchesPagesMayTrailWhileTheyKeepComing` has the case.
