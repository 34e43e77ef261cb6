#!/usr/bin/env python3
"""Acts as a run's sensors, actuator clients and readers, and writes down all that they send and get.

It waits for the run to appear, outlasts outages and `resume`, and ends when the run is finished or failed.
"""

import argparse
import json
import signal
import subprocess
import threading
import time

from clients import Clients, add_common_arguments, rows
from history import HistoryWriter, tick_of

SENSOR_PIPE_BYTES = 1 << 20
STATUS_GAP_S = 0.2
OVER = ("finished", "failed")


class Recorder:
    def __init__(self, clients, folder, sensors=None, status_gap_s=STATUS_GAP_S):
        self.status_gap_s = status_gap_s
        self.clients = clients
        self.history = HistoryWriter(folder)
        self.processes = {}
        self.newest_tick = {}  # by client
        self.status = None  # the newest that knew the saved mark
        self.closing = threading.Event()
        self.aborted = False
        commands = {f"reader:{name}": command for name, command in clients.tables().items()}
        for role, names in [("sensor", sensors), ("actuator", None)]:
            for name in clients.names(role) if names is None else names:
                commands[f"{role}:{name}"] = clients.own(f"--{role}={name}")
        self.threads = {
            each[0]: threading.Thread(target=self.keep_client, args=each) for each in commands.items()
        }
        self.threads["status"] = threading.Thread(target=self.watch_status)
        for thread in self.threads.values():
            thread.start()

    def session(self, client, command, first_tick=None):
        """Runs one process to its end. Yields its lines, some at a time, once they are written down."""
        self.history.write(client, "open", "" if first_tick is None else first_tick)
        command = command if first_tick is None else [*command, f"--from={first_tick}"]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        # A sensor that waits for its output to be read sends its samples late.
        pipes["pipesize"] = SENSOR_PIPE_BYTES if client.startswith("sensor") else -1
        with subprocess.Popen(command, start_new_session=True, **pipes) as process:
            self.processes[client] = process
            if self.aborted:
                process.kill()
            unfinished = ""
            while chunk := process.stdout.read1(pipes["pipesize"]):
                *lines, unfinished = (unfinished + chunk.decode()).split("\n")
                if lines := rows(lines):
                    self.history.write(client, "line", *lines)
                    yield lines
            error = " ".join(process.stderr.read().decode().split())
        self.history.write(client, "exit", f"{process.returncode} {error}")

    def keep_client(self, client, command):
        """Starts it again, from the last tick that it got, whenever it has ended and the run has not."""
        # Inputs come in the order of the log, so no tick says where to go on.
        in_order = not client.startswith("sensor") and client != "reader:inputs"
        last_round = False
        while not (last_round or self.aborted):
            last_round = self.closing.is_set()
            if last_round and client == "reader:inputs":
                self.outlast_sensors()
            for lines in self.session(client, command, self.newest_tick.get(client)):
                if in_order:
                    self.newest_tick[client] = tick_of(lines[-1])
            while not self.closing.wait(STATUS_GAP_S) and self.phase() in (*OVER, "halted"):
                pass

    def outlast_sensors(self):
        """A sample that arrives after the run's end still gets its late marker."""
        for client, thread in self.threads.items():
            if client.startswith("sensor"):
                thread.join()

    def watch_status(self):
        last_round = False
        while not (last_round or self.aborted):
            last_round = self.closing.wait(self.status_gap_s)
            printed = self.session("status", self.clients.myelin("status", "--json"))
            text = "".join(line for lines in printed for line in lines)
            if self.processes["status"].returncode == 0:
                self.status = json.loads(text)

    def phase(self):
        return self.status and self.status["phase"]

    def close(self):
        """For a run that is over: every client reads on to its end."""
        self.closing.set()
        for thread in self.threads.values():
            thread.join()

    def abort(self):
        self.aborted = True
        for process in list(self.processes.values()):
            process.kill()
        self.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser)
    parser.add_argument("--sensor", action="append", help="send to this one only, as beside a rover")
    parser.add_argument("--until", type=int, default=0, metavar="TICK", help="outlast an earlier end too")
    parser.add_argument("--status-gap", type=float, default=STATUS_GAP_S, metavar="SECONDS")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    while not all((options.run / name).exists() for name in ["run.json", "model.toml"]):
        time.sleep(0.02)
    clients = Clients(options.myelin, options.run)
    recorder = Recorder(clients, options.history, options.sensor, options.status_gap)
    try:
        while recorder.phase() not in OVER or recorder.status["saved_ticks"] < options.until:
            time.sleep(STATUS_GAP_S)
        recorder.close()
    finally:
        recorder.abort()
    print(f"{recorder.phase()}, with {recorder.status['saved_ticks']} ticks saved")


if __name__ == "__main__":
    main()
