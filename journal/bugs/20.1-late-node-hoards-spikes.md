# A late node hoards the spikes of a sender that is ahead

- **Found by** a model, as tester `bursts`.
- **How it showed.** Two overloaded nodes under a limit of 512 MB grew by 60 MB a second, while a retina on other nodes kept time.
- **Cause.** A sender may be 32,768 ticks past the saved mark, and its receivers decoded and kept all of it.
- **Fix.** A node cancels a link that has more than its share of 64 MiB waiting, and subscribes again once half is used. The sender keeps every tick that is not saved, so nothing is lost.
- **The sender** then took 1,012 MB, since its own track of those ticks was in no budget. It now counts four bytes for each unsaved spike that it has sent. In one run the four nodes then had 177 to 200 MB. Only the case tests this.
- **Tests.** `InletsTest.ASenderThatIsFarAheadIsHeardAgainOnceHalfOfItsSpikesAreUsed`, `bursts/late_node_hoards_spikes_beyond_its_memory`.
