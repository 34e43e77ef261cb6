# Editing the cluster, and ending a run that has no leader

## The problem

Three scripts against 0.1.0 showed it. After a machine was added to the cluster file, `digest` of an earlier run failed, since a node's number was
its place in the file and nodes refused a setup with another list. After all nodes had restarted, the cluster took a second run over the
halted one, whose command then waited for ever. And `stop` needed a leader, so it could end neither a crashed local run nor one that had lost
two members' disks, though `gather` told the user to stop them first.

## Names

Greetings carry names, and each process numbers its peers by its own file. A run keeps the numbers of its setup, which its log and placement
store, and `RunHost` maps them: one array look-up for each message. A packet has room only for a number, so the greeting says which one the
receiver expects.

## Going on with other machines

None of these was timed. They were compared by what they can recover from.

| option | why not, or why |
|---|---|
| An added machine takes a retired one's number | No list ever grows, but the run's history would blame the wrong machine, and copies on added machines beyond the free numbers could not be used |
| A log entry that adds nodes, then ordinary changes of members | Needs a leader, and after all members have been retired there is none |
| Let one survivor and two empty members elect a leader | A few lines, but does nothing when the members are gone, or for a local run with no process |
| **Found the log anew from what the disks hold** | One path for added machines, retired members, lost disks and crashed local runs. Chosen |

Its dangers, and what answers each:

- A silent member may have more. No generation is founded then. `stop` stores an outcome on the nodes that answer and leaves the log alone,
  so the silent members' later ticks count when they return.
- The command may die after seeding one member. Generations have random low bits, so two attempts never share one. Between generations the
  log that has saved most wins, since the old one may have gone on. No node drops an old log until the new members have theirs.
- `resume` never accepts the loss of two disks by itself, since the survivor may lack confirmed samples. `stop` does, and says what it lost.

## A halted run

A restarted node now asks its disk whether its run is over. Refusing only under a leader would have been simpler, but two restarted members
of three have none, and would have given the cluster away. The strict rule has its own trap: a node that was down when the run ended would
keep every later run out. So nodes that have moved on answer its messages with `Ended`.

## Wrong guesses

- Only commands were refused at first. In 2 of 48 simulated seeds the halted run's workers founded the new run, and its invitations drew the members in.
- `stop` first founded no generation unless three machines answered, and took one log's commit mark as the end. The third member then came back
  with one more `Save` that the others had voted for, and its ticks could not be read. Two members that answer now suffice, and their whole log counts.
- A port of 0 was first the mark of a retired node. Local runs' setups have it too.
- Now and then a read failed after a node was retired, with the chunk intact on disk. Founding anew was the first suspect. In
  fact a node that had restarted and heard no leader overwrote its good outcome with its empty progress when it went on to the next run.
