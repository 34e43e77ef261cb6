# Cameras and silent sensors

## The problem

`benchmarks/cameras.py frames 2`, on a busy machine: 89 of 186 frames refused and 9 elections in 4,000 ticks. The members' own threads had 46% of all samples of the profile.
Packing and unpacking whole numbers were 20 points of those, and copying and page faults most of the rest. That thread saw each frame at least eight times:

1. It decrypted, unpacked, checked and hashed the offer.
2. Frames are ticks apart, so their seals wait for deadlines. Both followers therefore bore witness to every frame, whole, on the connection of their votes.
3. The leader packed it again, and sent it to both followers. At over 256 KiB that took the path of a catch-up.
4. All three unpacked, hashed and copied it when they applied the entry.
5. All three sent it, unpacked, to both holders, over the connection that also carries heartbeats.
6. Each snapshot had the last 512 ticks or more, unpacked.

## Where a sample lives

| design | new places | |
|---|---|---|
| The log has hashes, and each member a file of samples | A file beside each chunk, and one beside the open log | Repair, `verify`, a change of members, a founding, the archive, forks, `gather` and every offline reader would have to learn of them. Not built |
| The same, but a chunk gets its samples when it is closed | The open one | Still in elections, catch-ups, foundings, kept logs and the reading of a halted run. A leader could inherit a hash whose bytes only a silent member has. Not built |
| **Only the wire has hashes** | None | A follower makes the entry whole before it takes it, so no rule of the consensus and no file changes |

The third costs one thing that the others do not: the bytes are synced after the seal, not while it waits for the deadline. That is one write of a frame in each commit.
Its hash is of the whole entry, and the consensus checks it, so a mistake in the sealer can cost time but not make two logs differ.

## What each step gained

[The manual](../docs/operations/performance.md#cameras) has the figures of all steps together. In turn with those runs, the code before finished none of the camera runs within the 14 s that each had with its replay. Its event runs ended before their receipts came.
100 silent sensors took 1.02 to 1.24 cores before, against 0.81 to 0.88 for one: that gap has not clearly shrunk. The rover's path, by `sensor_path.py none --ticks 5000`, had 0, 3 and 222 late ticks before and 0, 0 and 11 after, with no sample refused.

- **Samples stay packed.** This is most of the gain. On the busy machine, in one run each of 4,000 ticks, two cameras went from 9 elections and 3,847 late ticks to none and 48, and from 1,003 MB stored to 471. 30 million events a second had not finished, and now had one late tick.
  Unrolling the packing for each width took a frame from 1.9 ms to 0.5 ms, and unpacking from 0.44 ms to 0.26 ms.
- **Outlines, mentions and one supplier** were not timed apart, and loopback hides what they are for. By count, a frame crosses the network 3 times from the client and at most twice to holders. Before, it also went twice as a witness, twice in the log, and up to 6 times to holders at 3.5 times the size.
- **Checking and hashing stay on the member's own thread,** and a frame is unpacked there twice: as an offer, and for its fingerprint when the seal is applied. That is about 0.6 ms a frame. Moving it would have put a queue between an offer's arrival and its verdict.

Blocks of runs before numerics 4 keep plain samples. A page's name is a hash that covers its block's intake, so two copies of an old run could otherwise have named one page differently.

## Memory

With a share for each place, `tests/cases/limits/camera_kills_all_three_members.py` passed once at a peak of 253 MB of 300, and failed on the next try, at a load of 47. A trace of the large allocations at the peak showed what the shares had missed:

| MB | what | remedy |
|---|---|---|
| 85 to 155 | free, in the threads' arenas | trimmed while the share is small |
| 40 to 90 | two copies of the log while its file was written anew | written from where it lies |
| 50 to 67 | tails, whose budget took the member's memory for spare | counted in the plan |
| 50 | a catch-up, gathered until it was whole | taken piece by piece under the same ballot |

The peaks were then 180 to 202 MB, and 132 to 214 MB under a flood of 245 MB a second. In that flood only 3% of the frames were accepted, since the client kept sending what the members had no room for. With 2 MiB of those in each round it is 7%, where the share would allow about a quarter. Late frames are logged whole, and take the rest.

Snapshots could leave large samples out, and point into the last chunk as a backlog does. That would save about 90 MB and a fifth of the writes. But a new member copies chunks from the first on, so after hours it could not feed a camera for hours.

## Silent sensors

Each sensor had an entry for every stride, and a ring of outcomes of 512 KiB in every member and snapshot, even if it never spoke. Now one seal stands for all sensors that have no sample in the same ticks, and the ring is made by the first sample.
Only a paced run does that: in lock-step, interventions must be sealed after the sensors. A new kind of entry would have been ignored without a word by the ten places that read seals. A seal with samples stays single, so only the six that follow sealed marks had to change.

`benchmarks/cameras.py silent 100 --ticks 3000` stored 12.8 MB before and 1.3 MB after, against 0.6 MB for one sensor, in one run each on a busy machine. Its cores did not fall: 1.40 and 1.48, against 1.08.

The rest was cache misses in each sensor's sealer and window, and a frame for each. Now an idle sealer is polled once a tick, a quiet window is two numbers, and one task tells the tick path of all.
Followers' idle sealers could sleep for good, but one that took over would then first wait out its grace. Each sensor still has its own null frames, from all three members.
