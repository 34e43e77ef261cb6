"""`run.set` cannot change an own cell's parameter that is named `group`, `tick` or `self`.

What happens: the model is accepted, and `run.set(cells, 1, group=2)` raises a raw TypeError.

What is right: own-cells.md says "`run.set` changes any variable or parameter". A refusal of such a name when
the model is read would be right too.

CONTROL=1 names the parameters `assembly`, `phase` and `own`.
"""

import shutil
import tempfile

import myelin
from rigs.case import CONTROL, confirm
from rigs.own_cells import results


def outcome(name):
    model = myelin.Model()
    cell = model.cell("labelled", f"shown = {name}", params={name: 1})
    cells = model.module("m", interventions={"deadline": 0, "delay": 0}).population("cells", 1, cell)
    model.probe(cells, "shown")
    folder = tempfile.mkdtemp(dir=".")
    try:
        try:
            job = myelin.start(model, folder + "/run", 10, pace="lockstep", threads=1)
        except myelin.InputError as error:
            if f'"{name}"' not in str(error):
                raise
            return "refused"
        with job, job.connect() as run:
            try:
                run.set(cells, 1, **{name: 2}).result(60)
            except TypeError as error:
                return repr(error)
            finally:
                run.step(10)
        return float(results(folder + "/run")[1][0][-1][0])
    finally:
        shutil.rmtree(folder, ignore_errors=True)


def check():
    got = {
        name: outcome(name)
        for name in (["assembly", "phase", "own"] if CONTROL else ["group", "tick", "self"])
    }
    return all(each in (2.0, "refused") for each in got.values()), f"after setting each to 2: {got}"


confirm(check)
