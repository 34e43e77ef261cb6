# Damage on a former holder fails `verify` for the rest of the run

- **Found by** a model, as tester `disks`.
- **How it showed.** A bad byte in a chunk that a node had got as a substitute.
- **Cause.** A live node mended only the streams that it held.
- **Fix.** It fetches any damaged chunk, snapshot or kept page that `verify` finds on its disk, whoever holds the stream.
- **Test.** `test_copies.py::test_damage_on_a_former_holder_is_repaired_or_dropped`.
- **Cost.** None.
