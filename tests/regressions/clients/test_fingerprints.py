"""Two samples are not taken for one, though the lower 32 bits of their hashes are equal."""

import myelin
from robots import LOCKSTEP, REFUSALS, outcome, seeing_model
from verdict import promise

SAMPLE = [85_436, 0]
DOUBLE = [64_669, 0]


def test_a_second_sample_is_refused_though_half_its_hash_is_the_firsts():
    with myelin.start(seeing_model(), "run", 1000, **LOCKSTEP) as job, job.connect() as run:
        receipts = [run.send("camera", 0, values) for values in (SAMPLE, DOUBLE)]
        assert outcome(receipts[0]) == "accepted"
        with promise():
            assert isinstance(outcome(receipts[1]), myelin.InputError)
            assert isinstance(outcome(run.send("camera", 0, DOUBLE)), myelin.InputError)
            assert outcome(run.send("camera", 0, SAMPLE)) == "accepted"


def test_a_sample_is_told_from_one_that_a_snapshot_has():
    model = seeing_model()
    for index in range(15):  # each adds an entry to each step
        model.sensor(f"idle{index}", "motor.cells", channels=1, deadline=5, delay=20)
    with myelin.start(model, "run", 1000, **LOCKSTEP) as job, job.connect() as run:
        for _ in range(300):  # the input log fills a chunk, and takes a snapshot
            run.step(1, {"camera": SAMPLE})
    with myelin.start_resume("run") as job, job.connect() as run:
        assert run.wait_until_running()
        assert outcome(run.send("camera", 0, SAMPLE)) == "accepted"
        told = outcome(run.send("camera", 0, DOUBLE))
    with promise():
        assert isinstance(told, REFUSALS)
