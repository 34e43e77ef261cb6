# Streams and the ROS node did not outlast an outage

- **Found by** a model, as tester `record` and as tester `robots`.
- **How it showed.** After 10 s without nodes, a stream kept raising though they were back. The ROS node exited after a minute of an outage, or after 5 s if it started in one.
- **Cause.** Nothing cleared a stream's error. The node let `RunError` through from calls that only meant to look.
- **Fix.** An error is thrown once, and the search goes on. The node waits for the first word without a limit, and ignores a look that fails.
- **Test.** `Reading.GoesOnAfterAnError` and `Reading.ForgetsAnErrorThatHasPassedUnseen`; the cases `stream_never_reads_on_after_an_outage`, `ros_node_exits_in_an_outage` and `ros_node_gives_up_on_a_halted_run`.
- **Cost.** A stream that nobody reads keeps asking, once a second.
