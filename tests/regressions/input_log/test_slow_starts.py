"""A run begins though its command is held up."""

import signal
import time

from commands import await_folder
from lab import ON_CLUSTER, Lab
from small_models import ring
from verdict import promise


def test_a_command_does_not_count_its_own_pause_as_the_members_silence(cli):
    lab = Lab(cli).start(0)
    command = cli.start("run", cli.write(ring()), "--out", "run", "--ticks", 100, *ON_CLUSTER)
    await_folder(cli, "run")
    command.wait_for("waiting for the input log")
    command.signal(signal.SIGSTOP)
    lab.start(1, 2)
    time.sleep(9)  # longer than it waits for a second member
    command.signal(signal.SIGCONT)
    with promise():
        command.wait()
