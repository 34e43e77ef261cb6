# A zone as a unit of failure

## The problem

Zones were a preference in the first placement and in the choice of a substitute. A model, as a tester, restarted members of the input log on nine nodes in three zones.
After three restarts one zone had all three seats while `verify` passed, and that zone's loss took saved ticks. Reading found six places that compared zones, with three
meanings for a node that has none, and as many that compared only machines: saving, reserves, the choice of a new member, a founding's members, the repair of stored runs, and both checks.

## What was chosen

`FailureDomains` is the one definition. It is a relation between two nodes and not a partition, since a cluster file may put two nodes of one machine in two zones.

| question | options | choice |
|---|---|---|
| Two holders are in one zone, and no other can compute the module (pins, memory, threads) | refuse the run; save in one zone and warn; add a third holder that only stores | The third holder. It also makes the rule for saving live: whenever saving asks for a second zone, the repair has one to offer. Both ask `FailureDetector::storing_apart_from` |
| When does saving ask for a zone that has come back? | once it has been steady for 2 s; at once | At once. It costs the time to copy a tail, and leaves no window that only `status` could explain |
| A zone of three is down. Does its seat move? | leave it empty; give it to a zone that has one | It moves. Otherwise one more restart would halt the run. `status` names the zone with two |
| Two members share a zone, and commit alone | make every commit wait for the third; make only saving wait | Only saving. A commit that waits for one disk gives up the rule that a slow member costs no sample. `LogSpread` holds the mark until the third member has the samples behind it and the last mark, so what can be lost is recomputable |
| Should `verify` fail for every live run in two zones? | fail; say it and pass | It passes and says it. Its status is the go-ahead for replacing the next disk, and would never come |
| A founding chooses members | by zone first; old members first | Old members still come first, so that they cannot go on with the old log. The new leader then moves a seat |

A copy may go home into its twin's zone if the twin's home is steady too. Forbidding that looked safer, but two copies that had traded zones would each have waited for the other for good.

The nodes of a lost zone time out up to a report's gap apart. With zones ranked first, the first to time out would have handed its work to a dead neighbour, so nodes that are missed come last.
The guard against false alarms allowed two overdue nodes, which left a zone of three without stand-ins. It now counts one zone as one failure.

## What the first version missed

- A module whose homes share a zone counted as settled, so saving waited for a second zone that no repair brought. A unit test showed it.
- A resume went on with the stored zones. Edited ones now take a founding, as added machines do.
- A fork left out the nodes that were down when it was made, so their zone never got its seat. They are now its spares.
- In the simulation, a member of an ended run was sometimes never replaced after its zone was wiped. The guess was the choice of a successor. The leader was in fact
  waiting for a reopening that had ended at once, which has nothing to do with zones.

On real nodes in two zones, the zone with two members was wiped during a run, once for good and once to return empty. Both times the resumed record began with all that a follower had been given.

## Two addresses of one machine

The first idea was to compare the kernel's boot ids. That makes one machine of all network namespaces, which tests and trials use as machines, and virtual machines restored from one
snapshot may share the id. Counting the two nodes as one machine would have had to reach every client and the repair of stored runs, which go by their cluster files alone.
So the node checks its own interfaces, and refuses to start. Addresses on the loopback device are left out, since trials put theirs there.
