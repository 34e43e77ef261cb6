"""Drives the myelin program as a user would."""

import contextlib
import csv
import json
import os
import selectors
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SLOWDOWN = int(os.environ.get("MYELIN_SLOWDOWN", 1))  # set for a build with a sanitizer
PATIENCE_S = 240 * SLOWDOWN  # only a hang takes this long


def wait_until(condition, what):
    """Polls until `condition()` gives something true, and returns that."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return result


class Background:
    """A command that is running. Its standard error goes to a file."""

    def __init__(self, process, log):
        self.process = process
        self.pid = process.pid
        self.log = log

    def stderr(self):
        return self.log.read_text()

    def signal(self, number):
        self.process.send_signal(number)

    def wait_for(self, text):
        """Waits until it has written `text`, and fails if it exits first."""
        wait_until(lambda: self.process.poll() is not None or text in self.stderr(), f"it says {text!r}")
        assert text in self.stderr(), self.stderr()

    def wait(self, status=0):
        """Waits for it to exit with `status`, and returns its standard error."""
        assert self.process.wait(PATIENCE_S) == status, self.stderr()
        return self.stderr()


class Myelin:
    """Runs commands in `folder`, so that runs and models can be named by relative paths."""

    def __init__(self, program, folder):
        self.program = program
        self.folder = folder
        self.background = []
        # Every descendant inherits the mark, which is how processes() finds orphans too.
        self.mark = uuid.uuid4().hex
        self.environment = {**os.environ, "MYELIN_TEST_MARK": self.mark}
        self.environment["XDG_STATE_HOME"] = str(Path(folder).parent / f"state-{self.mark}")

    def __call__(self, *arguments, status=0):
        """Runs a command to its end, and checks its exit status unless that is None."""
        result = subprocess.run(
            [self.program, *map(str, arguments)],
            cwd=self.folder,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
            check=False,
        )
        assert status in (None, result.returncode), f"exit status {result.returncode}\n{result.stderr}"
        return result

    def start(self, *arguments, stdout=subprocess.DEVNULL):
        log = self.folder / f"stderr-{len(self.background)}.txt"
        with log.open("w") as stderr:
            process = subprocess.Popen(
                [self.program, *map(str, arguments)],
                cwd=self.folder,
                env=self.environment,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                start_new_session=True,
            )
        self.background.append(Background(process, log))
        return self.background[-1]

    def write(self, text, name="model.toml"):
        (self.folder / name).write_text(text)
        return name

    def workload(self, kind="lab", neurons=1000, *options):
        """Writes one of the benchmark models, and returns the file's name."""
        script = REPOSITORY / "benchmarks" / "make_model.py"
        command = [sys.executable, script, kind, "--neurons", str(neurons), *map(str, options)]
        return self.write(subprocess.check_output(command, text=True), f"{kind}.toml")

    def run(self, model, out, ticks, *options):
        """An unpaced run, to its end."""
        self("run", model, "--out", out, "--ticks", ticks, "--pace", "off", *options)
        return out

    def export(self, run, what, *options):
        return self("export", run, what, *options).stdout

    def rows(self, run, what, *options):
        return list(csv.DictReader(self.export(run, what, *options).splitlines()))

    def digest(self, run):
        return self("digest", run).stdout

    def status(self, run):
        return json.loads(self("status", run, "--json").stdout)

    def report(self, run):
        return json.loads(self("report", run, "--json").stdout)

    def wait_for_saved(self, run, ticks):
        """Waits until a run, which may not exist yet, has saved that many ticks. Returns its status."""

        def status_once_saved():
            result = self("status", run, "--json", status=None)
            status = json.loads(result.stdout) if result.returncode == 0 else None
            return status if status and status["saved_ticks"] >= ticks else None

        return wait_until(status_once_saved, f"{run} has saved {ticks} ticks")

    def leader(self, run):
        """The status of the node that leads the input log. A busy machine has elections at any time."""

        def leading():
            return [node for node in self.status(run)["nodes"] if "input_leader" in node["roles"]]

        return wait_until(leading, "the input log has a leader")[0]

    def processes(self):
        """The command lines, by process id, of everything that this object started, directly or not."""
        found = {}
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if self.mark.encode() in (entry / "environ").read_bytes():
                    found[int(entry.name)] = (entry / "cmdline").read_text().split("\0")[:-1]
        return found

    def end_all(self):
        """Kills all of them, as a crash of the machine would."""
        while processes := self.processes():
            dying = []
            for pid in processes:
                with contextlib.suppress(ProcessLookupError):
                    dying.append(os.pidfd_open(pid))
                    os.kill(pid, signal.SIGKILL)
            # One that is dying has no environment to be found by, but still holds its locks and ports.
            for handle in dying:
                with selectors.PollSelector() as selector:
                    selector.register(handle, selectors.EVENT_READ)
                    assert selector.select(PATIENCE_S)
                os.close(handle)
        for command in self.background:
            command.process.wait()
