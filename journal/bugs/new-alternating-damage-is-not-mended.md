# Three bad bytes in a page's two copies are not mended

- **Found by** a model, as tester `copies`.
- **How it showed.** With damage at 30% and 70% of one copy and 50% of the other, the run could not be resumed.
- **Cause.** Mending changed from one copy to the other only once in a record, and a page's weights are one record.
- **Fix.** If the copies differ in up to ten places, every choice between them is tried against the checksum. The work doubles with each place, so beyond that one change is tried, as before.
- **Test.** `test_damage_that_alternates_between_a_pages_copies_is_mended`.
- **Cost.** Up to 8,192 hashes of a record that cannot be mended.
