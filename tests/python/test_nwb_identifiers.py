"""NWB's schema asks for an identifier that no other file has."""

import h5py
import myelin
import myelin.nwb


def test_each_file_of_a_run_has_its_own_identifier():
    model = myelin.Model()
    for name in ("left", "right"):
        model.module(name).population("cells", 2, "IF_curr_exp")
    choices = [{"modules": "left"}, {"modules": "right"}, {"modules": "right", "lab": "Ours"}]
    identifiers = set()
    with myelin.connect(myelin.run(model, "run", 10, pace=False, threads=1)) as run:
        for choice in choices:
            myelin.nwb.write(run, "run.nwb", **choice)
            with h5py.File("run.nwb") as file:
                identifiers.add(file["identifier"][()])
    assert len(identifiers) == len(choices)
