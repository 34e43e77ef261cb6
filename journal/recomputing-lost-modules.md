# Recomputing a module whose holders are lost

**Problem.** With both holders gone, a run waited for five minutes or failed, though the input log and its neighbours' records determine the module.
With listed synapses it also said that `resume` would help, which was false.

| option | verdict |
|---|---|
| Replay the whole run as a scratch run, and take the module from it | It needs the run's nodes, and for `lab` computes 40 modules to get 4 |
| A substitute node recomputes, reading records as feeds | It needs no command, and has the memory. But only the run's folder still has the synapse lists, nodes have no reader of whole streams, and unrecorded senders would need copies that trail by an hour |
| The command recomputes, and gives one node the files | Chosen. `export synapses` already computed modules from the record, and forks already wrote to nodes' disks |

None of the others was built, so there are no figures for them.

## How the result enters a live run

Stopping the run and founding it anew would have needed no new message, but every client would have seen the run end. The tail is stored as a kept tail, as the repair of stored runs does, and the
node joins the run again, as after a restart. The leader adds it as a third holder. From there it is the ordinary loss of two holders beside a sound one.

The leader used to fail a run 3 s after all holders had shown that they lack a state. It still does unless a command says that it is recomputing, so a run without one gives its error as before.

A founding used to set no later ticks aside if some module had no state, since such a run could not go on. Now it can, so only a module with damaged files on answering holders still has that effect.

## What went wrong

The first test put the two holders in one zone, so that only one was a member. Killing them lost nothing: the run had given a node of another zone a third copy.

## Left

- It always begins at the first tick, since the snapshots were on the same two disks. A reserve's tail could let the run go on at once, with the record to follow.
- A chunk that is damaged everywhere is not recomputed: the node that misses it fails the run at once.
- The simulation does not run the command's threads, so only tests on real processes cover this.
