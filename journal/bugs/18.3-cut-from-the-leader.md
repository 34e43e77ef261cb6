# A client that could not reach the leader was stuck

- **Found by** a model, as tester `robots` and as tester `clocks`.
- **How it showed.** `ticks()` never began. With `delay - deadline` under 5, 80% of punctual samples were refused. A refused `stop` froze a healthy run for a minute.
- **Cause.** Waiting for the start took the leader's own word. Such a sensor has no grace, and so no witnesses. `stop` found no leader, and told the other nodes to leave before it knew that it lacked a member.
- **Fix.** The word of both followers counts. Offers name a silent leader, and the followers pass them on at once; asking for another leader, as lock-step does, takes seconds. `stop` asks for a hand-over, and starts no founding beside a leader that both others follow. A machine that reaches only one member still starts one.
- **Test.** `Sending.OffersNameALeaderThatHasFallenSilent`; the cases `paced_robot_cut_from_the_leader_never_starts`, `punctual_samples_are_refused_beside_a_short_delay` and `refused_stop_freezes_a_healthy_run`.
- **Cost.** While the link is down, the leader gets each sample from both followers.
