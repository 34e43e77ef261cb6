# A model, checkpoint or live snapshot never arrived over a link that kept breaking

- **Found by** a model, as a developer, from a lead of 6.6.
- **How it showed.** At 8 to 10 Mbit/s with a reset every 2 s, `run` named the nodes that had not opened it and waited, saving waited for a stand-in, and a damaged snapshot stayed so. Without the resets all three passed.
- **Cause.** `Open` and `FileCopy` were single messages. A checkpoint went in pieces, but its sender never heard how many had come.
- **Fix.** The asker of a checkpoint answers each piece with a receipt. The sender goes back to a gap, and begins a repeated transfer there. A command's `Open` and a snapshot of over 512 KiB go as parcels (`protocol/large_messages.h`).
- **Test.** The three `..._over_a_link_that_breaks_sooner_than_...` in `test_transfers_beside_a_run.py`, and `ShipperTest.ALargeCheckpointArrivesThoughFewMessagesInARowDo`. The two `View.ALargeSetup...` tests now fetch the parcel, and count the same `Open`s as before.
- **Cost.** Protocol 3 has two new uses of its messages: a `StatePiece` without bytes, and a `ParcelPiece` at a parcel's end. A parcel moves at most 1 MiB in a round trip, and needs five to get there. A founder's `Open` begins anew once, since it says something else after the first lost connection.
- **Not covered.** A shipment of blocks and smaller checkpoints (about 2 MiB), a page, a piece of a synapse list, and the setup that one node hands another are still single messages.

## Paused nodes kept a large setup from the others

- **Found by** a model, as tester `parcels`. With three nodes paused early in fetching theirs, no other got its own, and nothing was saved until they woke.
- **Cause.** Three are sent at a time, and a turn had no end.
- **Fix.** A node that asks for no piece in 5 s no longer counts among the three. Its parcel stays in the command's memory.
- **Test.** `View.NodesThatStopFetchingALargeSetupKeepItFromNoOther`.
