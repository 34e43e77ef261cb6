"""`myelin import` refuses what PyNN's export_to_sonata(network, "FOLDER") writes, if FOLDER is relative.

What happens: PyNN puts that path into the manifest as $BASE_DIR. The import, typed in the same working
folder, looks for FOLDER/FOLDER/networks/... and says "No such file or directory". PyNN finds the files.

What is right: import.md names export_to_sonata as a writer that it serves, and a relative folder is its usual
call. Take the network, or at least name $BASE_DIR or the manifest as what to change.

CONTROL=1 exports to an absolute path.
"""

import subprocess
import warnings
from pathlib import Path

from rigs.case import CONTROL, PROGRAM, conclude


def check():
    warnings.simplefilter("ignore")
    import myelin.pynn as sim
    from pyNN.network import Network
    from pyNN.serialization import export_to_sonata
    from pyNN.serialization.sonata import load_config

    sim.setup(timestep=0.1)
    cells = sim.Population(4, sim.IF_cond_exp(i_offset=1.0), label="exc")
    projection = sim.Projection(
        cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.01, delay=1)
    )
    folder = Path("exported").absolute() if CONTROL else "exported"
    export_to_sonata(Network(cells, projection), str(folder))
    config = "exported/circuit_config.json"
    assert Path(load_config(config)["networks"]["nodes"][0]["nodes_file"]).exists()
    done = subprocess.run(
        [PROGRAM, "import", config, "--out", "model"], capture_output=True, text=True, timeout=60
    )
    said = (done.stdout + done.stderr).strip()
    explained = "BASE_DIR" in said or "manifest" in said
    return done.returncode != 0 and not explained, f"status {done.returncode}: {said!r}"


conclude(check)
