# A stop took a busy member for absent, and advised giving it up

- **Found by** `test_a_halted_camera_run_can_be_stopped[bad]`. With six copies on two cores it failed 10 times of 12.
- **Cause.** The stop's first look gave each node two seconds, and was final. A node that has just restarted with a log of 105 MB held up its loop for 0.36 s at a stretch without being starved,
  and a new connection takes several turns of that loop. Most failures were "no node answers". The broken connection that the others named is only the link's last error.
- **Fix.** Before it refuses, a stop tries again and allows ten seconds to the nodes that it needs, unless they refuse connections. A refusal for a paused or cut-off node so takes ten seconds longer.
  `resume` already tried for that long.
