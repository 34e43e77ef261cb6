# Second copies computed again while the run was late

**Seen.** On an overloaded machine, `--copies auto` let storing copies return although the run had not caught up.

**Cause.** The rule asked only whether the node had room. A return also takes the twin's wire, and all free threads until the copy is level.

**Fix.** The same eight periods must also have been on time. `AutomaticCopiesTest.NoCopyComputesAgainWhileTheRunIsLate` has the case.
