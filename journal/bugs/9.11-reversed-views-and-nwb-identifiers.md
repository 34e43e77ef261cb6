# A reversed view, and NWB files with one identifier

Both were found by a model, as a tester.

- **`cells[::-1]`** was set downwards and read upwards, because slices skipped the sorting that lists get. One with a negative step is now sorted, with the same warning. `test_pynn_views.py`.
- **The identifier** was the run's id and the ticks. Adding the modules would still leave files that differ in their metadata, or come from two copies of a run that went on differently,
  so it now ends in a random UUID. `test_nwb_identifiers.py`.
