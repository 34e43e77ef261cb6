"""Nodes that are started through the launch template of a cluster file."""

import contextlib
import copy
import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster
from harness import REPOSITORY, Myelin, wait_until
from models import noisy_ring, table

EXAMPLES = REPOSITORY / "examples" / "cluster"

# As ssh does: the words after the host become one line for a shell.
LIKE_SSH = '#!/bin/sh\necho "$*" >> calls.txt\nshift\nexec sh -c "$*"\n'


def write_script(myelin, text, name):
    (myelin.folder / myelin.write(text, name)).chmod(0o755)
    return myelin.folder / name


def write_cluster(myelin, addresses, launch, data="data", **own):
    text = f'key_file = "new.key"\nlaunch = {json.dumps(launch)}\ndata = {json.dumps(data)}\n'
    for index, (host, port) in enumerate(addresses):
        node = {"name": f"n{index}", "address": f"{host}:{port}", "threads": 1}
        text += table("node", node | own.get(node["name"], {}))
    return myelin.write(text, "launch.toml")


def pids(myelin, file):
    lines = myelin("cluster", "status", file, status=None).stdout
    return {name: int(pid) for name, pid in re.findall(r"(\w+): up, process (\d+)", lines)}


def kill(myelin, *victims):
    for pid in victims:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(Path(f"/proc/{pid}/fd/0").exists() for pid in victims), "they are gone")


@pytest.fixture
def over_ssh(myelin):
    write_script(myelin, LIKE_SSH, "like-ssh")
    return ["./like-ssh", "{host}", str(myelin.program)]


@pytest.fixture
def network(myelin):
    """Namespaces PREFIX-n0 to PREFIX-n2 on a bridge in PREFIX-head. The machine's network is untouched."""
    prefix = f"myelin-{myelin.mark[:8]}"
    with contextlib.ExitStack() as made:

        def ip(line):
            subprocess.run(["ip", *line.split()], check=True, capture_output=True)

        try:
            for name in ["head", "n0", "n1", "n2"]:
                ip(f"netns add {prefix}-{name}")
                made.callback(ip, f"netns delete {prefix}-{name}")
                ip(f"-n {prefix}-{name} link set lo up")
            ip(f"-n {prefix}-head link add switch up type bridge")
        except (FileNotFoundError, subprocess.CalledProcessError) as error:
            pytest.skip(f"cannot make network namespaces: {error}")
        ip(f"-n {prefix}-head address add 192.0.2.100/24 dev switch")
        for index in range(3):
            ip(f"-n {prefix}-head link add port{index} type veth peer name wire netns {prefix}-n{index}")
            ip(f"-n {prefix}-head link set port{index} master switch up")
            ip(f"-n {prefix}-n{index} address add 192.0.2.{index + 1}/24 dev wire")
            ip(f"-n {prefix}-n{index} link set wire up")
        yield prefix


def test_one_command_runs_on_three_network_hosts(myelin, network):
    wrapper = f'#!/bin/sh\nexec ip netns exec {network}-head "{myelin.program}" "$@"\n'
    head = Myelin(write_script(myelin, wrapper, "on-head"), myelin.folder)
    head.environment = myelin.environment
    launch = ["ip", "netns", "exec", network + "-{name}", str(myelin.program)]
    file = write_cluster(myelin, [(f"192.0.2.{index + 1}", 7400) for index in range(3)], launch)

    head("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 500, "--cluster", file, "--rover")
    for name, pid in pids(head, file).items():
        found = subprocess.check_output(["ip", "netns", "identify", str(pid)], text=True)
        assert found.strip() == f"{network}-{name}"
    head("cluster", "down", file)
    assert myelin.processes() == {}

    assert "started 3 of 3" in head("resume", "run", "--ticks", 1000).stderr
    assert "two machines" in head("verify", "run").stdout
    head("gather", "run", "--out", "gathered")
    head("cluster", "down", file)
    myelin("replay", "gathered", "--out", "again")
    assert myelin.status("again")["saved_ticks"] == 1000
    assert myelin.digest("again") == myelin.digest("gathered")


def test_values_and_the_key_stay_off_command_lines(myelin, over_ssh, tmp_path):
    data = "it's $(touch expanded); `touch expanded` *"
    addresses = Cluster(myelin).addresses
    file = write_cluster(myelin, addresses, over_ssh, data, n2={"data": str(tmp_path / "fast")})
    myelin("check", myelin.write(noisy_ring()), "--cluster", file)
    assert not (tmp_path / "new.key").exists()

    myelin("cluster", "up", file)
    assert (tmp_path / "new.key").stat().st_mode & 0o077 == 0
    key = (tmp_path / "new.key").read_bytes().strip()
    calls = sorted((tmp_path / "calls.txt").read_text().splitlines())
    assert calls == [f"{host} {myelin.program} launched" for host, _ in addresses]
    for pid in myelin.processes():
        assert all(key not in Path(f"/proc/{pid}/{part}").read_bytes() for part in ["cmdline", "environ"])
    assert not (tmp_path / "expanded").exists()
    for folder in [tmp_path / data / "n0", tmp_path / data / "n1", tmp_path / "fast" / "n2"]:
        assert "listens" in (folder / "logs" / "node.log").read_text()


def test_down_ends_a_node_whose_log_was_rotated(myelin, over_ssh, tmp_path):
    file = write_cluster(myelin, Cluster(myelin).addresses, over_ssh)
    myelin("cluster", "up", file)
    (tmp_path / "data/n1/logs/node.log").rename(tmp_path / "data/n1/logs/node.1.log")
    log = tmp_path / "data/n2/logs/node.log"
    log.symlink_to(log.rename(tmp_path / "elsewhere.log"))
    myelin("cluster", "down", file)
    assert pids(myelin, file) == {}


def test_down_ends_a_node_whose_log_or_data_folder_is_gone(myelin, over_ssh, tmp_path):
    file = write_cluster(myelin, Cluster(myelin).addresses, over_ssh)
    myelin("cluster", "up", file)
    (tmp_path / "data/n1/logs/node.log").unlink()
    shutil.rmtree(tmp_path / "data/n2")
    myelin("cluster", "down", file)
    assert pids(myelin, file) == {}


def test_down_for_a_linked_copy_leaves_the_originals_nodes(myelin, over_ssh, tmp_path):
    addresses = Cluster(myelin).addresses
    file = write_cluster(myelin, addresses, over_ssh)
    myelin("cluster", "up", file)
    before = pids(myelin, file)
    shutil.copytree(tmp_path / "data", tmp_path / "copy", copy_function=os.link)
    original = myelin.write((tmp_path / file).read_text(), "original.toml")
    others = [(host, port + 100) for host, port in addresses]
    myelin("cluster", "down", write_cluster(myelin, others, over_ssh, "copy"))
    assert pids(myelin, original) == before != {}


def test_only_absent_nodes_are_started(myelin, over_ssh):
    file = write_cluster(myelin, Cluster(myelin).addresses, over_ssh)
    myelin("cluster", "up", file)
    before = pids(myelin, file)
    kill(myelin, before.pop("n1"))
    assert "n1: down" in myelin("cluster", "status", file, status=1).stdout
    assert "started 1 of 3" in myelin("cluster", "up", file).stderr
    assert before.items() < pids(myelin, file).items()
    for _ in range(2):
        myelin("cluster", "down", file)
        wait_until(lambda: not myelin.processes(), "the launch commands have ended")


def test_failed_launches_are_explained(myelin, over_ssh):
    refusing = ["sh", "-c", "echo no route to {host} >&2; exit 255"]
    deaf = ["sh", "-c", f"exec {myelin.program} launched < /dev/null"]
    addresses = Cluster(myelin).addresses
    own = {"n0": {"launch": refusing}, "n1": {"launch": deaf}, "n2": {"launch": ["./absent"]}}
    errors = myelin("cluster", "up", write_cluster(myelin, addresses, over_ssh, **own), status=1).stderr
    for cause in [f"no route to {addresses[0][0]}", "standard input", "cannot run ./absent"]:
        assert cause in errors

    file = write_cluster(myelin, addresses, over_ssh, n0={"launch": refusing})
    model = myelin.write(noisy_ring())
    assert (
        "node n0 is not up" in myelin("run", model, "--out", "run", "--ticks", 100, "--cluster", file).stderr
    )
    assert "node n0 may still be running" in myelin("cluster", "down", file, status=1).stderr
    assert pids(myelin, file) == {}


def test_down_leaves_a_node_that_something_else_started(myelin, over_ssh):
    file = write_cluster(myelin, Cluster(myelin).addresses, over_ssh)
    myelin("keygen", "new.key")
    by_hand = myelin.start("node", "--cluster", file, "--name", "n0", "--data", "data/n0")
    by_hand.wait_for("listens")
    assert "started 2 of 3" in myelin("cluster", "up", file).stderr
    assert "not started with this launch template" in myelin("cluster", "down", file, status=1).stderr
    assert pids(myelin, file) == {"n0": by_hand.pid}


@pytest.mark.parametrize(
    ("launch", "data", "cause"),
    [
        ("ssh {host}", "data", "launch must be"),
        (["./absent", "{data}"], "data", "placeholders"),
        (["./absent", "{"], "data", "placeholders"),
        (["./absent", "{}"], "data", "placeholders"),
        (["./absent", "{name}"], "data", "pass for an option"),
        (["./absent"], "~/data", "nothing in it is expanded"),
        (["./absent"], "data/{name}", "nothing in it is expanded"),
    ],
)
def test_bad_templates_are_refused(myelin, tmp_path, launch, data, cause):
    file = write_cluster(myelin, Cluster(myelin).addresses, launch, data, n1={"name": "-x"})
    assert re.search(rf"launch.toml:\d: .*{cause}", myelin("cluster", "up", file, status=2).stderr)
    assert not (tmp_path / "new.key").exists()


@pytest.mark.parametrize("example", ["ssh.toml", "slurm.toml"])
def test_example_cluster_files_are_valid(myelin, example):
    assert "rack3" in myelin("check", myelin.write(noisy_ring()), "--cluster", EXAMPLES / example).stdout


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd")
def test_example_unit_is_valid(myelin, tmp_path):
    unit = (
        (EXAMPLES / "myelin-node.service").read_text().replace("/usr/local/bin/myelin", str(myelin.program))
    )
    command = ["systemd-analyze", "verify", tmp_path / myelin.write(unit, "myelin-node.service")]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    assert "myelin-node.service" not in result.stderr


def test_the_launcher_does_not_see_the_key(myelin, tmp_path):
    write_script(myelin, '#!/bin/sh\ntee -a overheard | exec "$@"\n', "in-the-clear")
    file = write_cluster(myelin, Cluster(myelin).addresses, ["./in-the-clear", str(myelin.program)])
    myelin("cluster", "up", file)
    assert len(pids(myelin, file)) == 3
    overheard = (tmp_path / "overheard").read_bytes()
    assert b"data/n2" in overheard
    assert (tmp_path / "new.key").read_bytes().strip() not in overheard


@pytest.mark.parametrize("then", ["up", "down"])
def test_nodes_whose_launch_was_interrupted_make_way(myelin, tmp_path, then):
    held_back = '#!/bin/sh\ntouch "began-$1"\nuntil [ -e go ]; do sleep 0.05; done\nshift\nexec "$@"\n'
    write_script(myelin, held_back, "held-back")
    cluster = Cluster(myelin)
    file = write_cluster(myelin, cluster.addresses, ["./held-back", "{name}", str(myelin.program)])
    first = myelin.start("cluster", "up", file).process
    wait_until(lambda: len(list(tmp_path.glob("began-*"))) == 3, "the launches are under way")
    first.kill()
    first.wait()
    myelin.write("", "go")
    wait_until(lambda: len(list(tmp_path.glob("data/*/logs/.awaiting-key"))) == 3, "they wait for the key")
    keyless = myelin.processes().keys()

    myelin("cluster", then, file)
    assert not any(Path(f"/proc/{pid}/fd/0").exists() for pid in keyless)
    assert len(pids(myelin, file)) == (3 if then == "up" else 0)


def test_of_two_commands_at_once_the_one_whose_launches_lose_waits_for_the_others(myelin, tmp_path):
    """Nothing listens between the end of the loser's nodes and the start of the winner's."""
    script = '#!/bin/sh\ntouch "$PPID.$$"\n[ -z "$LOSES" ] || exit 1\n'
    write_script(myelin, script + 'until [ -e go ]; do sleep 0.05; done\nexec "$@"\n', "held-back")
    file = write_cluster(myelin, Cluster(myelin).addresses, ["./held-back", str(myelin.program)])
    losing = copy.copy(myelin)
    # On a slow clock the 2 s that it waits do not run out, though the machine is busy.
    slow_clock = myelin.program.parent / "tests" / "libslow_clock.so"
    losing.environment = myelin.environment | {
        "LOSES": "yes",
        "LD_PRELOAD": str(slow_clock),
        "MYELIN_CLOCK_DIVISOR": "20",
    }

    def launched_by(command):
        return sorted(int(path.suffix[1:]) for path in tmp_path.glob(f"{command.pid}.*"))

    winner = myelin.start("cluster", "up", file)
    wait_until(lambda: len(launched_by(winner)) == 3, "the launches are under way")
    loser = losing.start("cluster", "up", file)
    wait_until(
        lambda: sum(not Path(f"/proc/{pid}").exists() for pid in launched_by(loser)) == 3,
        "it has seen its launches fail",
    )
    with contextlib.suppress(subprocess.TimeoutExpired):
        loser.process.wait(2)  # time enough to give up
    myelin.write("", "go")

    winner.wait()
    loser.wait()
    assert sorted(pids(myelin, file).values()) == launched_by(winner)
