"""Writes small SONATA networks, imports them and runs them."""

import csv
import json
import subprocess
from pathlib import Path

import h5py
import numpy as np

from rigs.case import PROGRAM


class Circuit:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True)
        self.circuit = {
            "components": {"point_neuron_models_dir": ".", "synaptic_models_dir": "."},
            "networks": {"nodes": [], "edges": []},
        }

    def json(self, name, content):
        (self.folder / name).write_text(json.dumps(content))
        return name

    def population(self, kind, name, types, type_ids, group=None, **datasets):
        """`types` is the text of the file of types."""
        (self.folder / f"{name}.csv").write_text(types)
        with h5py.File(self.folder / f"{name}.h5", "w") as file:
            rows = file.create_group(f"{kind}s/{name}")
            rows[f"{kind}_type_id"] = type_ids
            rows[f"{kind}_group_id"] = np.zeros(len(type_ids), int)
            rows[f"{kind}_group_index"] = np.arange(len(type_ids))
            if kind == "node":
                rows["node_id"] = np.arange(len(type_ids))
            for key, (population, ids) in datasets.items():
                rows[key] = ids
                rows[key].attrs["node_population"] = population
            rows.create_group("0").update(group or {})
        files = {f"{kind}s_file": f"{name}.h5", f"{kind}_types_file": f"{name}.csv"}
        self.circuit["networks"][f"{kind}s"].append(files)
        self.json("circuit.json", self.circuit)

    def imported(self, config):
        """The command's exit status, and what it printed."""
        done = self._call("import", config, "--out", "model")
        return done.returncode, (done.stdout + done.stderr).strip()

    def spikes(self, ticks, steps=10):
        """Of the imported model: (population, neuron, ms)."""
        self._call(
            "run", "model/model.toml", "--out", "run", "--ticks", ticks, "--pace", "off"
        ).check_returncode()
        done = self._call("export", "run", "spikes")
        done.check_returncode()
        return [
            (
                row["population"],
                int(row["neuron"]),
                round(int(row["tick"]) + (int(row.get("step", 0)) + 1) / steps, 6),
            )
            for row in csv.DictReader(done.stdout.splitlines())
        ]

    def _call(self, *words):
        command = [PROGRAM, *map(str, words)]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=120)
