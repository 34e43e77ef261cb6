# Forks with an edited model

## The problem

A fork took no new sensor, readout or region, and no lesion that its parent had not declared. Rebuilding 40,000 adapting cells from their weights lost their state: they fired at 22 Hz in place of 3.

## Options

Only the chosen one of each row was built.

| Question | Chosen | Others, and why not |
|---|---|---|
| where the state lives | in the model, stored and sent as a synapse list is. Replays, reserves, restoration and `gather` then work as they did | in a snapshot that cannot be recomputed, against all that counts on the first tick's state following from the model |
| | | one model with births and deaths, replayed from tick 0. That takes as long as the training did, and keeps removed things in every index |
| the ticks before the fork | the run begins at the start of a chunk, its modules are dormant until the fork's tick, and readers begin there | any tick as a first tick, which over a hundred files assume to be aligned. Translating the parent's record, which no replay could compute. Counting from 0, unlike every other fork |
| translating a state | once, in the command, from engine to engine. Nodes load a plain checkpoint | on each node, which would have to keep the parent's model and engine too |
| shifted indices | each module, projection and stimulus keeps the index that keys its draws | asking users for a `seed` on each projection before they train |
| another rule | one that learns keeps its declared wiring, and has its present weights in the carried state. Any other lists them, and the model remembers its declared wiring for the next edit | setting weights by an intervention, after which a static projection adds its events one by one |
| other populations in a module | refused | carrying cells by name. The module's bands would change, and so would the targets of its redrawn synapses |
| an undeclared lesion | the fork adds the declaration, which is an edit | adding a stream to an ordinary fork, whose inherited blocks and digests have none |

## Figures

10,000 adapting cells with 5 million `stdp` synapses got an actuator and a probe after 8 s. In single runs on a busy Ice Lake, 500 more ticks took 4.7 s and 107 MB, against an ordinary fork's 2.4 s and 45 MB. The spikes were the same.
The first paced fork counted its dormant ticks as overruns, as if a late run had been resumed.

## Wrong answers that a tester found

The first tests changed one thing once, and compared with the parent. These needed two edits in a row, or an edit of something that had state. `tests/python/test_edited_fork_answers.py` has each.

| What went wrong | Cause | Mend |
|---|---|---|
| a second edit lost all that was learnt since the first | the listed projection was hashed, and compared with the declared wiring's hash | a model that comes from an edit keeps its declared wirings |
| a large projection that gained or lost a rule drew other weights | only static projections draw coarse weights | it lists its weights |
| another rule lost a freeze, and changes under way | such a projection had no heir in the carried log | it has one, and the freeze acts again in the first tick |
| a held sample kept the old gain, and missed a new rule or reset | the state has only the product, and the log had only samples under way | the log repeats the last sample, to act in the first tick. That needs no engine code, but reads the parent's whole log |
| a shorter delay lost samples | they fell into dormant ticks | the last is held. Spikes are refused, since two of one source cannot fire in one tick |
| feedback ended an own cell's refractory periods | its arrays were matched by their number | they are matched by role, and another kind of refractoriness is refused |
| `lesions()` lacked a lasting lesion | an expired one was shortened to 0, which ends lesions | it is left out |
| `reset(keep="v")` kept refractory periods | the countdown is stored in `v` | such cells go to `v_reset` |
| after a change of rule, `reset(keep=None)` gave the weights of the fork's first tick | the model listed those in place of the declared ones | the command sets them in the heir's engine, as an intervention would, and only the state has them |

## What comes next

- The record before the fork stays with the parent, and `report` counts the blank ticks.
- All that is carried must fit in the setup's 1 GiB, and the command builds every module once, so a brain of hundreds of modules is out of reach.
- A carried module has a list, so it cannot move as a guest, and keeps a copy of its first state in memory. A new module is never split.
- A projection with other delays could keep its weights, if its pairs were drawn alike.
- The simulation runs an edited model from its first tick through storms. The fork's own start, with its carried input log, is tested only on real processes.
