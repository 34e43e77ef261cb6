# Resets between episodes

## The problem

After a script had set all that it could, a trial with a reward and no spike still raised weights by 31%, and an actuator read 84 Hz. Eligibilities, synaptic currents and filters had no way back.

## Options

Only the chosen one of each row was built, but for the sensors' row.

| Question | Chosen | Others, and why not |
|---|---|---|
| all modules or none | one more stream of the input log, which every part takes | an intervention for each module, of which some may be late. Riding on one module's stream would send its 16 MB interventions to every node |
| who has that stream | models that declare `resets` | all whose modules take interventions. Every tick of those would wait for one more seal, and stored runs' blocks have no room for it |
| the rules' state | settle the weights with the amending pass, and move the synapses into a new projection whose first tick is now | clearing each rule's traces and rings in place, which is seven more functions that must follow every change of layout |
| the clock | goes on | beginning again, as in Brian2's `restore`. `spike_ticks` that a script sets, lesions and probes would then each need to say which clock they mean |
| a seed | keys the noise, and its counter begins again, so the episode has a new trial's bits | only the key, as in a fork. Two episodes with one seed would then differ |
| sensors | masked until the reset's tick has come through their delay, and then hold their last sample | cleared. See below |

## A wrong guess

The first version cleared what sensors held. A run then had a trial's bits, but its replay did not. The input log stores a sample that repeats the last without values, and a module gets that as no sample.
A replay finds more repeats than the run had. So nothing may make a held value differ from the last accepted sample, and a module that takes resets keeps that sample in its state.

A second one: an own rule's variable that never changes may have `w` as its initial value. Working it out again at a reset made a state that no checkpoint had. Such variables now keep their values.

## Figures

In a trial on one thread of a busy Ice Lake, a tick with a reset took 15 ms for a million `stdp` synapses, 43 ms under `dopamine`, and 0.02 ms for a hundred. These are means of one run each.

## What comes next

- A reset that keeps the weights settles them on one thread. `Learning::settle` could hand out its pieces as a tick does.
- A model that declares `resets` keeps a copy of its learning synapses, also if every reset keeps the weights.
- `keep` cannot name a variable of an own rule.
