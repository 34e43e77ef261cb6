"""A paced run under bursts, with the recorder's clients attached, and the means to hurt it."""

import contextlib
import json
import os
import shutil
import signal
import time

import checker
import witness
from clients import Clients
from harness import wait_until
from recorder import Recorder

ENDLESS = 10**7
PAUSE_S = 5
UNFINISHED = ".replacing-*"


# A reader of a halted local run may be copying a log to any disk, by way of a file that it then renames.
def copy_disks(source, target):
    shutil.copytree(source, target, ignore=shutil.ignore_patterns(UNFINISHED))


def lose_disk(data):
    shutil.rmtree(data.rename(data.with_name(f"lost-{data.name}")), ignore_errors=True)


class Rig:
    """Nodes are known by their place in the cluster file. Without a cluster, `run` starts its own."""

    def __init__(self, myelin, program, cluster, options, model):
        self.myelin = myelin
        self.cluster = cluster
        self.clients = Clients(program, myelin.folder / "run")
        self.history = myelin.folder / "history"
        self.command = myelin.start("run", myelin.write(model), "--out", "run", "--ticks", ENDLESS, *options)
        self.first_status = myelin.wait_for_saved("run", 1)
        self.recorder = Recorder(self.clients, self.history)

    # Looking

    def status_once(self, condition, what):
        """The first status from now on that comes from a leader, and meets the condition."""

        def attempt():
            status = json.loads(self.myelin("status", "run", "--json", status=None).stdout)
            assert status["phase"] != "failed", status["failure"]
            return status if indices(status, "input_leader") and condition(status) else time.sleep(0.1)

        return wait_until(attempt, what)

    def status(self):
        return self.status_once(bool, "the input log has a leader")

    def node(self, role):
        """The `leader` of the input log, a `follower`, or an `outsider`: the one that computes most."""
        status = self.status()
        leader, members = indices(status, "input_leader"), indices(status, "input_log")
        up = {index for index, node in enumerate(status["nodes"]) if node["up"]}
        candidates = {"leader": leader, "follower": up & members - leader, "outsider": up - members}[role]
        return max(candidates, key=lambda index: len(status["nodes"][index]["computes"]))

    def holders(self, module):
        return [index for index, node in enumerate(self.status()["nodes"]) if module in node["modules"]]

    def data(self, index):
        return self.myelin.folder / (f"data{index}" if self.cluster else f"run/nodes/node{index}")

    def newest(self, client="actuator:wheels"):
        return self.recorder.newest_tick.get(client, 0)

    def log(self):
        path = self.clients.run / "run.log"
        return path.read_text() if path.exists() else ""

    # Waiting

    def until_burst(self, not_before=0):
        """Returns as the first ticks of a burst reach the actuator's client."""
        tick = max(self.newest() + 1, not_before)
        tick += (witness.BURST_FIRST - tick) % witness.BURST_EVERY
        wait_until(lambda: self.newest() >= tick, f"the burst at tick {tick}")

    def until_saving(self, ticks=500):
        """Until ticks that are not even computed yet have reached a reader."""
        goal = self.newest() + ticks
        wait_until(lambda: self.newest("reader:hashes") >= goal, f"a reader has tick {goal}")

    def until_missed(self, index):
        """Until both `status` and the run's log name that node."""
        name = self.first_status["nodes"][index]["name"]
        self.status_once(lambda status: f"node {name}:" in str(status["degraded"]), f"status blames {name}")
        wait_until(lambda: f"{name} failed" in self.log(), f"the log blames {name}")

    def until_whole(self, without=()):
        """Until `status` says that all is well, and that nothing depends on those nodes."""
        excused = tuple(f"node {self.first_status['nodes'][index]['name']}:" for index in without)
        spare = len(self.first_status["nodes"]) - len(without) >= 3

        def whole(status):
            idle = all(
                not status["nodes"][index]["modules"] and not (spare and status["nodes"][index]["roles"])
                for index in without
            )
            complaints = [line for line in status["degraded"] if not line.startswith(excused)]
            begun = status["phase"] in ("running", "finished")
            return begun and idle and not complaints and not status["short_of_copies"]

        self.status_once(whole, f"the run is whole without nodes {without}")

    def until_verified(self):
        """A cluster repairs its record in the background."""
        wait_until(lambda: self.myelin("verify", "run", status=None).returncode == 0, "verify passes")

    # Hurting

    def pid(self, index):
        return self.cluster.nodes[index].pid if self.cluster else self.status()["nodes"][index]["pid"]

    @contextlib.contextmanager
    def paused(self, *pids, at_least_s=PAUSE_S):
        """For as long as the block takes."""
        until = time.monotonic() + at_least_s
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        yield
        time.sleep(max(until - time.monotonic(), 0))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    def slow_down(self, index, seconds=PAUSE_S, period_s=0.05):
        """Lets it run for 5 ms in each period."""
        pid = self.pid(index)
        for _ in range(round(seconds / period_s)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(period_s - 0.005)
            os.kill(pid, signal.SIGCONT)
            time.sleep(0.005)

    def crash_everything(self):
        """The nodes and the command, at one moment. The clients live on."""
        for pid in self.myelin.processes():
            os.kill(pid, signal.SIGSTOP)
        self.myelin.end_all()
        if self.cluster:
            self.cluster.nodes.clear()

    def resume(self, without=()):
        self.command = self.myelin.start("resume", "run", *(f"--without=n{index}" for index in without))

    # Judging

    def finish(self, without=()):
        """Checks that the run recovers, ends it, and holds its history against every promise."""
        self.until_saving()
        now = self.status()["tick"]
        self.status_once(lambda status: status["saved_ticks"] >= now, "the ticks of the faults are saved")
        self.until_whole(without)
        nodes = self.status()["nodes"]
        absent = [nodes[index]["name"] for index in without if "input_log" in nodes[index]["roles"]]
        self.myelin("stop", "run")
        if self.command.process.returncode is None:
            self.command.wait(status=1)
        # Actuator values left before they were saved. Going on past them lets those be checked too.
        end = max(self.newest(), self.newest("actuator:echo"), self.myelin.status("run")["saved_ticks"]) + 200
        self.myelin("resume", "run", "--ticks", end, *(f"--without={name}" for name in absent))
        self.recorder.close()
        if self.cluster:
            self.until_verified()
        else:
            self.myelin("verify", "run", "--rebuild")

        evidence = checker.gather(self.clients, self.history)
        assert not (found := checker.violations(evidence)), json.dumps(found, indent=1)
        extent = checker.extent(evidence)
        assert extent["ticks"] == end <= extent["rows of reader:hashes"]
        assert all(extent.get(f"samples {outcome}") for outcome in ["accepted", "late", "refused"]), extent
        return evidence


def indices(status, role):
    return {index for index, node in enumerate(status["nodes"]) if role in node["roles"]}


def flip_a_bit(path, share=0.5):
    content = bytearray(path.read_bytes())
    content[int(len(content) * share)] ^= 4
    path.write_bytes(content)
