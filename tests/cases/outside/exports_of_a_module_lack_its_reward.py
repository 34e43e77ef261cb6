"""`export inputs --module b` and `nwb.write(modules=["b"])` leave out the level sensor from which b learns.

One reward modulates projections into two modules. The second module's exports have none of its 100 samples,
with status 0, so that module seems to have learnt without a reward.

Right: for `inputs`, `--module` "is the receiving module" (reading.md); NWB holds the accepted samples;
a level sensor "may serve several modules".
"""

import subprocess

from rigs.case import CONTROL, conclude


def check():
    import h5py
    import myelin
    import myelin.nwb

    model = myelin.Model()
    eye = model.module("eye").population("input", 20, "SpikeSourcePoisson", params={"rate": 50})
    rule = myelin.dopamine(w_max=1, A_plus=1e-4, A_minus=0, delay_is="axonal", modulator={"sensor": "reward"})
    for name in "ab":
        cells = model.module(name).population("out", 4, "IF_curr_exp")
        model.project(eye, cells, myelin.all_to_all(), weight=0.3, delay=2, plasticity=rule)
    model.sensor("reward", deadline=5, delay=20)
    module = "a" if CONTROL else "b"
    with myelin.start(model, "run", 100, pace="lockstep") as job, job.connect() as run:
        run.step(100, {"reward": [1]})
        assert run.synapses(1).weight.mean() > 0.301
        myelin.nwb.write(run, "run.nwb", modules=[module])
    rows = subprocess.check_output([myelin.PROGRAM, "export", "run", "inputs", "--module", module]).count(
        b"reward,"
    )
    with h5py.File("run.nwb") as file:
        samples = len(file.get("stimulus/presentation/sensor_reward/data", ()))
    return (rows, samples) != (
        100,
        100,
    ), f"of module {module}'s 100 rewards the CSV has {rows}, and NWB {samples}"


conclude(check)
