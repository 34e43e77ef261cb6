# With two zones, one broken link leaves the run in one

- **Found by** a model, as tester `y-core`.
- **How it showed.** The larger zone's loss took up to 25,000 saved ticks and 2,383 accepted samples, in three cases. The link between the followers was cut. Or that between the leader and the third member was, after that member had been noted as slow, or beside a spare in the larger zone.
- **Cause.** The link was blamed on the third member, which then was neither awaited nor stored anything. And the other member asked for the lead neither for a slow one, nor once the spare had taken the seat.
- **Fix.** Of two ends that have lost as many links, the one that spreads the log is spared, also if it is slow or the leader changes. If it is blamed all the same, samples still wait for it. A member asks for the lead for any such node that it hears, seated or not, and for a slow one if that alone hears no leader.
- **Tried.** Without the rule for a change of leader, the new one took over the blame from the note, and the modules stayed in one zone.
- **Test.** `LogSpreadTest` and `LogInOneZoneTest`. The cases `cut_between_followers_drops_the_hold_of_two_zones`, `spare_keeps_two_zones_apart_beside_a_cut_link` and `slow_verdict_keeps_two_zones_apart_beside_a_cut_link` give the repair a fixed time, so they run with `TIMED=1`.
- **Cost.** The larger zone's follower loses its modules in place of the third member.
