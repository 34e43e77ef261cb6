# Spikes under way when a fork changes a rule

## The problem

A rule takes a spike into its own state once that has had the projection's least delay, and a new rule starts empty. With several delays that lost up to their spread, and such an edit was refused.
One delay seemed safe, but had been tried only on `IF_curr_delta`. Most cells add their input a step after it arrives, so they lost one step of it without a word: `v` was off by up to a third.

## Options

| option | why, or why not |
|---|---|
| Refuse it for those cells too | Nearly every edit of a rule would be refused |
| Let the new rule begin a step earlier | The kept weights have learnt from those spikes already, and would do so twice |
| Let the parent's rule send them | Static and plastic parents need two paths, and the parent's engine would have to step on |
| **A copy of the new rule begins a step earlier, adds what it sends to the cells, and is forgotten** | Chosen. Weights and traces are as before |

A module's history of its own spikes can be one step too short, so that step comes from the parent's rule.
A second change of the rule at the same tick would deliver those spikes again, and is refused.

## Several delays

They stay refused, also if only parameters change. The spikes are due in later steps, so they would have to stay in the new rule's rings. Rows that they have passed would then pair them a second time.
Taking the former rule's state over would apply the new amplitudes to pairs from before the fork, since synapses are brought up to date lazily. Neither was built.
