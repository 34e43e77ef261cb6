# A model, checkpoint or live snapshot never arrives over a link that keeps breaking (open)

- **Found by** a model, as a developer, from a lead of 6.6.
- **How it shows.** At 8 to 10 Mbit/s with a reset every 2 s, `run` names the nodes that have not opened it and waits, saving waits for a stand-in, and a damaged snapshot stays so. Without the resets all three pass.
- **Cause.** `Open` and `FileCopy` are single messages. A checkpoint goes in pieces, but `Fetch` cannot say how many have come.
- **Fix.** None was tried. The first two could go as parcels, and `Fetch` could name the tick, length and hash of what has come. Each changes the protocol, and a founder's `Open` must still come over its first connection.
- **Test.** Three in `test_transfers_beside_a_run.py`, which are expected to fail.
