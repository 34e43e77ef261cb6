"""The log has an offer that was not the newest of its tick, `tick()` goes back, and `now()` is early, while a
connection's round trips vary.

A robot offers a serial number about every 0.1 ms, and reads `tick()` before and after each call. It makes 60
connections of half a second each, and other traffic on its link comes and goes. On a busy machine the new
connections alone suffice.

Right (robots.md): "the newest sample that was offered during it is sent", and `now()` gives no value early.

CONTROL=1 has one connection that has settled for 3 s, on a quiet link. It takes root, for network namespaces.
"""

import sys
import time

from rigs.admitted import Wired, connect, model, until
from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, kill, my, ok, spawn, start

model(channels=2)
c = Wired(3)
c.up()
c.speed("desk", 100)
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="run.out")
until(300)
NOISE = f"""
import socket, time, random
s = socket.socket(type=socket.SOCK_DGRAM); end = time.time() + 100
while time.time() < end:
    stop = time.time() + random.random() * .4
    while time.time() < stop: s.sendto(bytes(1400), ("{c.ip["n2"]}", 23999))
    time.sleep(random.random() * .1)
"""
if not CONTROL:
    noise = start([sys.executable, "-c", NOISE])
newest, serial, back, early = {}, 0, [], []
for _ in range(1 if CONTROL else 60):
    with connect() as run:
        run.wait_until_running(30)
        wheels = run.actuator("wheels")
        end, last = time.time() + (33 if CONTROL else 0.5), 0
        if CONTROL:
            run.offer("range", [0, 0])
            time.sleep(3)
        while time.time() < end:
            serial += 1
            before = run.tick()
            run.offer("range", [serial, 0])
            after = run.tick()
            if before == after:
                newest[before] = serial
            if min(before, after) < last:
                back.append(last - min(before, after))
            last = after
            if serial % 10 == 0 and (ahead := run.time_until(wheels.now(timeout=20)[0] + 1) or 0) > 0.001:
                early.append(ahead)
            time.sleep(0.00005)
    time.sleep(0.05)
if not CONTROL:
    kill(noise)
until(max(newest) + 100)
ok(my("stop", "r"))
with connect() as run:
    logged = {tick: int(values[0]) for _, tick, state, values in run.inputs() if state == "accepted"}
older = [(tick, got, newest[tick]) for tick, got in logged.items() if got < newest.get(tick, 0)]
facts = (
    f"tick() went back {len(back)} times, by up to {max(back, default=0)}; now() was over 1 ms "
    f"early {len(early)} times, by up to {max(early, default=0) * 1000:.1f} ms"
)
verdict(
    (older or early)
    and f"{len(older)} of {len(logged)} ticks have an older offer, as (tick, logged, newest) "
    f"{older[:3]}; {facts}",
    held=f"held in {len(logged)} ticks; {facts}",
)
