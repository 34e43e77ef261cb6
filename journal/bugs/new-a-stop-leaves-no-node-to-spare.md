# After a founding on two members, the run needs both of them

**Found by** a model, as tester `founding`, and by CI. Both are regressions from [the fix for lone seeds](new-lone-seeds-win.md).

| how it showed | cause | fix | test in `test_log_returns.py` |
|---|---|---|---|
| `stop` without n1. Later n1 was back and n0 away: readers and `resume` refused | Any lone seed was doubted beside a silent node, and the repair's copy turned n1's own log into a mere copy | Only a first seed is doubted so. A node keeps its standing when it gets the log of a generation that it missed, unless that is a first seed. `spec/founding.pml` has both | `test_the_member_that_missed_a_stop_can_stand_in_for_another` |
| `resume` refused beside a full disk | The disk failed after the first seed was stored, and the command's next attempt doubted that seed | A command trusts the seed that it has just stored | `test_a_founding_goes_on_without_a_disk_that_fails_after_the_first_seed` |

**Cost.** None known. The model leaves the second out.
