# Losing both holders at any age

## The problem

When both holders of a module died, the command recomputed it from the first tick while the run waited: 17 s for a run of 20 s, and ten hours at hour twelve. A random tenth of 260 mirrored nodes takes a pair
three times in four. Only paced runs of up to 100 modules had a third disk, and even that helped only if it happened to have reached the saved mark.

## Where the state survives

| option | verdict |
|---|---|
| Third disks at any size, with relays that sum up three reports | Not built. A third disk is a holder, so its node is nobody's mirror, and each `Save` names it as absent. The pairs that keep the leader's work level would need a second kind of sign, and a report for each block of each module is what made 400 modules late before |
| The command recomputes from the last snapshot on a third node | Not built. Snapshots are up to minutes apart in a long run, and it needs a command |
| **A quiet reserve:** the tail in a third node's memory | Chosen for large and unpaced runs. Modules that learn had such reserves already. The leader hears nothing of one until it calls it. It is no third *disk*: if the reserve restarts in the same seconds, the command recomputes as before |

A reserve nearly always trails the saved mark, and the leader used to move nothing without a holder that had reached it. Senders keep 512 ticks, so up to 256 behind is enough. In an unpaced run the source holder
stops vouching at 224 ticks ahead of the reserve. The leader could not do that, since it does not know where a quiet reserve is.

I did not give every run reserves from its start. A small brain on a few nodes gets them after 65,536 ticks. Before that its past takes a moment to recompute, after the command's wait of 10 s.

## Who refills the record

| option | verdict |
|---|---|
| Each new keeper recomputes its own module | Lost modules feed each other over delays of 2 ms, so each keeper would compute them all, or they would exchange frames like a second run |
| One node recomputes them all and writes the chunks, which the keepers then find | No new way of serving, but that disk gets the whole past of all of them, and removing it again would be a third way to delete confirmed data |
| **One node recomputes them all, and the keepers take each chunk from its memory** | Chosen. It needs one field in a read, and one in a bulletin. Only snapshots go to its disk, and they are what it restarts from |

Nothing is agreed in the input log. A wrong choice of refiller, or two at once, costs only time, since no chunk leaves before it has matched a saved digest.

## `--keep`

A dropped chunk needs no stub and no agreement: `kept_from(options, saved)` is a function of the saved mark, and everything that counts copies begins there. A live `verify` could be overtaken by the dropping, so each
inspection also says where the node was once it had read its disk.

Nodes do not recompute dropped ticks for readers. The senders' spikes are gone too, so it takes the whole brain, which no one node of a large run can hold, and a stored local run has no nodes. The reader's process does it,
with the refill's code. The C++ client has no engine, and gets an error.

## What went wrong

- A header with new fields was landed after a check of one file, and broke a structured binding elsewhere.
- My first tests lost the pair of an unpaced run within 0.3 s of its start, before the leader's first review has named any reserve. That gap is still there.
- An unpaced rover drives again from the first tick after a resume, and met the dropped actuator values. That pair of options is now refused.
- The repair at a local run's end wrote each whole chunk that a module log still had, so one that was just dropped could return. It now begins at `kept_from`.
- Readers and the refiller took it that a digest confirms one chunk at most. In a fork of a lock-step run it may confirm many, and the one that was sought was overwritten without end.
- A test that meant to slow the refill down set a speed which only the main simulation heeds. It now asserts that the reader waited for over 40 s.

## Measured

| | the pause of saving |
|---|---|
| `myelin_sim --mode lost-pair`, 31 seeds with random models, in simulated time | 0.8 to 2.9 s, of which 0.75 is the time-out |
| `benchmarks/lost_tenth.py --nodes 30`, one draw that was picked for taking a pair, on a busy machine | 1.1 s. `verify` passed 11 s after the loss, and the command recomputed nothing |
| two regions of 200,000 neurons, unpaced, on six nodes of three threads, on an idle AMD EPYC (family 25) | 2.0 and 1.8 s at tick 2,000, and 2.0 s at tick 60,000 |

Both ages lie about 2,000 ticks past a checkpoint, and the worst is 4,096. Three draws of `lost_tenth.py` with 400 nodes, on that machine, kept 25 of its 32 cores busy and had printed nothing when I cut each off after 50 s.
So that goal is not shown, and the script probably needs the slowed clock. A `lab` with `--keep` on small disks has not been run.

## Next

Quiet reserves have since got [a disk](a-tenth-at-once.md), and forks [share their chunks](forks-that-share.md).

1. Measure those two. A fork should also take its parent's `--keep` by default.
2. Forks that share their parent's chunks were not begun. A chunk's salt has the run's id, the fork reads and rewrites the whole input log twice, and its homes need not be the nodes that have the chunks.
3. A paced run's reserve that is over 256 ticks behind, as after a burst, cannot go on. The refiller could give it the rest from the senders' record, and so also replace the command when all three are lost.
4. The pause is mostly the recomputing of up to 4,096 ticks from the reserve's checkpoint. More checkpoints would shorten it, for a third more traffic each.
5. One node computes all lost modules, and reads the input log from its first entry. Groups without links between them could go to different nodes, and the snapshots of a third disk would let several stretches be computed at once.
6. The refiller does not fetch synapse lists, or snapshots that are in an archive. With `--keep`, a lost pair's window needs the whole brain from the last snapshot that survives.
