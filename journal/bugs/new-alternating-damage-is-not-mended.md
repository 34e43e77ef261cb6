# Three bad bytes in a page's two copies are not mended

- **Found by** a model, as tester `copies`.
- **How it showed.** With damage at 30% and 70% of one copy and 50% of the other, the run could not be resumed.
- **Cause.** Mending changed from one copy to the other only once in a record, and a page's weights are one record.
- **Fix.** If the copies differ in up to ten places, every choice between them is tried against the checksum. The work doubles with each place, so beyond that one change is tried, as before.
- **Why no more.** Each place is a choice between two values, both of which are possible weights, and only the record's one checksum can tell. XXH3 does not come apart by place, so n places take 2ⁿ hashes of up to 1 MiB:
  24 take minutes and 40 a year. Beyond 64 a wrong choice is expected to pass as well, so no search could be trusted. Any other limit would only move the line. A checksum for each sector would need a new format for pages,
  and would fail alike within a sector. With every copy damaged, what is promised is that the run stops and a fork recomputes the state, and that holds.
- **Tests.** `test_damage_that_alternates_between_a_pages_copies_is_mended`, expected to fail for 14 places, and `test_a_fork_recomputes_a_page_whose_copies_cannot_mend_each_other`.
- **Cost.** Up to 8,192 hashes of a record that cannot be mended.
