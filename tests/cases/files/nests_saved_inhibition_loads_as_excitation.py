"""Inhibitory conductances that pyNN.nest has saved load as excitation, unwarned.

What happens: the file's positive weights reach gsyn_exc, and cells that get nothing but this inhibition fire.
model.md says to add "# inhibitory" by hand, but neither `check` nor `run` says anything.

What is right: a file with PyNN's header does not tell which receptor of a conductance cell it means, and
"Myelin never guesses what a file means". So refuse it, or warn.

CONTROL=1 adds the remark.
"""

import re
import subprocess
from pathlib import Path

from rigs.case import CONTROL, PROGRAM, conclude
from rigs.pynn import backends, set_up


def check():
    nest, _ = backends()
    import myelin

    set_up(nest)
    source, cells = nest.Population(2, nest.IF_cond_exp()), nest.Population(2, nest.IF_cond_exp())
    synapse = nest.StaticSynapse(weight=0.1, delay=1.0)
    file = Path("inhibition.txt")
    nest.Projection(source, cells, nest.AllToAllConnector(), synapse, receptor_type="inhibitory").save(
        "all", str(file)
    )
    if CONTROL:
        file.write_text(re.sub(r"(# columns.*)", r"\1  # inhibitory", file.read_text()))
    model = myelin.Model(step=0.1)
    module = model.module("main")
    source = module.population(
        "source", 2, "SpikeSourceArray", params={"spike_ticks": [[5], [5]]}, record=False
    )
    model.project(source, module.population("cells", 2, "IF_cond_exp"), myelin.from_file(file))
    model.save("model.toml")
    said = ""
    for words in (["check"], ["run", "--out", "run", "--ticks", "50", "--pace", "off"]):
        done = subprocess.run([PROGRAM, *words, "model.toml"], capture_output=True, text=True, timeout=60)
        said += done.stdout + done.stderr
    if "inhibitory" in said:
        return False, "the commands name the doubt"
    done.check_returncode()
    with myelin.connect("run") as run:
        spikes = sum(len(batch.tick) for batch in run.spikes())
    return spikes > 0, f"cells that get only the saved inhibition fire {spikes} times, with no warning"


conclude(check)
