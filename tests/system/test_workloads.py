"""Figures can be compared across releases only while the workloads stay the same, byte for byte."""

import hashlib
import subprocess
import sys

import pytest
from harness import REPOSITORY

SHA256_BEGINS = {
    "make_anatomy mammal": "6fcc9d2cbc6a9a74",
    "make_anatomy mammal --scale 1 --seed 2": "731280b126d6fed4",
    "make_anatomy cerebellar": "8430635b3cf6deaa",
    "make_anatomy cerebellar --scale 1 --seed 2": "ddb1c492ba05fd80",
    "make_anatomy sleep": "553d58583513b145",
    "make_anatomy sleep --scale 1 --seed 2": "bb32c06319827ef4",
    "make_model region": "da2aaae2a6034f40",
    "make_model lab": "10e93d22cdf348ad",
    "make_model burst": "3359ee68ca1a1b83",
    "make_model tight": "6c487bf77ec30a27",
    "make_model lab --plastic": "fde4321bcf12d0fb",
    "make_model region --plastic": "2bcb3cadabe7989d",
}


def written_by(command):
    script, *arguments = command.split()
    return subprocess.check_output([sys.executable, REPOSITORY / f"benchmarks/{script}.py", *arguments])


@pytest.mark.parametrize("command", SHA256_BEGINS)
def test_a_workload_has_not_changed(command):
    assert hashlib.sha256(written_by(command)).hexdigest()[:16] == SHA256_BEGINS[command]


@pytest.mark.parametrize("kind", ["mammal", "cerebellar", "sleep"])
def test_a_small_uneven_brain_runs(myelin, kind):
    myelin.run(myelin.write(written_by(f"make_anatomy {kind} --scale 0.001").decode()), "run", 64)
    assert myelin.report("run")["spikes"] > 0
