# Beside two full disks, a founding took its own number for a rival's

- **Found by** a model, as a tester, and again by the model that mended it.
- **How it showed.** A run on five nodes had been stopped beside two full disks. `resume` then refused, and asked for those two nodes, though all three members were sound.
- **Cause.** The founding began again when the disks failed. Its first seed loses to the complete founding of the `stop`, so its number on the other nodes looked like that of a founding which a silent node might hold.
- **Fix.** The rule disregards the number that the asking command has itself begun.
- **Test.** `FoundingAnew.ACommandThatBeginsAgainDoesNotTakeItsOwnNumberForARivals`.
