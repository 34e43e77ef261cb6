# A dead or hopeless member kept its seat, and pages never arrived

**Found** by a model, as tester `core` and `admitted`.

**Symptom.** A late run kept a dead member for 6 s, and a member on a slow link never voted again, so the next fault halted the log. Over a link that was reset every 2 s, a stand-in got no page.

**Cause.** A late run took every silent member for starved. A member that answered was never replaced. A page or shipment of up to 2 MiB was one message, which began anew with each connection.

**Fix.** Only a member whose connection stands counts as starved. One that has answered for 30 s without a vote is replaced. An asker that has lost a file gets pieces, and one that makes no headway gets small shipments.

**Test.** `OverloadedRunTest`, `SeatWatch`, `SlowLink` and `ShipperTest`, and the cases `late_run_keeps_a_dead_members_seat`, `member_on_a_slow_link_never_catches_up` and `pages_never_cross_a_link_that_is_reset`.
