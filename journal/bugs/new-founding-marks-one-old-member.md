# A founding marked only one old member, and the other two passed for the run

- **Found by** a model, as tester `operator`. It came with c733931.
- **How it showed.** One member was retired, and another's disk was full during a `resume`. When the first was listed again and only those two were up, an older copy of the run's folder read short with status 0, and `resume` saved other spikes.
- **Cause.** A founding went on past a failed disk if all listed others took part, even if a retired member had missed it too. And the rule counted a member that had been written off as soon as it was listed again.
- **Fix.** A founding passes over a member's disk only if its log has written off every retired fellow member. One that is written off counts as in rule 3, whether it is listed or not.
  The test then showed another route: a second attempt began from the first one's seed, and so checked the marks of that seed's members, not of the old log's. It now has no exemption from the rule for first seeds.
  And by reading, the repair wrote a member off on one disk, and not on the full one. So an outsider's log has it only once every member's has, and only that lets one member go on alone.
- **Tests.** `test_a_founding_beside_a_retired_member_and_a_full_disk_leaves_no_two_to_pass_for_the_run`, `Quorum.AMemberThatWasWrittenOffKnowsOfNoFoundingThoughItIsListedAgain`.
- **Cost.** If a member's disk fills before the repair has written a retired one off, `resume` needs room on that disk, or `--without`.
