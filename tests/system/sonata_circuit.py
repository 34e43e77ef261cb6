"""Writes small SONATA networks."""

import json

import h5py
import numpy as np


class Circuit:
    def __init__(self, folder):
        self.folder = folder
        (folder / "parts").mkdir(parents=True)
        self.networks = {"nodes": [], "edges": []}
        self.simulation = {"run": {"dt": 0.1, "tstop": 200.0}, "inputs": {}}
        self.sets = {}

    def nodes(self, name, types, type_ids, groups=({},), **datasets):
        """Row i is in group i modulo their number. A type's dynamics_params are given as a dictionary."""
        self._population("node", name, types, type_ids, groups, datasets)

    def edges(self, source, target, pairs, types, type_ids, groups=({},)):
        ends = dict(zip(("source_node_id", "target_node_id"), np.transpose(pairs)))
        name = f"{source}_to_{target}"
        self._population("edge", name, types, type_ids, groups, ends)
        with self.open(name) as file:
            for end, population in zip(ends, (source, np.bytes_(target))):
                file[f"edges/{name}/{end}"].attrs["node_population"] = population

    def spikes(self, population, ids, times, *, old_layout=False):
        with self.open("spikes") as file:
            group = file.create_group("spikes" if old_layout else f"spikes/{population}")
            group["gids" if old_layout else "node_ids"], group["timestamps"] = ids, times
        self.input("trains", "spikes", "h5", population, input_file="${configdir}/parts/spikes.h5")

    def input(self, name, kind, module, node_set, **keys):
        self.simulation["inputs"][name] = {"input_type": kind, "module": module, "node_set": node_set, **keys}

    def open(self, name):
        return h5py.File(self.folder / f"parts/{name}.h5", "a")

    def write(self):
        circuit = {
            "manifest": {"$BASE": ".", "$BASE_PARTS": "$BASE/parts"},
            "components": {"point_neuron_models_dir": "$BASE_PARTS", "synaptic_models_dir": "${BASE}/parts"},
            "networks": self.networks,
        }
        files = {
            "circuit": circuit,
            "simulation": {**self.simulation, "node_sets_file": "sets.json"},
            "sets": self.sets,
            "config": {"network": "circuit.json", "simulation": "./simulation.json"},
        }
        for name, content in files.items():
            (self.folder / f"{name}.json").write_text(json.dumps(content))
        return self.folder / "config.json"

    def _population(self, kind, name, types, type_ids, groups, datasets):
        columns = sorted({key for each in types for key in each})
        lines = [" ".join([f"{kind}_type_id", *columns])]
        for number, keys in enumerate(types):
            fields = dict(keys)
            if "dynamics_params" in keys:
                fields["dynamics_params"] = f'"{name}{number}.json"'
                (self.folder / f"parts/{name}{number}.json").write_text(json.dumps(keys["dynamics_params"]))
            lines.append(" ".join([str(100 + number), *(str(fields.get(key, "NULL")) for key in columns)]))
        (self.folder / f"parts/{name}.csv").write_text("\n".join(lines) + "\n")
        with self.open(name) as file:
            population = file.create_group(f"{kind}s/{name}")
            population[f"{kind}_type_id"] = 100 + np.array(type_ids)
            index, group = np.divmod(np.arange(len(type_ids)), len(groups))
            population[f"{kind}_group_index"], population[f"{kind}_group_id"] = index, group
            population.update(datasets)
            for number, attributes in enumerate(groups):
                population.create_group(str(number)).update(attributes)
        self.networks[f"{kind}s"].append(
            {f"{kind}s_file": f"$BASE_PARTS/{name}.h5", f"{kind}_types_file": f"$BASE_PARTS/{name}.csv"}
        )
