# What readers get of the input log's last entries

**Problem.** Ten of 10,000 histories of `myelin_sim --commands` ended up to three entries short of what a client had been given, with status 0.
A reader of a halted run could also lack the last save. The traces showed three causes, and not one.

| seeds at 46b8fdf | what happened |
|---|---|
| 7001442, 7002108, 7002477, 7007075, 7007853, 7007896, 7009865 | A client got entries from after the run's end, which the next two members to answer could not show to be committed |
| 7004179, 7006951 | Two members committed notes after the end, and both stored the mark. Then one was set back and the other was away |
| 7009256 | A reader got the entry of a founding that had died. The next founding died too, and its first seed had the old commit mark |

| option | verdict |
|---|---|
| Give an entry once its commit mark is synced on two members | It would cost a round of syncs, and the second row has both marks already |
| Give it once all three have it, or a mark that says so | A reader cannot tell whether the loss has happened yet. So whatever it gives in one state it must give with any disk set back, then with another, and in the end with no evidence at all. No number of marks ends that |
| `verify` fails while a member is away | It would quiet eight seeds, and leave the readers wrong |
| A reader writes before it answers, as with a replicated register | Chosen where all three members answer |
| The record stops at the run's end | Chosen for ended runs, which must be read from any two members |

## What was built

- **Upkeep.** The ledger counts the entries since the run's end, until a `Start`, `Seal` or `Save`. Those come only after all three have synced the reopening, so the notes then join the record.
  `report` still reads the upkeep for the last save's `Publish`, and `view` shows it as news. `verify` and `gather` take every entry.
- **Entries on one of three undamaged logs.** A cluster's reader waits for the leader that those three are about to elect. A local run's reader copies the log to a second member's `kept.log`, marked as committed.
  That is what the next leader would have done, so a `resume` at the same moment agrees with it.
- **A founding's first seed** keeps as committed what readers could get of the founding before it.

The path of samples, seals and saves is untouched. `spec/reopening.pml` holds with the stricter claim, and finds the loss with `UPKEEP_IS_GIVEN`.

## What stays

Where no second copy can be made, as in a read-only folder, a reader still leaves such an entry out. That is wrong only if a disk has also lost just its last records.

## Wrong guess

The failures were put down to the guess about an entry on one disk. In five of the ten, two disks had it.
