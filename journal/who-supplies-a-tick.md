# Who supplies a tick in lock-step

## The problem

`step` and `send` each offered ticks to the input log on their own, and the first offer to arrive won. A first step began wherever the seal happened to be. So ten `send`s and a
`step(10)` ended at tick 10 or 20, by how long the script paused. A sample that arrived behind a step's "no sample" shared its answer, and was called accepted. `step` did not wait
for its answers, so a refusal surfaced in a later step, and in all after it.

## The rule

The first call that names a sensor's tick supplies it. One object in each connection takes all calls in order and knows what it has supplied, so on one connection nothing is left to the network.

| choice | instead of | because |
|---|---|---|
| `send` never moves `tick()` | a step begins after what is supplied | With one camera, sending a step's events and then stepping would skip those ticks |
| A step waits for its answers | returning on the actuators' values alone | Nothing else can promise that its samples are in the log |
| A step with samples first asks the leader what is sealed | a transaction over several sensors in the log | A long step is streamed, so it cannot be one entry. The question costs a round trip and no sync |
| Only the leader answers | any member | A follower can see a commit first, and the leader's status would then lack a sample that has a receipt |
| A step's sample displaces an unanswered `send` of another connection | the first to arrive | A sample behind a gap is not sealed, so the question cannot see it, and the step would fail halfway |
| `elsewhere` names the sensors of other programs | a step never closes a sensor that someone else has sent to | That someone's first sample would race with the first step |

Two connections that supply one sensor at the same moment still race. No rule can order them, so both are told the truth.

## Arrays

A list of samples means one for each tick. A 2-D array of integers for a sensor of spikes is refused, since `(x, y)` events look the same. A frame of 0 and 1 that is not Boolean is
valid as indices, so it is recognised by its length and its many zeros. That is a guess, which is why it needs 8 channels or more, and why the input log does not make it.

## Cost

A step now takes a sync, which short steps used to overlap with the sensor's delay. Milliseconds for a step of a small loop with a delay of 10 ticks, over 500 steps, three runs of each
in turn, on one machine of 32 cores with a load of 20 or more:

| ticks in a step | before | after |
|---|---|---|
| 1 | 0.21 to 0.24 | 2.4 to 3.6 |
| 5 | 0.63 to 1.1 | 3.1 to 3.7 |
| 20 | 1.8 to 3.1 | 3.9 to 4.1 |

With a load of about 16, all three took 1.4 to 2.2 ms after the change. `send` with `actuator()` still overlaps. Not tried: letting a step return once the leader has proposed its samples. That
saves the sync, but a new leader could then give their ticks to another connection.

Mean ms for a step, with 200 neurons and a delay of 20 ticks, three runs in turn at a load of 30:

| ticks in a step | c06a77d | with the rule |
|---|---|---|
| 1 | 0.06 to 0.07 | 1.35 to 1.52 |
| 20 | 0.80 to 0.87 | 1.49 to 1.85 |

Of about 1.7 ms, the question takes 0.2 (a step without samples asks none), the disk 0.7 (the same run in `/dev/shm`), and wake-ups of threads the rest. Neither of the first two can go while
"a refused step supplies nothing" and "a step that has returned comes first" hold, so both stay. Against a replay, steps of 20 ticks take 1.14 to 1.29 with 40,000 neurons, where c06a77d took
1.05 to 1.20. A lighter brain cannot hide the sync: 2.7 with 16,384 Poisson sources, where it was 0.9.

## When a node is killed

A step waited 123 to 136 ms if the leader was killed or paused. Members had the patience of an idle run, since only paced ones counted as live, and the client then found the new leader, and offered
again, by periods of 25 ms. Now a lock-step run is live for a second after each seal, a waiting step asks all members, and offers are repeated as soon as another leads. That gave 7 to 25 ms.
The price at a load of 40 was up to 5 needless take-overs in 500 steps, with no change in the median that showed above the noise. Losing another node still costs 3 to 47 ms, as before.
