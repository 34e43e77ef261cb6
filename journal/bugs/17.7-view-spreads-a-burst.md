# The view shows spikes in a silent stretch

- **Found by** a model, as tester `user`.
- **How it showed.** In an unpaced run, a burst of 100 ticks was drawn over 7,000, at a fiftieth of its rate.
- **Cause.** A `Save` had one count of spikes, and may span thousands of ticks.
- **Fix.** One that touches over two blocks also has each block's count, and a fork inherits those. Shorter saves were ruled out, since each costs a commit.
- **Test.** `view_shows_spikes_in_a_silent_stretch` and `ALongSaveHasTheSpikesOfEachBlock`.
- **Cost.** A trailing member of `Save`, with 4 bytes a block. Runs of earlier releases are drawn as before.
