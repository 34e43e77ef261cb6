"""After an upgrade, `stop` and `status` misreport a local run that 0.2.0 is still running.

`stop` fails after 10 s with "RUN is in use by another command", and the run goes on. `status` lists all three
nodes as "down". `resume` says that "`myelin stop` ends it". None of them says that the nodes run another
release, which is all that the user needs to know. Readers do say so, after 61 s of silence.

Right: "They refuse another release by its name" (CHANGELOG.md), or `stop` ends the run.

CONTROL=1 starts the run with the program under test.
"""

from pathlib import Path

from rigs.case import CONTROL, PROGRAM, confirm, need
from rigs.commands import wait
from rigs.keeping import call, saved, start, status, until, write_model


def other_release():
    """A copy of the program that calls itself 0.2.0. The compiler splits the name after its fourth byte."""
    version = call("--version").out.split()[-1]
    copy = Path("myelin-0.2.0").absolute()
    copy.write_bytes(Path(PROGRAM).read_bytes().replace(version[:4].encode(), b"0.2."))
    copy.chmod(0o755)
    need("0.2.0" in call("--version", program=copy).out, "the copy has another release")
    return copy


def test():
    program = PROGRAM if CONTROL else other_release()
    write_model()
    command = start("run", "m.toml", "--out", "run", "--ticks", 170000, "--threads", 1, program=program)
    need(until(lambda: saved("run", program) > 500, 60), "the run does not start")
    shown = call("status", "run", limit=70)
    stopped = call("stop", "run", limit=80)
    ended = stopped.status == 0 and wait(command, 15) is not None
    named = stopped.status != 0 and "0.2.0" in stopped.err
    return ended or named, f"{shown}; {stopped}; the run is {status('run', program).get('phase')}"


confirm(test)
