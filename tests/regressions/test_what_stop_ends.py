"""`stop` ends the run that it is given, and no other."""

import signal
from pathlib import Path

from commands import ENDLESS, saved_if_any
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import pacemaker
from verdict import promise


def test_stop_ends_a_resume_that_is_still_starting(cli):
    lab = Lab(cli, 4)
    launcher = cli.folder / cli.write(f'#!/bin/sh\nexec {cli.program} "$@"\n', "launcher")
    launcher.chmod(0o755)
    lab.start().launch_with(launcher)
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 100, *ON_CLUSTER)
    # The resume is held up as it starts a node, before it has given the others any order.
    lab.kill(3)
    launcher.write_text("#!/bin/sh\n[ -e held ] || kill -STOP $PPID\ntouch held\n")
    resume = cli.start("resume", "run", "--ticks", ENDLESS)
    wait_until(Path("held").exists, "it is starting the node")
    lab.start(3)

    assert "stopped at saved tick 100" in cli("stop", "run").stderr
    resume.signal(signal.SIGCONT)
    wait_until(lambda: resume.process.poll() is not None or saved_if_any(cli, "run") > 100, "it has decided")
    with promise():
        assert resume.process.poll() == 1
        assert "stopped with 100 ticks saved" in resume.stderr()
    cli("resume", "run", "--ticks", 200)
