# One inventory of a disk, and what `verify` promises

## The problem

Six scripts showed it. `verify` passed with both copies on one machine, and on a run that readers could not read. It failed for good on a damaged snapshot,
and on two module logs that between them had every block. Four parts each had a view of a disk: the inspection for `verify`, the archive's scan,
a participant's memory, and the readers' cache. And a machine's number was stored with the run, while its host came from the cluster file.

## One view

| option | why not, or why |
|---|---|
| Nodes leave a run when it is over, so that only the archive serves it | One owner, but `resume`, `stop` and the news of the end all go through a leader that would be gone |
| A node reopens the run after every repair | Its memory may be the last good copy of a log that has rotted under it |
| **The inspection carries the archive's inventory. Memory falls back on the disk, and is reloaded before a resume, or at once if no leader has been heard** | Chosen |

None was timed: they differ in what they lose. The live copiers still move their own bytes, since they are paced by the run, but what they are told to mend comes from the inventory.
A local run had no repair at all but its nodes', who do not stay long enough. It now gets the archive's assessment, carried out on its folders.

## Nodes that are moved together

| option | why not, or why |
|---|---|
| Each node numbers the machines by its own file | Files differ during a rolling restart, and the leader would need a new repair for two sound holders, and for two sound members |
| Refuse to start the node | Its disk may have the last copy of an earlier run |
| **The moved node stands aside from runs that count it apart** | The run treats that as the failure that it already survives. `resume` founds the log anew with the present machines |

Commands count by the present file, but send nodes the roster as it is stored. Otherwise a node with an empty disk would not know that it had moved.

## Damaged logs

A tail was copied whole or not at all. Now, when no disk has one, each gets the records that only others can read, until their sets have one digest. These count like records
beyond damage, so they cannot displace a good tail.

## What the simulation found

With the invariant added, and the six scripts passing, 8 of the first 301 seeds of `--many-runs` failed, and 4 of 401 after the first fixes.

- A node that had the run open and no leader told of its empty memory after the repair had given it the outcome. Readers waited for a second witness for ever.
- The leader of a finished run failed it because its holders' memory lacked a state that the disks had.
- A power cut at a run's end, with `current` lost too, left the last entry without a commit mark on any disk, and no leader to give it one. A disk now takes the mark from
  the outcome, if replaying its own entries gives exactly that outcome.
- A damaged block just before a checkpoint left a tail that reached the saved mark but began too late to send the spikes under way there. Every count took it for a good
  copy, and a resume then waited for ever. The rule had been known only to the live copy. It is now `latest_base`, which the inventory, snapshots and copies share.

## What `verify` does not promise

It was first meant to fail whenever one more silent machine would stop a reader. But a finished run on the last two machines is as safe as it can be, and the fault tests
rightly expect it to pass. So the promise allows for taking a lost machine out of the file. A run that is not over does need all three members: with two, the next loss leaves only `stop`.
