# A refused `stop` takes the one member that it reaches out of a live run

- **Found by** a model, as tester `y-clients`.
- **How it showed.** With one node dead and the operator cut from the leader, `stop` failed, and the run saved nothing more.
- **Cause.** `stop` took the run for led only if two followers named the leader. Otherwise it began a founding.
- **Fix.** One follower is enough. That alone made `stop` refuse a halted run, as tester `z-fix` found: a lone survivor named its dead leader for good. It now names none after 300 ms without a bulletin, and a named leader that answers without leading does not count.
- **Test.** `refused_stop_beside_one_member_freezes_the_run` and `stop_takes_a_dead_leader_for_a_live_one`.
- **Cost.** None.
