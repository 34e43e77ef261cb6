# Readers that give the whole record, and a verify that reads disks

## The problem

Three scripts showed it. With one node dead since tick 1,152 of 6,000 and the other two paused for 3 s, `export` ended at tick 1,151 with status 0.
With two stretches of a module log overwritten, `verify` passed, and the loss of one more disk then destroyed saved ticks. With the disk full, a run
ended in "rover.log ends with:" and nothing after it.

The first came from a time-out that stood in for knowledge: after 2 s a client believed whoever had answered. The second came from checking through `Read`,
which a node serves from memory.

## Who can tell where a run ends

| option | why not, or why |
|---|---|
| Wait longer | only moves the window |
| Believe any node that says "over" | a node that was down during a resume says so too |
| Believe the leader | a paused leader wakes up as one |
| Write the end into the run's folder | the command may die first, and folders are copied to other machines |
| **Two members of the newest known membership** | any two have every committed entry between them |

Two members alone would lose old runs, whose members get retired or wiped. So a run that is over is also believed from two nodes once all but one of the
cluster have answered, and from fewer if it ends where the folder's last command meant it to. The price: the one survivor of three no longer serves a whole
run unasked, only ticks up to a `--to` that it knows to be saved.

A member whose log is cut short by damage looks like a stale one, and two such would make a quorum. Each node therefore tells the most entries that it ever
knew of, from its outcome, and no reader settles for fewer.

## Verify

| option | why not, or why |
|---|---|
| A flag on `Read` that bypasses memory | needs a cache of the parsed logs for each check, and sends every copy over the network |
| The archive's inventories | they count copies and do not compare them, and leave a live run alone |
| **Each node hashes its own files** | 8 bytes a block on the wire, no state on the node, and one code path for local folders |

The logs are read before the chunks, since a live node removes a segment only after writing its chunk. The node sees its own answer, and writes again from memory
whatever is missing from it.

`status` shows what it cannot count as ranges with `copies: null`. A null in place of the list was rejected, since `if not status["short_of_copies"]` would
read it as the go-ahead.

## Wrong guesses

- A flipped bit in a record's length was thought to pass for a torn write. The length has its own check, and the tests flip every bit. What did pass was any
  damage in the last record of the input log, which a member rightly takes for a crash. `verify` now reports it.
- A full disk seemed to need only a better message from the leader. When all disks fill together there is no leader, so each node now tells its own trouble.
- A node that restarted and heard no leader overwrote its good outcome with an empty one when the next run began. That was found by reading, not by a test.
