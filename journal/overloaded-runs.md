# Runs that are overloaded for good

## The problem

Two tests of `lab` with its rover, on nine and on six nodes, stood still on a crowded machine. Confined to one or two cores, they failed six times out of six.
One run saved 1,120 ticks in 261 s. [A late run's measures](late-runs.md) had been made for bursts, which end.

| seen in the real processes | change |
|---|---|
| Up to 2.8 MB lay unread on a connection to a member, ahead of the election's messages. The guard against backlogs does not see the kernel's buffers | Once saving lags by 1 s, a report asks for a receipt. A receiver that owes one gets a report only every 300 ms |
| Each new leader acted on old reports of "it hears no leader". In the end one node computed all 40 modules | After a time without a leader, such nodes have 3 s to hear of the new one |
| A tenth of the core went to walking over the unsealed samples, for every offer that could not reach the leader | `pass_on` keeps its place |
| With those mended, slow leaders handed over every 5 s, and a new member did not catch up in four minutes | Unless a live sensor waits, a leader stays while a member catches up |

The following came from reading the code. They apply once the last saved tick was over 2 s late (`RunContext::far_behind`), about twice the worst of the simulated bursts.

- The members have the patience of a run without sensors, and no seat moves for stalls.
- A member in trouble keeps its seat for 5 s. In two runs on one core, a starved one passed for silent just before another really failed, and the unfinished change of members halted the log.
- A report names no more blocks than three moves of the saved mark take in.
- No node is found too slow for computing later than its twin, and no stand-in is called. Many nodes that fall silent together get 3 s.
- With two computing copies, a module goes home once its copy there is complete, without drawing level first.

The price is that such a run takes 120 ms to replace a lost leader, and keeps a truly slow twin.

## Options

[Sending fewer reports by the leader's silence](bugs/reports-crowded-out-elections.md) also held them back from members that were reading, and says nothing of a follower's queue.
Receipts in every run would cost messages that a punctual run does not need.

## Results

The changes were run together, so what each gains by itself is not measured. Without the last row of the table, the same machine gave:

| | before | after |
|---|---|---|
| six nodes on one core: the first 1,500 ticks | 106 s | 12 s |
| on two cores | 70 s | 5 s |
| nine nodes on one core: ticks saved in about four minutes | 1,120 | 19,488 |

On one core the lead still changes every 5 s, at a cost of about a second.
