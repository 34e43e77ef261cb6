"""Between runs, one node looks after the stored runs, and the others do not call each other."""

import contextlib
import signal
import time
from pathlib import Path
from statistics import median

from lab import ON_CLUSTER, Lab
from small_models import pacemaker
from verdict import promise

NODES = 40
LONGEST_PATIENCE_S = 2 + NODES / 10  # before a node takes over


def sockets_of(node):
    count = 0
    for descriptor in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            count += descriptor.readlink().name.startswith("socket:")
    return count


def test_nodes_do_not_all_call_each_other_after_their_first_run_or_a_pause(cli):
    def usual_sockets():
        time.sleep(2)
        return median(sockets_of(node) for node in lab.nodes.values())

    lab = Lab(cli, NODES).start()
    time.sleep(LONGEST_PATIENCE_S)
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 100, *ON_CLUSTER)
    after_the_run = usual_sockets()
    lab.signal(signal.SIGSTOP)
    time.sleep(LONGEST_PATIENCE_S + 1)
    lab.signal(signal.SIGCONT)
    after_the_pause = usual_sockets()
    print(after_the_run, after_the_pause)
    with promise():
        assert after_the_run < NODES * 2 // 3
        assert after_the_pause < NODES * 2 // 3
