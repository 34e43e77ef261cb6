# Simulating the commands

The simulation missed every bug about [which log is the run's](bugs/1-which-log-is-the-runs.md). Its operator was a copy of the commands' decisions, and vouched only "where that is the truth". It also
healed everything before each loss, so no member was ever stale beside a lost one.

## Running the real commands

The decisions are in blocking code: `Supervisor`, `fit_to_nodes`, `stop_run`, `certain_progress`, `verify`. Moving them into state machines would have meant rewriting them late, and would not have carried to 87aed61.
So the linker wraps what they wait on: `PosixHost::open`, the steady clock, the timed wait and the sleep. A session's thread only parks, and the command's own thread moves the world, so a seed repeats.
The same files build against 87aed61, less `--without` and the folder's recollection.

## What it finds at 87aed61

Faults drawn evenly were too weak: the first 150 seeds found no wrong answer there, since a stale member caught up before anything happened to the others. Two compound steps changed that: one resumes without a member, and one
brings the absent back to a blackout in which one of the others stays away and one may lose its data. Of seeds 0 to 299, 25 then fail:

| | Seeds |
|---|---|
| `stop` keeps fewer ticks than were saved, without a word | 6 |
| a reader ends with status 0 and part of the record | 4 |
| an entry that a client had is replaced | 3 |
| `fork` says that the run ends before a saved tick | 2 |
| the run cannot be read with all machines back | 1 |
| a client refuses the nodes' answers, or a command fails on malformed data | 9 |

The old exemptions were not also put back one at a time, so this does not say that each is caught.

On the new rule it found [a loss of saved entries](bugs/new-retired-founder-lets-any-log-vote.md), and [two](bugs/new-halted-run-cannot-be-read-to-its-end.md) [refusals](bugs/new-client-knows-fewer-nodes-than-the-run.md) of intact runs.
Before the guards below, about 2 seeds in 1,000 also ended with readers in doubt though all machines were back. The two of those that were examined had a founding that died halfway.
With the guards, 2 of 2,190 seeds still do, and none gives a wrong answer. That is open, and in the README.

## What Spin found

`spec/founding.pml` found four ways to lose committed ticks that no seed had. Each begins with a founding that dies after its first seed. They were read against the code, and are now planted faults of `spec/check.sh`.

| Plant | Without the guard |
|---|---|
| `ONLY_A_LEADER_OVERTAKES` | The lone seed has the higher number by chance, and beats a later `stop`, whose generation never has a leader. No loss is needed |
| `LONE_SEED_BESIDE_SILENCE` | It is believed while the nodes that went on under another attempt are silent. No loss is needed |
| `COPY_ELECTS_FIRST_LEADER` | With the repair's copy of it and a blank member, it elects a leader |
| `ADMIT_BEFORE_MARK` | The repair admits its copy of it while two old members can still vote |

Two foundings together with a loss did not finish in six minutes of one core, and had shown no violation by then. The model has no written-off members and no entries past the commit mark.
`input_log.pml` now lets `resume` vouch at any time, beside a lost disk too, but only for an intact member. It still has no compaction, nor two changes in a row.

## The excuses that remain

| Excuse | Why it stays |
|---|---|
| `late` may lose 20 samples a fault | A leader's death can cost those within their deadline of it. The number was not measured again |
| A failed launch is repeated | Only if a founder refused it or two have no log, which the manual states as a limit |
| A young fork's modules with lists are not audited | Only until its first own save, while holders may still be fetching the lists |
| `diverge` passes if the wrong copy went unheard | The record is still held to the oracle, and no reader may get the spike |
| Timed seeds cut only delays of 2 ms or more | Real time is not promised for shorter loops |
