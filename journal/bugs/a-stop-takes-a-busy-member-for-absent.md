# A stop took a busy member for absent, and advised giving it up

- **Found by** `test_a_halted_camera_run_can_be_stopped[bad]`. With six copies on two cores it failed 10 times of 12.
- **First cause.** The stop's first look gave each node two seconds, and was final. A node that has just restarted with a log of 105 MB held up its loop for 0.36 s at a stretch without being starved.
- **Second cause.** We took that for all, and the test then failed 6 times of 6, after 300 s. A command whose connection breaks returns as another peer. The node dropped its repeated request as it was busy,
  sent the answer to the old peer, and read the log anew. So no answer got through once a read took longer than a connection lasted.
- **Fix.** A node answers all who ask the same thing while it works. Before a stop refuses, it tries again and allows ten seconds to the nodes that it needs, unless they refuse connections.
  A refusal for a paused or cut-off node therefore takes ten seconds longer.
