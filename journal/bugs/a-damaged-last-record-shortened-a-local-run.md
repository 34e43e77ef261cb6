# A damaged last record shortened a local run

**Symptom.** One member lagged, and the power failed before either other had stored the last commit mark. With one bit wrong in one log's last record, `export` gave 300 of 310 saved ticks with status 0.

**Cause.** That log passed for undamaged, so the entry seemed to be on one of three logs, and so uncommitted.

**Fix.** Readers take the newest log whole if a member's file ends in a record that no interrupted write explains.
A file that has just lost its end still looks like one that never had it. [The limits](../../docs/operations/promises.md#the-limits) say so.
