"""Of commands that start at once on the same nodes, one runs, and the others wait or are refused."""

import signal
import time

import pytest
from commands import ENDLESS, begin, finish
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells, module
from verdict import promise


def listed_ring(size=8):
    """Only a module's two homes get its synapses from the command."""
    text = "".join(module(f"m{index}", cells("p", 8, "IF_curr_exp")) for index in range(size))
    for index in range(size):
        text += f'\n[[projection]]\nfrom = "m{index}"\nto = "m{(index + 1) % size}"\n'
        text += "connect = { list = [[0, 0, 0.5, 10], [1, 1, 0.5, 10]] }\n"
    return text


def start_together(lab, *commands):
    """The nodes' first answers reach them all at once."""
    lab.signal(signal.SIGSTOP)
    begun = [begin(lab.myelin, *words) for words in commands]
    time.sleep(0.2)
    lab.signal(signal.SIGCONT)
    return begun


def launch(out, ticks, cluster="cluster.toml"):
    return ["run", "model.toml", "--out", out, "--ticks", ticks, "--even", "--cluster", cluster]


@pytest.mark.parametrize("with_resume", [False, True])
def test_one_of_three_commands_at_once_succeeds_and_none_hangs(cli, with_resume):
    lab = Lab(cli, 9).start()
    cli("run", cli.write(listed_ring()), "--out", "first", "--ticks", 64, "--even", *ON_CLUSTER)
    for turn in range(4):
        third = ["resume", "first", "--ticks", 128 + 64 * turn] if with_resume else launch(f"c{turn}", 64)
        begun = start_together(lab, launch(f"a{turn}", 64), launch(f"b{turn}", 64), third)
        results = [finish(command, 30) for command in begun]
        with promise():
            assert any(result.returncode == 0 for result in results), results
            for result in results:
                assert result.returncode == 0 or (
                    result.returncode == 1 and "another run" in result.stderr
                ), results


def test_of_two_clusters_that_share_a_node_one_runs(cli):
    lab = Lab(cli, 7).start()
    for file, lab.listed in [("a.toml", [0, 1, 2, 3]), ("b.toml", [4, 5, 6, 3])]:
        lab.write(file, "cluster.key")
    cli.write(listed_ring())
    cli(*launch("first", 64))
    begun = start_together(lab, launch("a", ENDLESS, "a.toml"), launch("b", ENDLESS, "b.toml"))
    with promise():
        (refused,) = wait_until(lambda: [each for each in begun if each.process.poll()], "one is refused")
        assert "n3: another run" in refused.stderr()
        winner, loser = "ba" if refused is begun[0] else "ab"
        cli.wait_for_saved(winner, 100)
        assert not (cli.folder / loser).exists()
