# With one member down, a reader lacks the input log's last entry

- **Found by** a model, with `myelin_sim --commands`: seeds 9100229 and 9400045.
- **How it shows.** A reader of a run without a leader ends one entry short of what an earlier reader got. It has every tick.
- **Cause.** By reading: only the absent member has stored that the entry is committed. Readers doubt for such entries only if they hold a save, or a sample of a saved tick.
- **Not mended.** Reading on could give an entry that a later leader drops. Doubting for every entry would refuse most runs that lost power, while one member is away.
- **Test.** `sim.commands_lose_a_last_note`, which may fail in that way.

**Mended in 0.3.0.** Readers take every kind of entry past the commit mark, late markers too. [What stays](../all-three-members.md#what-no-rule-gives) takes a lost disk as well.
