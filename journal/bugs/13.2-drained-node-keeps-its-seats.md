# 13.2 A drained node kept its seats, or got new ones

- **Found by** a model, as the tester of shared clusters.
- **How it showed:** with a drained member stopped, a stored run could not be resumed, and with two it could not be read. `stop --without` gave a seat and modules to a drained node.
- **Cause:** the repair copies a stored run's input log, but does not move the seat. A founding knew of drained nodes only if the command told it, which only `resume` did.
- **Fix:** a node tells every founding that it is draining. It takes part, so its old log is marked, and gets no work. The drain founds each stored run's log anew without the node, and is refused while another member is down. On three machines the seat stays, since nobody could take it.
- **Tests:** `sharing/drained_node_is_still_needed`, `sharing/stop_gives_work_to_a_drained_node`, `test_a_stored_run_does_without_all_its_first_members_though_they_stay_listed`.
- **Cost:** one founding for each stored run in which the node has a seat.
