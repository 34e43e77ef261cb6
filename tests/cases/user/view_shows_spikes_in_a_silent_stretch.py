"""The view's "Whole run" panel shows spikes where the record has none, and misses the burst.

1,000 sources fire only in ticks 3,000 to 3,100 of an unpaced run. The panel spreads those spikes evenly over
the whole save that holds them, which in an unpaced run or a replay is up to thousands of ticks.

Right: each bin has the record's rate, give or take 128 ticks of blur. The control paces the same run.
"""

import json
import subprocess
import time
import urllib.request

import numpy as np
from rigs.case import CONTROL, PROGRAM, conclude
from rigs.user import cli


def main():
    with open("m.toml", "w") as file:
        file.write(
            '[[module]]\nname="a"\n[[module.population]]\nname="p"\nsize=1000\n'
            'cell="SpikeSourcePoisson"\nparams={rate=100,start=3000,duration=100}\n'
        )
    for attempt in range(1 if CONTROL else 4):
        run = f"run{attempt}"
        cli("run", "m.toml", "--out", run, "--ticks", 8000, "--pace", "on" if CONTROL else "off")
        ticks = np.array([int(row.split(",")[0]) for row in cli("export", run, "spikes").split()[1:]])
        view = subprocess.Popen(
            [PROGRAM, "view", run], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )
        try:
            url = view.stdout.readline().strip()
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            for _ in range(100):
                history = json.load(direct.open(url + "api/state", timeout=10))["history"]
                if history and len(history["spikes_per_second"]) * history["bin_ticks"] >= 8000:
                    break
                time.sleep(0.2)
            else:
                raise RuntimeError("the view never had the whole run")
        finally:
            view.terminate()
            view.wait()
        width, shown = history["bin_ticks"], np.array([each or 0 for each in history["spikes_per_second"]])
        true = np.bincount(ticks // width) * 1000 // width
        active = np.flatnonzero(shown) * width
        faulty = active[0] + width < ticks.min() - 128 or active[-1] > ticks.max() + 128
        if faulty:
            break
    return faulty, (
        f"record: spikes in ticks {ticks.min()} to {ticks.max()}, up to {true.max()} a second; "
        f"view, in bins of "
        f"{width}: in ticks {active[0]} to {active[-1] + width}, up to {shown.max()} a second"
    )


conclude(main)
