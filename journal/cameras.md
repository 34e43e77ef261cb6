# Cameras and silent sensors

## Silent sensors

Each sensor had an entry for every stride, and a ring of outcomes of 512 KiB in every member and snapshot, even if it never spoke. Now one seal stands for all sensors that have no sample in the same ticks, and the ring is made by the first sample.
Only a paced run does that: in lock-step, interventions must be sealed after the sensors. A new kind of entry would have been ignored without a word by the ten places that read seals. A seal with samples stays single, so only the six that follow sealed marks had to change.

`benchmarks/cameras.py silent 100 --ticks 3000` stored 12.8 MB before and 1.3 MB after, against 0.6 MB for one sensor, in one run each on a busy machine. Its cores did not fall: 1.40 and 1.48, against 1.08. Each sensor still has its own sealer and frames.

## Cameras are not mended

`benchmarks/cameras.py frames 2`, on a busy machine: 89 of 186 frames refused and 9 elections in 4,000 ticks. The members' own threads had 46% of all samples of the profile.
Packing and unpacking whole numbers were 20 points of those, and copying and page faults most of the rest. That thread sees each frame at least eight times:

1. It decrypts, unpacks, checks and hashes the offer.
2. The leader packs it again, and sends it to both followers. At over 256 KiB that takes the path of a catch-up.
3. All three unpack, hash and copy it when they apply the entry.
4. All three send it, unpacked, to both holders, over the connection that also carries heartbeats. A holder's own thread decodes that to check it.
5. Each snapshot has the last 512 ticks or more.

## The design, which is not built

- A large sample stays in the bytes that the client packed. It is checked and hashed once, on a job's thread, and written to a file of samples on each member, in a lane of its own.
- A follower's witness says that it has *synced* that hash. The leader seals the hash as accepted only once two members have, so the entry is small, and `accepted` still means two disks. A late one is logged as its hash.
- Holders fetch the bytes from one member at once, on the bulk channel, and use them when the seal names their hash. They turn to another member as a link [turns to the other side](dense-connectomes.md).
- The window and the snapshots hold hashes. That is also what bounds a member's memory, which today is in no budget.
- The hard part is the rest of the sample's life: each chunk of the log needs its file of samples in repair, `verify`, a change of members, a founding, the archive, forks and `gather`, and in the simulation's audit. Writing the samples into the chunk when it is closed would leave all of those as they are, and only the open chunk would need care.

Cheaper steps that change no format: send sensors' frames packed, hear a wide sensor from one member, and vectorize the packing.
