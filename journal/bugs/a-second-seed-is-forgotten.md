# A founding's entries were read, and later left out

**Symptom.** `resume` was killed when two members had the new log, and a reader got the entries that the founding had added. A later reader ended before them. No tick or input was missing.

**Cause.** Only the second seed calls them committed, and the first keeps the old mark. In one history the next founding began from the first seed, as both have the same position. In another the second seed's disk was emptied.

**Fix.** Of two seeds, the later one is the newest log. And readers take a first seed whole if every log's disk has its number and an old member has lost its log.
That alone made the entries vanish again once the repair had copied the seed, so readers also take it whole when two disks have it undamaged.

**What is left.** A second seed that is set back to an intact older log, or was on a new member, leaves no trace. Readers then lack those entries until the founding is completed.

**Found** by `myelin_sim --commands`.
