"""After `stop` with `--without` for two members has ended a run on the third, readers and `gather` refuse it.

Three nodes, and a power cut that only n2 outlives. n2 holds every module.

Right (promises.md: `stop` "with `--without` for both ends the run with what the third has"; commands.md: "The
run can then be read, gathered and resumed"): `digest` and `gather` work, at least with the same `--without`.
CONTROL=1 loses only n0.
"""

from rigs.admitted import Cluster, model, tail, until
from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, my, ok, short, spawn, wait

model(homes=[["n0", "n2"]])
c = Cluster(3)
c.up()
lost = ["n0"] if CONTROL else ["n0", "n1"]
without = [word for n in lost for word in ("--without", n)]
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER)
until(500)
crash_all()
c.up(*(n for n in c.names if n not in lost))
stop = my("stop", "r", *without)
say("stop:", short(stop))
ok(stop)
reads = {
    "digest": ("digest", "r"),
    "digest --without": ("digest", "r", *without),
    "gather --without": ("gather", "r", "--out", "g", *without),
    "digest --to": ("digest", "r", "--to", 400),
}
jobs = {name: spawn(*words, out=name + ".out") for name, words in reads.items()}
ends = {name: wait(job, 40) for name, job in jobs.items()}
for name in reads:
    say(name, ends[name], tail(name + ".out", 2)[:250])
verdict(
    *(
        ends[name] != 0 and f"stop ended with 0, and `{name}`: {tail(name + '.out', 1)[:160]}"
        for name in ("digest --without", "gather --without")
    )
)
