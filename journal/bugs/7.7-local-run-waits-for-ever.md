# A local run waits for ever, and the greatest `--link-delay` never starts

- **Found by** a model, as testers `review` and `stress`.
- **How it showed.** With TLS 1.3 ruled out in `openssl.cnf`, "waiting for the input log" had no end. `--link-delay 1000+1000` failed after 20 s.
- **Cause.** Local nodes counted as starting without a limit. A member's measured round trip grows by half with each answer, so no leader outlived its first seconds.
- **Fix.** Myelin sets its own TLS versions. A local start fails after a minute with each connection's error, and the progress line names the members that it waits for.
  Elections, the time-out and the command's wait allow for the link delay.
- **Test.** Three in `test_command_limits.py`.
- **Cost.** A dead node is noticed later by the `--link-delay`'s jitter.
