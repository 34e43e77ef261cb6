# A note past the end changed after it was read

**Symptom.** The leader of an ended run lost its quorum, and had logged two notes that no other disk got. With one member away, a reader was given them. That disk was then emptied, and a resume logged other entries in their place.

**Cause.** Beside an absent member, readers took the newest log whole, since that member might have completed the commit. But it might as well return without them.

**Options.** The two that answer cannot tell which it is. Refusing would make an ended run unreadable with one member away, for the sake of a note. Giving the note lets the record change. Leaving it out hides it only until the member is back.

**Fix.** With a member of an ended run away, readers get what is known to be committed, and what two disks have.

**Found** by `myelin_sim --commands`. It had been put down as something that no rule gives.
