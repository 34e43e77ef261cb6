"""After a founding that died halfway, readers get samples that only one disk has. They are taken back when
that disk is lost.

The power goes while the leader's disk has seals that no follower has. `resume` is typed while the machines
boot. The one node that is no member is late, so `resume` founds the log anew, and gives nobody up. The power
goes again just after the first seed, which lands on the old leader. With all four back, `export inputs` exits
0 and lists the lone samples as accepted. Then that one disk is lost, the run's first loss. `export inputs`
exits 0 again, without those samples. With GIVE_UP=1 it is three nodes and `resume --without`.

Right: the first reader has the entries copied, leaves them out, or refuses. The control leaves the
interrupted `resume` out.
"""

import os
import shutil
import signal
import time

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, kill, my, short, spawn, wait
from rigs.core import Cluster, model, trace, until

GIVE_UP = os.environ.get("GIVE_UP") == "1"


def inputs():
    r = my("export", "r", "inputs", t=40)
    return r[1].splitlines() if r[0] == 0 else say("export refuses:", short(r))


model()
c = Cluster(3 if GIVE_UP else 4, head="exclusive = true\n")
for attempt in range(2 if CONTROL else 6):
    # A founding begins on the first member, so it takes a run that this one leads.
    for _ in range(12):
        c.down()
        crash_all()
        for old in ("r", "data"):
            shutil.rmtree(old, ignore_errors=True)
        c.up()
        c.listening()
        command = spawn(
            "run", "m.toml", "--out", "r", "--ticks", 100000, "--rover", *ON_CLUSTER, out="run.log"
        )
        roles = {n["name"]: n["roles"] for n in need(until(300), "the run does not begin")["nodes"]}
        leader, other, last = (n for n in roles if "input_log" in roles[n])
        if "input_leader" in roles[leader]:
            break
    # The followers' power goes a moment before the leader's.
    for n in (other, last):
        c.p[n].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    kill(command)
    c.down()
    crash_all()
    if not CONTROL:
        c.up(leader, other)
        c.listening(leader, other)
        time.sleep(2)
        # The second cut comes as the founding turns to the second disk.
        trace(
            c.p[other],
            "-P",
            c.folder(other) + "/outcome",
            "-e",
            "trace=unlink,unlinkat",
            "-e",
            "inject=unlink,unlinkat:signal=KILL",
        )
        resume = spawn("resume", "r", *(["--without", last] if GIVE_UP else []), out="resume.log")
        if not GIVE_UP:
            # The third member's first sync takes 4 s, so the command is there before an election.
            c.pre[last] = ["sh", "-c", 'sleep 3; exec "$@"', "sh"]
            c.up(last)
            del c.pre[last]
            trace(c.p[last], "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=4000000:when=1")
        say("the founding was cut short:", wait(c.p[other], 16) is not None)
        kill(resume)
        c.down()
        crash_all()
    c.up()
    c.listening()
    time.sleep(2)
    before = inputs()
    said = my("verify", "r")
    c.down(leader)
    c.empty(leader)
    c.up(leader)
    c.listening()
    time.sleep(1)
    after = inputs()
    if before is not None and after is None:
        verdict("the run cannot be read after the loss of one disk")
    lost = [line[:20] for line in before or [] if line not in set(after)]
    say(
        "attempt",
        attempt,
        "leader",
        leader,
        "rows",
        len(before or []),
        "then",
        len(after or []),
        "; verify in between:",
        short(said, 200),
    )
    if lost:
        verdict(
            f"`export inputs` gave {len(before) - 1} samples, and after one disk's loss "
            f"{len(after) - 1}, both with status 0; taken back: {lost[:3]}..."
        )
    c.down()
    crash_all()
verdict()
