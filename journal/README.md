# The journal

Why Myelin is as it is. Each entry has a problem, the options with their numbers, and the wrong guesses. Entries tell what was true when they were written, and in the words of that time.
The [manual](../docs/README.md) has the present.

[bugs/](bugs) has a note on each bug that was traced, with its cause and its test. [tried/](tried/README.md) has the code of designs that lost.

## Start here

| Entry | What was decided |
|---|---|
| [what-saved-means](what-saved-means.md) | A tick is saved when two holders have synced a checkpoint and all that it took in since. |
| [01-null-messages-and-lookahead](01-null-messages-and-lookahead.md) | A frame has a link's spikes for a range of ticks, and promises that there are no others. Each link has its own reach. |
| [two-copies-or-replay](two-copies-or-replay.md) | Both holders compute by default, since a checkpoint and a replay take seconds. |
| [input-log-agreement](input-log-agreement.md) | Multi-Paxos with one ballot for the whole log, and a restarted member votes only once it is admitted. |
| [slices](slices.md) | A tick is cut into slices that never join, and both copies of every link are heard. |
| [where-time-goes](where-time-goes.md) | The main job's time beside its limit, after each large change, and what stands in the way. |

## Static synapses and cells

| Entry | What was decided |
|---|---|
| [engine-cache-blocking](engine-cache-blocking.md) | Synapses are dealt out by band at the start and redrawn at each spike, so that sums stay in cache. |
| [engine-redrawn-or-stored](engine-redrawn-or-stored.md) | Both stay: rules are redrawn where they can be, and the others stored or queued. |
| [engine-redrawn-probability](engine-redrawn-probability.md) | `probability` is redrawn from a permutation modulo a prime. |
| [engine-weights](engine-weights.md) | Sums are integers of 32 bits, with a noted carry. |
| [engine-short-sums](engine-short-sums.md) | Large projections with normal weights have 9 bits, and are summed in 16. |
| [engine-inner-loops](engine-inner-loops.md) | The adding loops are tuned for a core whose sibling is busy. |
| [engine-memory-latency](engine-memory-latency.md) | What a step will read is loaded in bursts, from huge pages. |
| [engine-long-chains](engine-long-chains.md) | Lognormal weights and the EIF cell's exponential get short loops of their own. |
| [engine-few-cells](engine-few-cells.md) | Input onto a few cells has one subrow for each spike, in sums that slide. |
| [a-tick-inside-a-node](a-tick-inside-a-node.md) | Subrows are drawn, decoded and added in one loop, since the other hyperthread sets the floor. |
| [kernels-on-zen-4](kernels-on-zen-4.md) | Static synapses are near their floor. A volley sums only its silent sources. |
| [kernels-against-0.3.0](kernels-against-0.3.0.md) | Where the kernels stopped: each goal's figure, the cycles for an event, and the designs that were tried. |
| [engine-conductance-cells](engine-conductance-cells.md) | A calm neuron takes one step, and any other a fixed number of substeps. |
| [alpha-cells-and-sheets](alpha-cells-and-sheets.md) | Alpha synapses add two arrays only where they are used. Also conductance probes, and the `gaussian` rule. |
| [own-cells](own-cells.md) | Equations become a graph that is interpreted, so a model runs no code. |
| [numerics-4](numerics-4.md) | Own cells with feedback are computed in double precision. |
| [decays-and-shared-teachers](decays-and-shared-teachers.md) | The stages of own cells' decays are worked out once, and a channel's many teachers are counted together. |
| [convolution](convolution.md) | Only the kernel is stored. |
| [scattered-groups](scattered-groups.md) | Projections between scattered cells are drawn as if those adjoined. |
| [synapse-lists](synapse-lists.md) | Only a module's holders keep its lists, in pieces. |

## Threads, and steps within a tick

| Entry | What was decided |
|---|---|
| [engine-threads](engine-threads.md) | Threads spin briefly between the stages of a module, since waking them was the loss. |
| [engine-sharing-a-step](engine-sharing-a-step.md) | Any thread may make any part of an integer sum. |
| [engine-wide-windows](engine-wide-windows.md) | Each slice under a wide window produces all its synapses, and keeps its own. |
| [hedged-slices](hedged-slices.md) | An idle thread races a slice that has lost its core. |
| [preempted-tasks](preempted-tasks.md) | A pinned thread yields between tasks, within a budget. |
| [building-aside](building-aside.md) | A substitute's modules are built on a second pool of threads, at a low priority. |
| [steps-within-the-tick](steps-within-the-tick.md) | Each module has its own step, inside the engine. Ticks stay at 1 ms. |
| [steps-outside-the-engine](steps-outside-the-engine.md) | How readers, PyNN and the trial give and take those steps. |
| [rounds-and-buckets](rounds-and-buckets.md) | Threads meet only as often as the least delay needs, and each slice has its own delivery. |
| [tiles-of-spikes](tiles-of-spikes.md) | The short subrows of 16 spikes wait side by side in a tile. |
| [crews-that-balance](crews-that-balance.md) | A roster shares bands out by measured times, and threads sum ahead while they meet. |
| [cheaper-bands](cheaper-bands.md) | Tiles stay open, and cells under a strong drive keep no remainder. It lists the models that became slower. |

## Learning

| Entry | What was decided |
|---|---|
| [learning-kernels](learning-kernels.md) | Weights lie row by row, and catch up on their target's spikes when the row is visited. |
| [every-rule-in-vectors](every-rule-in-vectors.md) | Every rule takes a vector of synapses at a time. |
| [learning-in-real-time](learning-in-real-time.md) | The kernels go in short loops, and fetch the next block meanwhile. |
| [streamed-learning](streamed-learning.md) | Multiplicative synapses go through one streamed loop. The goal of 0.7 of the time was missed. |
| [threads-that-keep-their-pieces](threads-that-keep-their-pieces.md) | A learning module's slices stay with the threads that own their pieces. |
| [learning-in-steps](learning-in-steps.md) | Rules treat the target's step as their tick. |
| [own-learning-rules](own-learning-rules.md) | Own rules use the interpreter of own cells, and exact solutions between spikes. |
| [paged-checkpoints](paged-checkpoints.md) | Each page of weights is written at another tick, and mended by the logged spikes. |
| [reading-learnt-weights](reading-learnt-weights.md) | Weights are recomputed in the reader's process. |
| [changing-projections](changing-projections.md) | How an intervention freezes, scales or sets a projection. |
| [learning-rover](learning-rover.md) | The demo learns with one inhibitory projection and unequal rewards. |

## Messages and the tick path

| Entry | What was decided |
|---|---|
| [transport](transport.md) | TLS between buffers, with one connection for both directions. |
| [datagrams](datagrams.md) | Frames go by UDP, with keys from the TLS connection. |
| [tick-path](tick-path.md) | Compute threads run a state machine of their own, apart from the node's. |
| [messages-and-hedging](messages-and-hedging.md) | An early policy asked the second copy only in doubt. It did not last. |
| [slowest-ticks](slowest-ticks.md) | A trace put late ticks down to checkpoints, uneven machines and a cascade after a failure. |
| [catching-up](catching-up.md) | Lost time comes back sooner by spending messages. |
| [timetables](timetables.md) | Links of reach 3 go by a timetable. Taking three ticks at a time was deleted later. |
| [price-of-a-packet](price-of-a-packet.md) | On ordinary machines bytes are free, and each packet lengthens every round trip. |
| [taking-turns](taking-turns.md) | A module's two copies take turns at sending. |
| [dense-connectomes](dense-connectomes.md) | Long links go through relays, and a node hears only its own side. |
| [relay-tree](relay-tree.md) | Reports and bulletins go through a tree of relays. |
| [pairs-in-the-tree](pairs-in-the-tree.md) | A relay compares two mirrors' reports, and sends one. |

## The input log and sensors

| Entry | What was decided |
|---|---|
| [sample-deadlines](sample-deadlines.md) | A sample is on time if any member had it. |
| [the-sensors-path](the-sensors-path.md) | Samples and actuator values also go by UDP, and count from the kernel's stamp. |
| [leaders-that-stall](leaders-that-stall.md) | Members wait for a stalled leader, and need it less. |
| [samples-that-left-in-time](samples-that-left-in-time.md) | A follower asks for the lead if the leader refuses samples that it had in time. |
| [samples-of-a-late-run](samples-of-a-late-run.md) | Seals follow the clock however late the run is, and the backlog stays on disk. |
| [hearings-beside-a-dead-member](hearings-beside-a-dead-member.md) | A member that sat a hearing out is awaited only for the new outage. |
| [markers-for-very-late-input](markers-for-very-late-input.md) | Members search the whole log, so that very late input gets its marker. |
| [cameras](cameras.md) | A large sample stays as it was packed, and members only name it to each other. |
| [inputs-for-experiments](inputs-for-experiments.md) | Lock-step saves within a block by stubs. Interventions are one more sensor. |
| [who-supplies-a-tick](who-supplies-a-tick.md) | The first call that names a sensor's tick supplies it. |
| [the-floor-of-a-step](the-floor-of-a-step.md) | A confirmed step cannot beat the log's sync, so confirming is optional. |
| [leases-for-returned-steps](leases-for-returned-steps.md) | A step takes a lease, so that a stop saves it. |

## Plans and placement

| Entry | What was decided |
|---|---|
| [placement](placement.md) | A search over mirrored sides lowers messages and keeps loops inside a node. |
| [measured-costs](measured-costs.md) | Costs come from a trial: rates from a miniature, and times from each module at full size. |
| [abridged-trials](abridged-trials.md) | A large brain's trial times a few thinned modules. |
| [agreeing-with-runs](agreeing-with-runs.md) | `check` judges loops on the better side, and a miniature spreads its volleys. |
| [choosing-machines](choosing-machines.md) | Nodes time each other under load before a run, and bad ones stay spares. |
| [planning-for-bad-weather](planning-for-bad-weather.md) | The plan prices each short loop that it cuts. |
| [staggered-cuts](staggered-cuts.md) | Cutting the two copies' loops at different places is not built: it loses when a machine turns bad. |
| [modules-in-parts](modules-in-parts.md) | Nodes treat a part as a module, and readers join the parts. |
| [uneven-brains](uneven-brains.md) | Cuts are chosen for the whole model, by the pace of its placement. |
| [stages-of-a-large-module](stages-of-a-large-module.md) | Cuts avoid loops, and a large module's threads stay awake between stages. |
| [stalls-of-large-modules](stalls-of-large-modules.md) | The largest modules stalled mostly on fresh memory. |
| [uneven-brains-on-one-machine](uneven-brains-on-one-machine.md) | On one machine there is one departure, and a thread takes its own modules first. |

## Slow machines and late runs

| Entry | What was decided |
|---|---|
| [moving-modules](moving-modules.md) | One detector judges slow nodes, by lateness and service time. |
| [slow-machines](slow-machines.md) | Batches stay as they are, and a slow machine hands its modules over while it computes on. |
| [trailing-copies](trailing-copies.md) | A late copy takes its twin's blocks before any checkpoint. |
| [late-runs](late-runs.md) | A controller balances which copy leads, and calls helpers in a burst. |
| [helpers-on-real-processes](helpers-on-real-processes.md) | What kept those helpers from gaining outside the simulation, and what was mended. |
| [automatic-copies](automatic-copies.md) | Computing twice only where there is room. It was deleted after 0.3.0. |
| [guests](guests.md) | A move takes a copy's computing, and leaves its record. |
| [head-starts](head-starts.md) | A guest fetches only a fresh state. |
| [bad-weather](bad-weather.md) | Machines are left by their measured lost time, and only under real strain. |
| [seats-on-bad-machines](seats-on-bad-machines.md) | A seat of the input log leaves a bad machine within seconds. |
| [overloaded-runs](overloaded-runs.md) | A run that stays late reports less, and waits longer before it blames a node. |
| [memory-when-late](memory-when-late.md) | The log's chunks are bounded in bytes, and reports do not queue. |

## Failures and saved data

| Entry | What was decided |
|---|---|
| [stand-ins](stand-ins.md) | A third holder stores a silent one's blocks, so that the record flows. |
| [reserves](reserves.md) | That holder has the tail before the failure. |
| [reserves-with-pages](reserves-with-pages.md) | The reserve of a module that learns keeps its pages too. |
| [recomputing-lost-modules](recomputing-lost-modules.md) | The command recomputes a module whose holders are both lost. |
| [lost-pairs](lost-pairs.md) | The run goes on from a reserve, and one node refills the record. |
| [a-tenth-at-once](a-tenth-at-once.md) | Many silent nodes count as lost, unless others come back from stalls. |
| [zones](zones.md) | A zone is one unit of failure, for holders, seats and stored runs. |
| [all-three-members](all-three-members.md) | Going on takes all three members, or the operator's word. |
| [what-readers-get](what-readers-get.md) | The record stops at the run's end, and entries that one disk has are copied first. |
| [old-disks-and-old-files](old-disks-and-old-files.md) | How an old disk, backup or cluster file is told from a current one. |
| [whole-or-nothing](whole-or-nothing.md) | Readers give the whole record or fail, and `verify` reads the disks. |
| [one-inventory](one-inventory.md) | One inventory of a disk serves `verify` and every repair. |
| [one-count-of-copies](one-count-of-copies.md) | Drains and a run's end use the check of `verify`. |
| [stored-runs](stored-runs.md) | One node compares all inventories, and orders copies. |
| [bounded-memory](bounded-memory.md) | Blocks are spilled to the module log, and large files are streamed. |
| [room-on-the-disks](room-on-the-disks.md) | A forecast, substitutes that skip the past, and an archive. |

## Clusters

| Entry | What was decided |
|---|---|
| [supervision](supervision.md) | The supervisor remembers nothing, and asks until the run's state is the one that it wants. |
| [editing-the-cluster](editing-the-cluster.md) | Nodes go by name, and a run goes on with other machines by founding its log anew. |
| [claiming-a-cluster](claiming-a-cluster.md) | A command claims every node before it opens any. |
| [sharing-a-cluster](sharing-a-cluster.md) | Commands queue by tickets, with no registry. |
| [joining-and-draining](joining-and-draining.md) | Nodes store a newcomer before any uses it. |
| [linkage](linkage.md) | Other libraries are compiled in, so that the program is one file. |

## Forks, readers and clients

| Entry | What was decided |
|---|---|
| [forks](forks.md) | A fork's disks are written as those of a run that has saved its past. |
| [forks-that-lose-nothing](forks-that-lose-nothing.md) | No holder makes up a fork's first state. |
| [forks-that-share](forks-that-share.md) | A fork takes its parent's chunks by hard links, once it has checked them. |
| [edited-forks](edited-forks.md) | State carries over to an edited model by name. |
| [spikes-under-way-in-an-edit](spikes-under-way-in-an-edit.md) | A copy of the new rule delivers the last step's spikes. A projection with several delays must keep its rule. |
| [resets](resets.md) | A reset is one entry of the log, and acts in all modules or none. |
| [trials-in-process](trials-in-process.md) | Trials step the engines in the calling process, and save nothing. |
| [reduced-probes](reduced-probes.md) | A probe can sum its cells exactly, or follow weights. |
| [client](client.md) | One reader serves live nodes and disks. |
| [long-runs](long-runs.md) | Windows of the log are found through a small index, and snapshots are kept by default. |
| [one-reader-on-several-threads](one-reader-on-several-threads.md) | A reader decodes modules side by side. |
| [open-loops](open-loops.md) | `send` raises what it can know by itself, and warns of the rest. |
| [robots-and-ros](robots-and-ros.md) | An offer leaves as its tick ends, and the ROS node has one thread. |
| [overrun-causes](overrun-causes.md) | The leader traces each late tick back, and logs the cause. |
| [a-trace-that-stays](a-trace-that-stays.md) | Every run keeps a trace in its reports and log, and can compare two policies. |
| [view](view.md) | The view reads the newest blocks within a budget. Also launch templates, and `gather`. |
| [demo-brain](demo-brain.md) | The demo is a Braitenberg vehicle inside four ordinary modules. |

## Python, PyNN and models

| Entry | What was decided |
|---|---|
| [python-package](python-package.md) | A thin extension, with the waiting in Python. |
| [ending-with-the-script](ending-with-the-script.md) | A run ends with the process that started it. |
| [python-pynn](python-pynn.md) | Which of PyNN's connectors and values become rules, and which lists. |
| [pynn-shared-code](pynn-shared-code.md) | Where PyNN's shared code is patched or replaced. |
| [pynn-loop](pynn-loop.md) | A PyNN trial is one run in lock-step. |
| [long-stimuli-and-rounding](long-stimuli-and-rounding.md) | Long stimuli stay in the model, and times that are almost whole are rounded. |
| [what-was-asked-for](what-was-asked-for.md) | Changes and recordings cost in proportion to what was asked for. |
| [large-models](large-models.md) | Large arrays go in `.npy` files, and SONATA networks are imported. |
| [published-models](published-models.md) | Examples take every parameter from their source, and report what comes out. |
| [microcircuit-rates](microcircuit-rates.md) | L5E's high rate was chance, as fresh seeds on both sides showed. |

## Testing

| Entry | What was decided |
|---|---|
| [simulation](simulation.md) | The product's own code runs in a seeded simulation, against an oracle. |
| [simulating-commands](simulating-commands.md) | The real commands run there too, with their waits wrapped by the linker. |
| [ordinary-machines](ordinary-machines.md) | A simulated profile of ordinary machines, which was too kind and is gone. |
| [the-gate](the-gate.md) | `make test` holds only tests whose outcome the code alone decides. |
| [cases-that-miss-their-trigger](cases-that-miss-their-trigger.md) | A script plants its trigger where it can, and a miss is no verdict. |
| [thread-sanitizer](thread-sanitizer.md) | The fault tests run under ThreadSanitizer on a slower clock. |
| [build-time](build-time.md) | Each target is compiled as one unit. |
| [peers](peers.md) | NEST's figures at full size are kept in the repository. |
| [limits](limits.md) | The stated limits are run, and what stalled there is mended. |

## Checks by models that wrote none of the code

| Entry | What it has |
|---|---|
| [independent-check](independent-check.md) | Recorded histories against the promises, and what testers found. |
| [independent-check-of-0.3.0](independent-check-of-0.3.0.md) | Such a check of 0.3.0. |
| [independent-check-of-0.4.0](independent-check-of-0.4.0.md) | Such a check of 0.4.0. |
| [last-sweeps-of-0.4.0](last-sweeps-of-0.4.0.md) | Fresh seeds, runs of earlier releases, the wheel, and the scripts of known bugs. |
| [an-hours-soak](an-hours-soak.md) | 55 minutes of faults on a shared cluster. |
| [changed-tests](changed-tests.md) | Whether changed tests stayed as strict, up to 0.3.0. |
| [changed-tests-of-0.4.0](changed-tests-of-0.4.0.md) | The same for 0.4.0. |

## Measurements and lists

| Entry | What it has |
|---|---|
| [baseline](baseline.md) | The first working commit, against which speed is measured. |
| [one-machine-runs](one-machine-runs.md) | Every run behind the figures of 0.1.0 on one machine. |
| [earlier-sets-of-machines](earlier-sets-of-machines.md) | Late builds of 0.1.0 on separate machines. |
| [what-the-fixes-cost](what-the-fixes-cost.md) | The fixes of 0.2.0, timed. |
| [timed-against-0.2.0](timed-against-0.2.0.md) | Builds of 0.3.0 on one machine. |
| [on-separate-machines](on-separate-machines.md) | Builds of 0.3.0 on separate machines. |
| [sensor-path-under-noise](sensor-path-under-noise.md) | Refused samples and late ticks while nodes stall. |
| [four-hundred-nodes](four-hundred-nodes.md) | 400 nodes as processes, and what changed for runs of over 64. |
| [targets-of-0.3.0](targets-of-0.3.0.md) | Every target of 0.3.0, met or missed. |
| [what-the-fixes-of-0.4.0-cost](what-the-fixes-of-0.4.0-cost.md) | The fixes of 0.4.0, timed. |
| [two-hundred-machines](two-hundred-machines.md) | A dense brain did not keep pace there. Reports are now short and rare without a leader. |
| [figures-of-earlier-versions](figures-of-earlier-versions.md) | Figures that once stood in the manual. |
| [every-change](every-change.md) | Each change that the changelog sums up. |
