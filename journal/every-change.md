# Every change, one by one

The [changelog](../CHANGELOG.md) sums these up. They were written as the changes were made, so some mend what no release had, and later ones undo some.

## 0.4.0

### New

- A machine that [turns bad](../docs/operations/moving-modules.md) is left within seconds: the best spare computes its modules, by what each machine is measured to lose. Short loops stay on one machine, the input log's lead and seats leave bad machines too, and a node remembers its machine's past across restarts. This replaces the moves for load and distance.
- A plan for a cluster keeps nodes half empty, and a third of them as spares. `--full` gives the former plan.
- `myelin report` says [where a run's time goes](../docs/guide/report.md#where-the-time-goes), and why each spell of late ticks began. `myelin export RUN trace` draws those for Perfetto, and `run --arms` lets a benchmark compare two policies within one run.
- [`[[connectome]]`](../docs/guide/model.md#connectome) and `model.connectome` make projections from matrices. A model may have 4,194,304 projections, and a node expands only its own.
- The [plan](../docs/internals/planning.md) cuts fewer short loops between machines.
- A module's two copies [take turns](../docs/internals/tick-path.md#turns) at sending, which saves a quarter to a third of `lab`'s messages. Links' spikes take fewer bytes, and reserves fewer checkpoints.
- A dense connectome sends its long links [through relays](../docs/internals/routes.md), and hears the second copies only in doubt, which leaves about a third of the messages.
- Many silent sensors take as much of the input log as one.
- A region's tick is up to a seventh cheaper with AVX-512, and an idle thread [takes over](../docs/internals/tick-path.md#tasks) from one that has lost its core.
- [Learning is a little faster](../docs/guide/learning.md#speed): sparse projections by a fifth, and those with drawn `tsodyks` parameters 2.6 times. `check` no longer overrates drawn parameters a hundredfold.
- Steps in which most of a large projection's sources fire together [cost less](../docs/internals/synapses.md), with the same spikes. That takes a tenth off the benchmark's burst, and up to 64 bytes for each cell.
- A reader of many modules decodes them on several threads.
- At steps under 1 ms, threads [share a module out by measured times](../docs/internals/engine.md#several-steps-in-a-tick), and sum ahead while they meet. Large modules with long delays are about a fifth faster.
- `run --archive DIR` moves finished chunks to [shared storage](../docs/operations/disks.md#an-archive) while the run goes on. With `--archive-replicated` the nodes keep none, so a run can be far larger than their disks.
- `run --keep MINUTES` [keeps only recent spikes](../docs/operations/disks.md#keeping-only-recent-ticks), with all samples and the snapshots. Readers recompute older ticks, to the saved digests.
- `check`, `run` and `status` [say when the disks will be full](../docs/operations/disks.md). A full disk's substitute no longer copies the whole past, which filled the spares too.
- [Your own learning rules](../docs/guide/own-rules.md): a `[[synapse]]` table, or `model.synapse`, with equations, `on_pre`, `on_post` and a modulator.
- [`myelin.trials`](../docs/guide/trials.md) runs sweeps and episodes side by side in the calling process, with the bits of a run and nothing saved.
- [`run.reset`](../docs/guide/episodes.md) puts the whole brain back as it began between episodes, but for its weights.
- `myelin.trials(processes=)` shares out Python's own work too.
- Probes [sum or average](../docs/guide/measuring.md) any number of cells, or follow weights as they learn. Actuators can give a variable.
- [Scattered cells](../docs/guide/connectomes.md) are a group wherever a slice is, in projections too. In Python, populations take ids and labels.
- [`convolution`](../docs/guide/convolution.md) stores only its kernel, so eight maps behind a camera of 640 × 480 start in a second. A `shape` may have several maps.
- `fork --model` [changes a trained brain](../docs/guide/edited-forks.md), and any fork can be lesioned, frozen or reset, whatever its parent declared.
- A copy [moves without its record](../docs/internals/moves.md), and fetches only its state, at any age of the run. `run --random-moves` tries that. A pause of a few seconds no longer has a substitute copy a long past.
- Losing both holders of a module [costs seconds at any age](../docs/operations/recomputing.md#with-a-reserve): the run goes on from the reserve, and the nodes recompute the old record in the background. Unpaced runs and those of over 100 modules now have reserves too.
- A tenth of a large run's machines that fail at once are replaced after 750 ms, and not after 3 s. Its reserves keep their ticks on their disks too.
- A fork [shares its parent's chunks](../docs/guide/forks.md#what-it-shares) instead of copying them, and still outlives the parent.
- A module's [reserve](../docs/operations/moving-modules.md#reserves) is now a third disk, and a tick is saved once any two of the three have it. So readers do not wait for one slow machine.

### Fixed

- Two 640 × 480 cameras, or 30 million events a second, [no longer swamp the input log](../docs/operations/performance.md#cameras). Its members keep large samples [within their memory](../docs/operations/memory.md#cameras).
- Setting a few cells' parameters no longer takes the time of their whole population.
- PyNN keeps only the spikes, samples and changes that were asked for, and `setup()` frees earlier recordings. `size()` lists no synapses, a turn no longer slows with the trial or the populations, and a sine or noise into a few cells is about thirty times cheaper. With `pace=True` it makes up for the time that callbacks take.
- An unpaced run no longer cuts a tiny module into parts when its trial ran on a busy machine.
- In an own cell's differential equation, `%`, `//` and comparisons of a quotient are right at exact multiples. A `FromListConnector` from `pyNN.connectors` converts units too. `import` refuses a table that reads both with and without pandas' index.
- Nodes that restart with a file from before a member of a halted run was added wait for that member. If it is gone for good, give `--without NAME`.
- A node from a backup that was started or stopped neither ends the other members nor mixes its log with theirs, however long the run has gone on since. Readers name the two histories.
- A node stays within its memory when firing runs away, and when the modules that hear it are far behind.
- A node that runs in fits and starts gets the verdict "too slow" also if it catches up between its pauses.
- A command that outlives all nodes of a run with sensors sets the input log up again if a node is still away 3 s after the members. That node can then bring back no ticks of lost samples.
- The repair mends a damaged page of the newest checkpoint also while a holder still has an older whole one.
- A leader whose packets come in late hands over, and no longer refuses samples that the others had in time. `publish_lag_ms` no longer counts half of a leader's pause. A large chunk holds the input log up far less. Nodes in separate network namespaces pin to different cores if they share `/dev/shm`, and a node logs why it pins none.
- A member that is back in service, or that only an old or empty disk takes for retired, is waited for in elections. Doing without it could cost saved ticks.
- A node that has lost its disk learns of added machines from the run's members. It stayed out of the input log if its own file lacked the leader.
- Two members that restart during read errors keep their input logs. Both could set them aside, and the run then took a `stop` with what the third had.
- After `reclaim --undo`, a node from an earlier backup no longer brings the undone history back.
- A new connection's first offer is no longer sent for a later tick. `import` says where an edge's `dynamics_params` override its `syn_weight` or `delay`.
- A member that wakes from a suspend neither vouches for late samples nor sets the run's clock back, as long as another member has stayed awake. `verify` no longer fails for an entry that a new leader replaced just before a crash, nor `status` while a local run's last node exits.
- With two zones, a member that restarts accepts no sample that the third member lacks, and `stop` waits for a slow third member. One broken link no longer leaves the run in one zone for as long as it lasts, and a third member with a slow disk is awaited while it rewrites its log.
- In lock-step, samples that were sent in advance no longer fail a run for a NaN that no step has reached.
- An unpaced rover goes on at once after its module has been recomputed.
- Ticks that were overdue at a stop or an outage, or after a suspend, are overruns, with [two exceptions](../docs/operations/known-issues.md#ticks-are-late). `wall_s` and `cpu_s` include the ticks that a resume catches up on, and a take-over is not blamed on the input log.
- Input that was sent past its deadline in an outage is `late` after the resume too. After an outage, the input log waits up to 2 s for a silent member that may have had samples in time. Just after all nodes restart, `status` says `halted`, not `running`.
- The view draws the bursts of a new unpaced run where they were. `status` names a former member's full disk, and a hung disk under an earlier run. `cluster down` fails if a silent node's port stays in use.
- With two zones, the third member is awaited through a change of leader, and loses its seat if its disk hangs meanwhile. If only the leader is cut off from it, the other member takes over. `verify` fails while it lacks entries that count.
- A command with `--wait` outlasts restarts and outages of the nodes, and takes added machines. A halted run keeps its holders, and its `resume` goes before commands that wait. A command that is paused while it starts is passed after 5 s.
- `cluster up` passes on an added node's corrected address and machine. A command with `--wait` gives no seat to a node that has died meanwhile.
- `check` and `run` count listed values, spike times and stimuli against every node's memory, so they refuse some models whose nodes were killed. Default snapshots allow for weights that an intervention may set.
- At a fine step, events that wait no longer take more memory with each thread, nor in the trial. A late node no longer hoards the spikes of a sender that is ahead.
- A robot recovers from a cut of any length. Cut off from the leader alone, it starts, and its punctual samples are accepted also with a short `delay`. `stop` from such a machine ends the run, and no longer freezes it. One member in reach is enough for a robot, whose clock then follows that member's.
- Streams read on after an outage, and a kept connection or view follows a resume on replaced machines. The ROS node waits out any outage, and says `ended` only when the run is over.
- `now()` is no longer stale after a pause between calls or beside a stream for later ticks, nor early after a resume. `tick()` does not go back when the clock is corrected, or jump during a resume.
- `inputs()` and `interventions()` with a `stop` list what a stopped run has accepted for later ticks. `export inputs --follow` leaves no gap at a resume, and `--module` includes a reward that the module shares.
- In lock-step, `actuator()` begins at `tick()`. Readers convert a `start` or `stop` that carries a unit. `unaccepted_for` outlasts a local resume. `/metrics` no longer call a dead run `running`. Commands name another release at once, and no longer say that a paused node lacks the run.
- A run that waits for its robot mends a log that has lost its end. `node --data` follows a link before `..`.
- A surviving command resumes a run that a later node leads. A recomputed module reaches the right node, avoids one on which that has failed, and costs no member its vote. Synapse lists are restored also before the first saved tick, and for a reserve.
- `stop` with an old or partial cluster file, or an old copy of the run's folder, no longer throws saved ticks away. Commands learn a run's nodes from the nodes, which keep additions and retirements through a restart.
- If a run has two histories, as after a node was restored from a backup that had been resumed, nodes keep both, and commands name the conflict.
- Read errors, a crash during a founding and a short input log no longer make a node set saved ticks aside. `delete`, and a `run` that is cut off at its start, erase no run whose nodes are silent. That `run` also keeps one that has accepted input but saved no tick.
- A command that outlives all nodes does not resume a log that has come back without ticks which it saw saved.
- A run can be read after a `stop` without two members, or beside a paused local node. An unreadable file or a spare's full disk no longer blocks a node's return or `resume`.
- `run` and `resume` end with status 0 only if the disks have the whole record. They recompute what is lost, also a single chunk, and wait for the second copies of snapshots that were asked for.
- `myelin gather ID --cluster FILE` reads a run whose folder is lost. A node writes a damaged `outcome` again at once.
- One holder's death fails no `export synapses` or `fork`, and its lost page of a snapshot stops no saving. A replay on a cluster outlasts an outage. A `resume --ticks` that is refused leaves a live run going.
- No command says that nothing is saved while the run saves. The Slurm example gathers a halted run beside a dead machine.
- A fork reports the later seeds that it follows, and only its own late samples. `export events --follow` names added machines rightly.
- With two zones, samples and saves [wait for both](../docs/operations/zones.md#two-zones), so that neither one's loss takes them back.
- A reader gives no entry that only one disk has, and refuses rather than leave out saved ticks or accepted samples that it cannot copy.
- A step that has returned is saved, also if it is ahead of another program's or a NaN follows it. If it cannot be, `stop`, `saved()` and the connection's readers raise.
- A late run goes on after a node's loss, and replaces a dead member at the usual time. A member that never catches up loses its seat. Pages and tails cross a link that keeps breaking.
- After `set_projection(weights=)`, a `tsodyks` projection acts with the weights that are listed, also after many changes and with repeated synapses. A static one sums a volley with one rounding.
- Weights that are set count against a node's memory, also when a module moves. Too many fail their run with a message, and no longer get nodes killed.
- Slow variables of own cells move under resets, `each_step`, small weights and beside a fast exchange. Built-in cells reach their goal at fine steps, and fire just above their rheobase.
- `each_step` leaves a refractory variable alone, an endless refractory time allows the first spike, and `refractory = "int(...)"` is a time. `2**n` and `log10(1000)` are exact.
- Refractory times are rounded as in NEST, and a new one leaves a running period of a `PointNeuron` or of the library's cells as it is.
- `run.set` reaches parameters named `group`, `tick` or `neurons`, and no longer rounds an own cell's `start`, `duration` or `tau_refrac`. Cells that would take minutes to read are refused.
- Inhibition inhibits a `PointNeuron` and `HH_cond_exp`, from scripts and from saved files. A `PointNeuron` is stable under fast receptors and strong conductances, and so gives slightly other values.
- `import` merges a network's files, and follows BMTK or libsonata on weights, populations' settings, pulses and node sets. It refuses gap junctions, names all that it does not use, and takes PyNN's export and NEST's example.
- Python converts or refuses numbers that carry a unit. A refused `run()` no longer blocks a PyNN trial.
- In PyNN, a `StepCurrentSource` keeps its current until its new times begin, and spike times in single precision fire in their step. `to_model()` keeps sampling intervals, `len()` stays right, and `set()` refuses more weights than can wait. A module's NWB file has the rewards that it shares.
- A failed `Model.save` leaves the earlier file whole. At steps of 1 ms, `Synapses.delay` is `int32`, so arithmetic on it no longer wraps around.
- PyNN converts the units of callable objects and lazy arrays, and injects a value that is written into a `StepCurrentSource`'s arrays.
- After a stop has cut one of two programs' steps short, its `tick()` gives where its next step begins. A robot that waits for the value of a tick with a NaN gets an error.
- A received HDF5 file reaches no other file, and a damaged one neither crashes nor hangs `import`. Readers write through no link, a nested `run.json` is refused, and messages spell out control characters.
- The ROS node serves all topics in turn, counts a scan's last ray, leaves out infinite readings, keeps `when_quiet` while one joint is silent, and reaches subscribers that have a deadline or a liveliness lease.
- A drain always returns or is refused with a reason, also of a third holder, of a substitute and of a node whose disk hangs.
- A drain gives its go-ahead only after the check of `verify`, so it reads the runs of which the node has a part. It let the last copies of old samples, of snapshots and of whole runs go.
- A drain moves the seats of stored runs too, and is refused while another member of such a run is down. `stop` gives a drained node no work.
- `verify` counts no copy on a drained node, and fails while a member cannot vote. `cluster runs` looks at the disks afresh.
- `delete` no longer refuses a finished run because one node has missed its end.

## 0.3.0

### Fixed

#### Results and scripts

- Rounding made cells fire at exactly their rheobase, which an f-I curve in round steps hits.
- The manual said that conductance cells fire within 1% of their equations' rate. At a step of 1 ms they may be [up to 59% below it](../docs/guide/cells.md#how-far-rates-are-from-the-equations), so check such results at a finer step.
- A reversed PyNN view, such as `cells[::-1]`, was set in one order and read in the other. It is now sorted, with a warning.
- A signal's handler that raised in PyNN's `run()` could double recorded spikes.
- Python lost a script's last samples in silence after an exception that it had survived, and after `sys.exit()` in a `with` block. After an error they now get 2 s, and then a warning.
- A stop cut off lock-step steps that had returned. It now saves them first, also in a model without inputs, or else fails.
- NWB files of one run could share an identifier.
- A fork's rover counted from up to 49 ticks before the fork, and `report` counted actuator values of unsaved ticks.

#### Failures and clusters

- A replay or fork no longer says that its feeder will be started again when it has only finished. Refusals say "no answer from" a node, in place of "no word of it from".
- A member that took over the input log could accept a sample that was a few milliseconds late.
- An old disk image, or a data folder that was moved back, passed for current. With another member away, `resume` then replaced saved ticks and readers left them out. A `chmod` or a remount no longer makes a log suspect.
- Readers could lack the input log's last entries, late markers among them, or refuse a halted run with every machine back. An entry that they were given could change after a `resume` was killed.
- After a `resume` was killed, `verify` could pass although the loss of one more disk would have left the run unreadable.
- A node that had lost its `setup` and `lineage` could keep ticks that were given up.
- `resume` overlooked a copy on a node that came up late, and called a node with a damaged setup silent. A launch failed if one member was down and another restarted.
- Members of the input log and a module's holders could gather in one zone, whose loss then took saved ticks. A [zone](../docs/operations/zones.md) is now a unit of failure, and `status` and `verify` name one that the run depends on.
- In a heavy overload, reports could keep the input log from electing a leader, so that saving nearly stopped.
- Two addresses of one machine could hold both copies of a module.
- `stop` missed a `resume` that was just starting, or that used another copy of the folder.
- Of two launches at once, one could hang and block the cluster, or both could fail.
- After the first run on empty nodes, every node called every other.
- A very late sample or intervention got no marker. After a member's restart, one in 2³² of second samples for a tick passed for the first.
- A robot or reader that was given a hard-linked copy of a running local run reached the original. It is now refused.
- Nodes were killed for memory when they replaced a holder, started on a large tail, took frequent snapshots, or served a fork or a `resume`. Each now keeps to a [budget](../docs/operations/memory.md), and streams large files.
- Two copies of a new page mend each other however often their damage alternates.
- A read-only `.snapshot` folder among a node's data could keep it from starting.

## 0.2.0

### Fixed

- An extended replay has the late markers that its source has got since. Dirty pages and pruned tails no longer pile up in a node's memory.
- A holder that is short of memory waits for a slow disk to take its chunk, where it was killed.
- A `stop` or `resume` that a crash cut short can no longer cost ticks that were saved afterwards. Nor can a member that was retired and listed again, or one that was moved beside a restored one.
- `resume` no longer hangs on the last two machines, goes on with two members on one, or asks for a new node or full disks that it can do without. `verify` passes a gathered run that ends in a change of members.
- When two connections step at once, the input log no longer gets one's values for the other's ticks.
- A camera's frames are no longer sent again to members that hold them, and a large `set` no longer holds up a paced run's samples.
- A wide sensor with a long deadline no longer has early samples refused as late, nor has a robot that cannot reach a distant leader.
- A machine that was given up and comes back no longer lets a second run take a live run's nodes, or keeps new runs out.
- `step` and `wait_until_running` no longer hang when a machine leads that was added after the connection was made.
- Over long round trips, the restart of one node no longer halts the run.
- Commands on a local run do without a data folder whose disk hangs, and end though a killed node does not. Ctrl-C ends a `gather` or `fork` that waits for a node's disk.
- `Job.stop()` raises if the cluster may still be running the job.
- `verify` and `status` wait for a node whose check takes over a minute, and for local nodes that are starting or exiting.
- A large model, checkpoint or snapshot arrives over a link whose connections keep breaking.
- A node answers while it applies a long input log after a restart.
- `verify` goes on after a lost connection. It and `gather` work for many modules over a slow link.
- A node that was given up and returns to a stopped run, or without its setup, no longer spreads its ticks. Holders drop what they computed from a lost log also beside a restored member, or after a lost extension. A backup made of hard links is recognised.
- A module whose holders both lack the memory to compute it goes to any node that returns with enough. `status` names a module that a `resume` waits for.
- `resume` keeps copies in two zones when it replaces a retired holder. With `--copies 1`, a home that has come back as the standby computes again.
- `verify`, `gather`, the patrol of stored runs and a start after many snapshots take far less of a node's memory, and a node declines a repair that cannot fit. `check` counts the memory for building plastic synapses.
- A node's tails stay within its memory while saving stalls, and it needs less to start or to be verified. `run` finds the nodes that have the memory for a model, and counts the tails of holders that only store.
- A node keeps an intact segment of its module log when the one before it is missing or short.
- In lock-step, the loss of a node no longer holds a step up for 0.8 s in a model without an actuator, nor for 120 ms after the robot was idle. Such a model's steps then return before they are saved: `saved()` waits.
- A slow node that a spare has replaced gets its modules back once it keeps up.
- Samples that were sent ahead are no longer late in the first ticks after a restart of all nodes.
- `report`'s `peak_mb` no longer has memory that a node kept from an earlier run.
- `send` no longer blocks while members of the input log are down.
- Readers take no abandoned tick or sample from a node that was given up: also when it alone answers, when it is no member, or when `--without` has named both sides in turn.
- A halted run without a leader can be read to its last saved tick, and a run can be read through a folder or a connection that does not know all of its nodes.
- `stop` no longer fails on an old `outcome` file that cannot be read, and commands name those of a gathered run.
- A run that was started with `--cluster ../FILE` finds its cluster after the working folder has moved, and any run follows its cluster file to a renamed key. In Python, `link/../run` is the same run as on the command line.
- The demo's summary, and `report` for an unpaced rover, leave out ticks that were not saved. `report` takes the rover's late samples from the input log.
- `stop` also ends a `resume` that is still starting, and no longer ends the original of a hard-linked copy.
- A paced rover that is resumed or forked during a contact no longer counts it again.
- After an outage, `report` counts only the saved ticks of a paced rover's drive. An interrupted `resume` no longer erases an unpaced rover's path.
- In C++ too, a `step` that is repeated after `RunError` supplies no tick twice.
- `stop` goes on when a member of the input log restarts meanwhile.
- A reader of a stopped local run goes on when the run is resumed, and when one node's folder cannot be read. `report`, `verify` and `status` look again if it is resumed meanwhile.
- PyNN says why its run cannot start, and keeps the folder of one that its cluster was not told to stop.
- The view and `/metrics` count only the inputs of saved ticks. `cluster down` ends a node whose log or data folder is gone.
- A node whose disk hangs is named and replaced after 5 s, at any pace, and stays out until the disk answers. Commands wait for it only if they cannot do without it, and then name it.
- A disk that hangs on an idle node is noticed after 10 s, so that the repair and commands do without it. `verify` calls nothing lost that such a disk may have.
- `delete` works where removed files linger while they are open, as on FUSE. It names a disk that hangs in the midst of it, and does not hold up a live run.
- `fork` does without a node whose disk is full or hangs. A node that is cut from the others, and missed a run's end, no longer refuses the next run.
- A run goes on when a module's last holder is cut only from the input log's leader.
- `run.log` has every failure, also behind a slow link, and `resume` and `stop` add those from while no command ran.
- A `fork` that is interrupted while its cluster is away keeps its scratch run's folder. `stop ID --cluster FILE` ends a run whose folder is lost.
- A local run that cannot reach its nodes fails after a minute and says why. The machine's OpenSSL settings no longer rule out TLS 1.3, and the greatest `--link-delay` works.
- The cluster's key no longer goes through a launch template, which under `srun` put it on the network in the clear. If you have launched nodes that way, make a new key.
- A snapshot's damaged page is kept while its other copy cannot be read, so that the two can still mend each other.
- A run reads over a slow link, and a busy one after its cluster has gone on. Where a holder is silent, a reader no longer says that no node has a copy.
- `stop` and `resume` work on a cluster whose input log is large, as with a camera.
- A split module with a long synapse list starts.
- `verify`, `fork` and `export synapses` of a live run let a module that learns go on while they read the pages. A large snapshot is copied to a holder that lacks it.
- A model with interventions can be forked before damage in its input log.
- `gather`, `fork` and a member's catch-up go on from where they were when a connection is lost.
- Reading inputs no longer holds a minute of very late samples in memory.
- `verify` passes a gathered run whose chunks have over 64 MiB.
- A node that is starved of processor time no longer ends on a broken invariant while it takes its twin's blocks.
- A node that was cut off while its run ended and was deleted no longer blocks the cluster. A new replay can be moved together with its source.
- In `report`, a fork's rates go by its own ticks. `run.log` and the rover's path outlast a power cut.
- `stop` and `resume` no longer erase a run's input log, or replace saved ticks when nodes are stale, emptied, damaged, restored or retired. An older log is set aside, never removed.
- After `stop` has given ticks up, `resume` no longer saves what was computed from their inputs. `status`, `verify` and a running command name a node that still has them.
- A run starts though two members restart during its launch. A command whose input log waits for a member says what to do.
- Python has `myelin.stop`, and `without=` for it and `resume`.
- Readers, followers, `verify` and `gather` no longer take a shorter record for the whole: on the word of stale nodes or of the repair's copies, after a power cut, or when the nodes restart.
- `gather` through an older copy of a run's folder makes a readable one. A local run resumes after an interrupted `stop`.
- `saved()` is never behind what a reader has got, nor a new fork behind its `--at`. A refused `resume --ticks` leaves the saved mark alone.
- `verify` fails while a crashed local run lacks a member's log, and a member that the repair has refilled can resume a run.
- One full disk, or one unreadable or hung input log, no longer blocks `run`, `resume` or `stop`.
- Nor does one bad disk block `stop` or `resume` of a local run, or a fork with a module that is pinned to its node. `delete` leaves a mount point and goes on.
- `delete` keeps the folder of a run that no node of its cluster knows of, as after a slip in the cluster file's `data`.
- A read error, or a want of descriptors, no longer passes for a lost record, and the repair no longer empties a log after one.
- A live run whose folder is renamed, or whose node's disk vanishes, no longer reports ticks as saved into a new, empty folder. Nor does a file count whose folder failed to sync.
- Snapshots keep two copies through a slow disk, a run's end, `--copies 1`, a failover and damage, and no longer hold up the next run. `verify` counts them, and finds another run's page.
- `gather` brings snapshots over a slow link, waits only once for a silent machine, and names any that it leaves out. `verify` finds a chunk of an earlier gathering.
- Chunks, pages and module logs that are damaged in different places on their two disks mend each other, and `resume` goes on. A live run mends damage on a former holder, and deletes no damaged page.
- `tsodyks` sends exactly the weights that are exported, however many and however uneven they are.
- `stdp` weights no longer drift from the equations in large projections, long after a burst or on regular trains. `dopamine` follows them at any rate and level.
- A volley through plastic synapses is summed exactly.
- A new `v_reset` no longer moves a refractory current-based cell, as in NEST.
- The trial of a model that learns is bounded in time and memory, and the early refusal for memory counts plastic synapses in full.
- NWB export to a disk that fills raises an error and keeps the earlier file. It takes a sensor of spikes that was quiet.
- A projection stays as it was made, whatever happens later to its `Synapses`, its PyNN assemblies or its mechanism. `listed` refuses masks, and takes a weight or delay of shape (n, 1) as a column.
- `Model.save` keeps the synapses of `gain0.1` and `gain0.2` apart, and replaces neither a file that the model reads nor, if it fails, the earlier lists.
- PyNN workers that share `out` get a run each. After `setup()`, a trained projection no longer gives its initial weights.
- PyNN takes any number of `spike_times`, long step currents into scattered cells, a Neo IO as `to_file`, and weights that have learnt up to their bound. A new sampling interval keeps the earlier samples, and repeated plastic synapses their places.
- In PyNN, the first change of a Poisson source repeats the trial to the same bits, and Ctrl-C in `run()` or `reset()` doubles no spike. A `TsodyksMarkramSynapse` has the time constant of its weight's sign, also after `set()`.
- `FromFileConnector` reads quoted rows and saved plastic projections. Like a model's `file`, it refuses a second header that differs. Inhibitory conductances that PyNN's `save()` wrote inhibit in a model too.
- A fork's rover goes on from where its parent's was, at any pace. After an outage the rover's path no longer runs backwards. A replay has its source's path, for the view and for forks.
- Lateness of over 36 minutes is reported as it is.
- Copying old ticks after a failure, or a standby's pages, no longer holds up the input log or saving. Two nodes may have six connections, on the same port.
- A run goes on when some UDP packets are lost, and at any pace when one link between two nodes fails, which `status` names. So does a robot that cannot reach the leader.
- A member of the input log that returns catches up beside a wide sensor. A robot may be slower meanwhile, for a limited time.
- In an outage, `saved()` is no longer behind what that connection's readers have had.
- Saving keeps up over links with a long round trip, and with `--copies 1` it goes on after a long stall.
- A confirmed `step` no longer returns unless the input log has it, and an unconfirmed one's loss is always raised, once. After `RunError` [the same call](../docs/guide/experiments.md#when-a-step-raises) finishes the step, where it supplied it twice.
- `myelin.start` no longer returns with the run that another command has just made in the same folder.
- The C++ client builds [inside another CMake project](../docs/guide/client.md).
- A robot with two sensors can go on after a stop in mid-step. A kept connection's steps follow each other across a `resume`, and the loss of a step that Ctrl-C left running is told.
- Input is no longer lost when its script or its process of `multiprocessing` ends or its connection is freed, nor when closing takes over 12 s.
- Every call of a kept connection follows a `resume`, and `start_resume` waits for a crashed run to go on. C++ `on_tick` goes on after all nodes have restarted.
- Streams skip no ticks after Ctrl-C or an error. `saved()` hears Ctrl-C, and a receipt raises when no node answers.
- The client no longer depends on the caller's floating-point mode, nor the Python package on SIGCHLD or on what other threads connect to.
- `delete` names nodes that the cluster file no longer lists, and keeps the folder if only they have the run.
- `replay`, `fork`, and `resume` of a replay start the source's nodes before they read it. A path that is not UTF-8 no longer breaks a replay.
- `gather`, `fork` and reading learnt weights work on a large cluster under the usual limit on open files.
- With SIGCHLD ignored, a command no longer takes a child's failure for success. With standard error closed, no message lands in an exported file.
- In a synapse file, a row that is commented out is gone whatever the first column is, and comments may hold quotation marks. A row that may mean two things, as with a decimal comma or a total, is refused. So is an export of several projections, and a second header that differs.
- An extended replay, and a fork or replay of a running run, have all of the source's samples.
- A stop keeps the punctual samples of saved ticks, and a resumed or extended run takes samples from its clock's first tick on.
- Input that one member of the input log had in time while the other two were away is accepted, whichever leads next.
- An intervention is on time if any member had it by its deadline, and not otherwise. One that was refused never acts, and those of a tick no longer go by their senders' wall clocks.
- Samples that are sent far ahead, in one go, or from a wide sensor outlive the leader's failure and a slow link, and a second sample for a tick never overtakes the first.
- A sensor's resends no longer clog a narrow link or a slow member for good after a stall, and frames that were sent ahead outlive a restart of the nodes.
- After an outage, an input that was accepted is no longer reported as refused, and a very late sample gets its marker.
- An input no longer gets the receipt of another for its tick whose hash has the same lower 32 bits, and thousands of interventions for one tick no longer stall their sender.
- In lock-step, a stop waits up to a second for the steps that have returned to be saved. `tick()` of a stopped or crashed run is where a new connection's steps go on after a resume.
- A replay with slow modules no longer drops large interventions.
- `export inputs --follow` and `report` leave out samples past a stop. Reading inputs no longer holds a minute of them in memory, unless they were over 4 s late.
- A start that fails removes only its own files from `--out`. `gather` keeps an existing folder and its permissions, and takes a read-only run.
- `resume`, `stop` and `cluster down` end only Myelin's own processes, where they ended whoever had a lock under `logs/`.
- A run's folder from somebody else starts no program, and its links reach nothing. Idle connections to a node or to the view cannot use up their descriptors.
- A program or node of an earlier release no longer runs, reads or resumes a model that learns as if it were static.
- Reading the learnt weights of a sparse projection onto a large population no longer crashes.
- In the model of PyNN's `to_model()`, a Poisson source of up to 100 Hz keeps its synapses, so a rate sensor on it reaches its targets. Its draws are other ones than before.

## 0.1.0, later builds

- The input log's leader does less for each module: relays [pair](../docs/internals/protocol.md#pairs) mirror nodes' reports, and bulletins carry only changes of placement. A late run's log is about a third of the size.
  Earlier versions read such a log without its `overruns` by module.
- A relay that returns from a power cut no longer sets the clocks under it back, which made ticks up to 60 ms late.
- [`myelin demo --learn`](../docs/guide/rover.md#the-demo-that-learns): a rover that learns from its bumper to keep off the walls, with the learning curve in the view, and a [tutorial](../docs/guide/learning-tutorial.md).
- **Synapses learn.** A projection's [`plasticity`](../docs/guide/model.md#plasticity) is `stdp`, `dopamine`, `teacher` or `tsodyks`, with spikes or a sensor's signed level as the third factor.
  `export synapses --at TICK` and `run.synapses()` give [the weights at any saved tick](../docs/guide/reading.md#learnt-weights), and PyNN has `STDPMechanism` and `TsodyksMarkramSynapse`.
  Learnt weights are saved in [pages](../docs/internals/pages.md), and outlive failures, resumes and forks.
  Static models keep their spikes. A run that learns needs this release on every node and in every reader.
- [`step(..., confirm=False)`](../docs/guide/experiments.md#lock-step) does not wait for the input log's sync, which makes short steps up to 18 times as fast.
- A PyNN turn that changes something takes two round trips less.
- A camera's events, and other samples of whole numbers, take 2.5 bytes each or less on the wire and in the input log, where they took 4. Earlier versions cannot read such a log.
- With one computing copy left, an actuator's values no longer stall for 40 ms now and then.
- Large modules are [cut](../docs/operations/parts.md#where-it-is-cut) where no loop crosses, use a node's threads better, and build in three quarters of the time. Cells with tens of thousands of inputs cost less.
- `check` gives the wall time of a run that falls behind, and its [floor](../docs/operations/placement.md#reading-myelin-check). A node that did not answer the survey gets no modules unless it must.
- Large modules with sparse projections take less time [on several threads](figures-of-earlier-versions.md#on-several-threads). `survey.py --scaling` replaces `engine_bench --compare`.
- A wide sensor no longer makes punctual samples late, its own or another's, about once a chunk.
- In lock-step, losing the input log's leader holds a step up for about 10 ms, where it took 130.
- [Neo and NWB files](../docs/guide/files.md) have lesions, and each neuron's row and column. `run.lesions()` lists the first, and a population's `shape` is in `run.info`.
- A Neo block of many neurons is made faster, and so is the new run with which PyNN records more. In a forked child, a pending receipt raises `RunError` and no longer waits for good.
- When a machine goes silent, [stand-ins](../docs/internals/controller.md#stand-ins) keep the record flowing: readers wait about 0.2 s, where they waited 0.8 to 2.
  For that, large modules have [reserves](../docs/operations/moving-modules.md#reserves), which cost traffic; `run --no-reserves` does without.
  `run.log` shows them as third holders, also after a pause that is too short to count as a failure. Their transfers queue less ahead of frames.
- A node that is too slow hands its modules to one spare, and computes on until that has caught up. They no longer come back.
- `report` names a paused node as the cause of late ticks, where it sometimes named its module.
- `resume` works after a power cut in an earlier `resume` that added a machine.
- `replay` computes as many copies as the run did, unless `--copies` is given.
- `benchmarks/failover.py` strikes many times in one run: `--victims` is now `--roles`, and `--failures` replaces `--ticks` and `--repeats`.
- A relay with a saturated link no longer makes healthy nodes look silent.
- However [late](../docs/internals/samples.md#when-the-run-is-late) a paced run is, samples are accepted or marked, in bounded memory. Its input log stopped sealing 33 s ahead of the brain.
- Lock-step has [one rule](../docs/guide/experiments.md#who-supplies-a-tick) for `step`, `send` and several connections, and every receipt is true. `send` no longer moves `tick()`, so a program
  without steps counts its own ticks. `step` now waits until its samples are logged, which slows steps that are shorter than the sensor's delay; `send` with `actuator()` does not wait.
- `step` takes a list with a sample for each tick. A Boolean frame for a sensor of spikes is a mask; it fired cells 0 and 1. Frames of numbers, and Boolean or 2-D values for `set`, are
  refused: use `np.flatnonzero`, or `ravel()`. An intervention that has no effect gives a warning.
- When [`verify`](../docs/guide/reading.md#verify) passes on a cluster, the run survives the loss of any one machine. For a run that is not over it now needs all three members of the input log.
- Nodes that were moved onto one host count as one machine. The moved one stands aside from a run until `resume` has spread the copies. Run `verify` on runs whose nodes you have moved.
- A repaired run reads and resumes without restarting its nodes. Module logs that are damaged in different places mend each other, and no longer hide intact chunks.
- A damaged snapshot, `kept.log` or `current` is mended or dropped, so that `verify` passes again. `resume` does that for a local run.
- `delete` leaves your files and other runs under `logs/` and `nodes/`, and follows no link to a folder. `run` and `replay` refuse an `--out` among another run's own files.
- A fork that loses power before its first leader starts by itself, even if a member's `current` or setup is damaged.
- A fork survives the loss of a machine from its start. One from a run's first few thousand ticks could fail, or lose its state unnoticed. Run `verify` on
  such a stored fork: if no state is left, a fork of it recomputes one. A state of over 1 GiB can be forked on a cluster.
- `fork --silence` and `--set` make [a batch of lesions](../docs/guide/forks.md#a-batch-of-lesions) without a client.
- A fork's [parent, tick and seed](../docs/guide/forks.md#where-it-came-from), and how many interventions it leaves behind, are in `report`, `info.fork` and SONATA, Neo and NWB files.
- A run that Python started stops with its process, also a worker or one that is killed. To have a run outlive its script, start `myelin.PROGRAM` yourself.
- Leaving a lock-step run's `with` block stops it where its input ends. If another program is still stepping it, call `job.wait()` in the block.
- A forked child exits normally. `saved()`, `end()`, `ended()` and `status()` no longer give stale answers, and a connection follows a `resume`.
- Times lose their [rounding errors](../docs/guide/model.md#rounding) when a model or a `set` is read, so a `tau_refrac` of 3.0000000000000004 lasts 3 ticks, where it lasted 4.
  Stored runs keep their spikes.
- A long `StepCurrentSource`, many short sources and many stimuli no longer take quadratic time.
- A trial on few cores no longer decides the costs for commands with more, and `check` counts a CPU quota of less than a core as that.
- The full `lab` keeps pace on ordinary virtual machines: large modules are computed in [slices](../docs/internals/tick-path.md#tasks), both copies of every link are heard, and only the best machines compute.
  Compute threads are pinned where a node has cores to itself. `report` gives the stages of a hop, the round trip that frames really see, and `computed_once`.
- In a burst that overloads a node, [one copy of each module goes first](../docs/internals/tick-path.md#in-a-burst), so the run falls less far behind.
- Placement fills the best machines to three quarters when that is no slower. A node that ends with its run now leaves a disk that shows the input log's last entry by itself.
- `--ordinary` is gone, since real machines did not behave like it. Use `--link-delay MS+JITTER` to try a slow network.
- `--pace lockstep` and `run.step` close a loop with any robot, repeatably and as fast as both can go. There is a Gymnasium example.
- Sensors of `kind` `rate` and `spikes` drive spike sources, with up to 2²⁰ channels.
- `run.set` and `run.silence` change parameters and make lesions during a run. They are logged and replayed like samples.
- Placement and `check` go by costs that a short trial of the model measures, peaks and memory included, in place of a guess of 4 Hz. They are kept in
  `~/.cache/myelin`. `check --json` is new. "Feasible" now leaves a tenth to spare, and counts bursts.
- Modules move during a run when activity or a machine has changed for good; `--stay` turns that off. A node that is late only because it waits is no longer called too slow.
- Before a run a cluster's nodes time each other under load. Bad machines stay spares, the input log goes near the command's machine, and `check` lists
  each machine's figures. `--compute-nodes N` limits how many compute.
- A module that is too much for one machine is cut into parts, with the same results, where a placement shows that this shortens the run. `--split` overrides the choice.
- Models with lognormal weights, stored synapses or many projections run faster and start sooner, with the same results.
- New cells `IF_curr_alpha` and `IF_cond_alpha`. Probes, and PyNN's `record`, also take `gsyn_exc` and `gsyn_inh`; `record("all")` now includes them.
- `myelin fork` starts a new run from a saved tick of another, at once from its end or a `--snapshot-at`. Python has `fork`, `start_fork` and `start_resume`.
  `gather` also keeps the state at those ticks.
- Populations may have a `shape`, and the `gaussian` rule connects them retinotopically. Python writes listed synapses many times faster.
- Readers give the whole record or fail: a stale node no longer shortens a run, and none hangs. One node of three no longer suffices to read a cluster's
  run; start a second, or give `--to`. Damage to one file hides no intact data in another, and a run's folder has a spare setup.
- `verify` reads the nodes' disks, also during a run, and they repair what it finds. `status` counts the copies of runs that are over, and lists what it
  cannot count under `short_of_copies` with `"copies": null`. A full disk, and a run that ends short of copies, are named.
- Two holders whose module logs are damaged in different places mend each other, where both used to drop what followed the damage.
- Of two runs that are started on a cluster at once, neither takes the other's nodes: one or both are refused.
- Machines can be added, retired, reordered and moved in the cluster file. Earlier runs still read and resume, also on the added machines.
- `stop` also ends a run that crashed, or lost two members' disks. A halted run keeps its cluster, so `stop` or `resume` it before the next `run`.
- `run` and `resume` give up when the input log is lost, or after 5 minutes without it or without a module's holders.
- A cluster now checks all its runs and brings them back to two copies in the background; only the latest was repaired. `myelin cluster runs` lists them,
  and `myelin delete` removes one. Reading several earlier runs at once is no longer slow.
- PyNN: nodes stay up between `run()` calls, which take milliseconds, and parameters, rates and `initialize()` may change between them. A run in `out` is in
  lock-step, and is over only after `end()`, `reset()` or `setup()`; `lead` no longer applies. `pyNN.myelin`, `ACSource` and `NoisyCurrentSource` are new, and `get_data()` is linear.
- PyNN: every draw advances the script's generator, and a native projection takes its seed from its own generators. Trials and populations no longer
  share numbers. Seeded scripts get other networks and noise, with the same statistics. To keep an old network, `save("all", FILE)` its projections with
  the earlier release and load them with `FromFileConnector`. A projection in a model file may have a `weight_seed`.
- PyNN: connectors honour `allow_self_connections`, `with_replacement`, `safe`, file headers and integer matrices, and refuse rows out of range.
  `get(..., "list")` is ordered by source and then target, as `set()` expects; read the indices from its rows if you relied on another order.
- PyNN: `get_data()` by name or on a view no longer loses earlier trials, and `clear=True` deletes only what it returns. To delete everything,
  call `population.get_data(clear=True)`.
- PyNN: `to_model()` records all spikes unless the script chose some. A current's time on a half ms always goes up. `duration=inf` is accepted.
- `send` raises `InputError` itself for a malformed sample, where only its receipt did: catch it there. It also refuses a replay, and an unpaced run, which
  accepted no sample: use `--pace lockstep`. Samples that keep being refused give a warning.
- In Python, `ticks()` no longer drops the last ticks of a caller that is behind when the run ends.
- Neo opens NWB files. Their start time is the run's, whatever was copied. A sensor without samples has a rate in place of empty timestamps.
- The program and the wheel load only the C and C++ runtimes, and need none newer than RHEL 9's. Building needs `libboost-dev` in place of `libcpp-httplib-dev`.
- The Slurm example goes on without a failed machine, and keeps its record at the time limit and after a failure.
- A slow name look-up or a slow log no longer holds up a node. Locks work on NFS. New folders, keys and exports outlast a power cut.
- The CPU and memory limits of containers, Slurm and systemd are heeded, and a node's log says when `net.core.rmem_max` caps its buffer.
- New files are in store format 2, which 0.1.0 refuses, so upgrade all nodes and clients together. Runs in format 1 still open, resume and replay.
- Only a module's holders store its synapse lists, and none keeps them in memory once it is built. After a failure, saving waits until the substitute has copied them.
- PyNN's and `numpy.savetxt`'s connection files load as synapse files.
- `benchmarks/make_anatomy.py` writes three brains with uneven anatomy.
- A projection may have a `seed` of its own, and `v_thresh = inf` makes a cell that never fires.
- Runs at the model's limits go on, where they could stall: 4,096 modules on three nodes, 262,144 links, and a lost member beside 4,096 sensor channels.
- Runaway firing takes far less memory, and no longer gets sound nodes declared failed.
- Failover passes over nodes that lack the memory for a module, and a checkpoint over 1 GiB no longer ends the node that sends it.
- A leader of the input log that had just restarted could accept a sample about a millisecond late.
- When a node fails, building its modules elsewhere no longer holds up the ticks of those already there. That took tens of milliseconds, or more with stored synapses.
- A node that is away for 500 to 750 ms is no longer called too slow the moment it is back.
- A run that stays 32 to 250 ms late no longer calls sound nodes too slow and moves their modules. A copy that stays 9 to 32 ms behind a punctual twin
  is now replaced.
- With `--copies 1`, a node is no longer called too slow for a module that was late when it took it over, or for one that is ahead of the others.
  One that runs in fits and starts is now replaced.
- `run.log` says why a node is too slow.
- A node that restarts with over 32,768 ticks in a module's log now catches up. It could stay behind for good, leaving those ticks with one copy.
- A slow machine holds up the record for less time, and a run of large modules makes lost time good sooner.
- `resume` no longer counts a member whose input log was damaged before a change of members, which could overwrite committed entries.
- A module log that a power cut left ending in zeros is no longer reported as damaged.
- With `--copies 1`, the input log's members avoid sharing a module, as they do with two.
- Models are no longer refused for listed `v_reset` and `v_thresh` values whose ranges overlap, for a comment with many dots, or for tabs
  before the header of a comma-separated synapse file.
- A projection with over 4 × 10⁹ synapses for each source is refused, where it could crash a node.
- `export --output` refuses every one of the run's own files, and a cluster's key under any of its names. Ctrl-C removes its unfinished file.
- `run.log` notes each resume, also the one that follows a blackout.
- `rover` refuses a run that has one already, whose files it would have overwritten.
- `demo` exits with status 1 when it is stopped early, and reads `--neurons 01000` as a thousand.
- `report` no longer fails on a half-written `startup.json` of a new run.
- With `--first-tick`, the messages of `run` and `resume` count saved ticks from it.
- In Python, `stream.poll()` keeps to its timeout while another thread iterates over the stream.
- An overloaded run takes less memory: reports no longer queue for slow members, and late ticks no longer make the input log's chunks large.
- `report` keeps the causes of late ticks through a change of the input log's leader, where it said `unknown`.
