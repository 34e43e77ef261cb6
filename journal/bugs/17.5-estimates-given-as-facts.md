# An estimate or an old status was given as a fact

- **Found by** a model, as tester `robots` and as tester `admitted`.
- **How it showed.** The ROS node said `ended` in an outage and then drove on. `/metrics` called a dead run `running`. `tick()` passed the end after `stop` had returned. In an outage `saved()` gave less than another connection had read.
- **Cause.** The clock's estimate runs on without any node, and the last status was used however old it was.
- **Fix.** Only the nodes' word makes the ROS node say `ended`. A status is `unknown` after 3 s of silence. Python's `stop` brings its process's connections up to date; one in another process hears of it with the next status. `saved()` waits 15 s for an answer, and then raises. While only a minority answers it can still be behind.
- **Test.** The cases `ros_robot_drives_again_after_ended`, `metrics_call_a_dead_run_running`, `tick_passes_the_end_of_a_stopped_run` and `saved_is_behind_a_reader_in_an_outage`.
- **Cost.** `saved()` no longer answers in an outage of all nodes, so `test_in_an_outage_the_saved_mark_is_not_behind_its_own_reader` now expects the error.
