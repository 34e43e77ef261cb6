# An entry that a reader had got changed after a killed founding

- **Found by** `myelin_sim --commands --seed 736670381`, at 0.2.0. The judge was right.
- **Cause,** by reading that seed's log. A founding sent its whole, committed log to all new members at once. Killed then, it could leave that log on the first member alone, which served it. That member was given up, and the next founding added other entries.
- **Fix.** The first member, which has the entries already, is the last to call them committed.
- **Test.** `RefounderTest.CommitsOnTheFirstMemberLast`.
