"""A robot for the run R that records what it sends and gets, and when.

It ends once NAME.end exists, and writes NAME.json.

values:  [tick, ms after it was due, or None if the run had no clock, this machine's time]
samples: [tick, ms after its tick's beginning at which send() had returned, answer]
batches: [start, stop, this machine's time]
timer:   [this machine's time, ms overslept], for a bare sleep of 1 ms that took over 10 ms"""

import json
import os
import sys
import threading
import time
import warnings

import myelin

warnings.simplefilter("ignore")
sys.setswitchinterval(0.0005)
name, o = sys.argv[1], json.loads(sys.argv[2])
run = myelin.connect("R")
got = {"values": [], "samples": [], "batches": [], "timer": [], "errors": []}
done = False


def late(tick):
    t = run.time_until(tick)
    return None if t is None else -1000 * t


def values():
    arm = run.actuator("arm", start=o.get("start"))
    while not done and not arm.finished:
        if v := arm.poll(0.1):
            got["values"].append([v[0], late(v[0] + 1), time.monotonic()])


def samples():
    tick, every, ahead = None, o.get("every", 1), o.get("ahead", 0)
    while not done:
        if run.time_until(0) is not None:
            now = min(run.tick() + ahead, o.get("end", 1 << 60) - 1)
            tick = max(now, 0) if tick is None else tick
            while tick <= now:
                receipt = run.send(
                    "touch",
                    tick,
                    [o.get("value", 0) + tick % o.get("period", 1 << 24)] * o.get("channels", 1),
                )
                got["samples"].append([tick, late(tick), receipt])
                tick += every
        time.sleep(0.001)


def batches():
    stream = run.spikes(start=run.saved())
    while not done and not stream.finished:
        if b := stream.poll(0.1):
            got["batches"].append([b.start, b.stop, time.monotonic()])


def guarded(f):
    for _ in range(200):
        try:
            return f()
        except Exception as e:
            got["errors"].append([f.__name__, repr(e), time.monotonic()])
            time.sleep(1)


threads = [
    threading.Thread(target=guarded, args=(f,), daemon=True)
    for f in (values, samples, batches)
    if f.__name__ in o.get("do", "values samples batches")
]
for t in threads:
    t.start()
time.sleep(0.2)
open(name + ".ready", "w").close()
limit = time.time() + 600
while not os.path.exists(name + ".end") and time.time() < limit:
    a = time.monotonic()
    time.sleep(0.001)
    b = time.monotonic()
    if b - a > 0.01:
        got["timer"].append([b, 1000 * (b - a)])
done = True
for t in threads:
    t.join(2)
limit = time.time() + o.get("patience", 20)
for s in got["samples"]:
    try:
        s[2] = s[2].result(max(limit - time.time(), 0))
    except Exception as e:
        s[2] = f"{type(e).__name__}: {e}"
with open(name + ".json", "w") as file:
    json.dump(got, file, default=str)
run.close(flush=False)
