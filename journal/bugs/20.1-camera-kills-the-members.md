# A camera's samples get the members killed (open)

- **Found by** a model, as tester `limits`.
- **How it showed.** 640 × 480 frames at 30 a second killed two or three members of 300 MB within 2 s. `check` planned 11 MB.
- **Cause.** The input log is in no budget. The sealer's bounds are constants, samples ahead of the clock are bounded only in ticks, and recent seals and chunks stay in memory.
- **Why it is open.** No fix was tried. A model does not say how often a sensor sends, so `check` could only refuse cameras that work today. A bound in bytes has to cover offers, seals, snapshots and chunks on all members at once, and push back on senders: a redesign of the input log's memory.
- **Tests.** `limits/camera_kills_all_three_members`, an expected failure.
