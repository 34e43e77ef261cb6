"""One `pip install`, into a new environment outside the checkout."""

import ast
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import REPOSITORY
from myelin import _core

CLIENT = """
import myelin

model = myelin.Model()
model.module("m").population("p", 2, "SpikeSourceArray", params={"spike_ticks": [[3], [1]]})
with myelin.connect(myelin.run(model, "run", 10, pace=False)) as run:
    print([tick for batch in run.spikes() for tick in batch.tick.tolist()])
"""
# What the manylinux standard lets a wheel take from the system.
SYSTEM_LIBRARIES = {"libc", "libm", "libgcc_s", "libstdc++", "libz"}


def output(*command, **options):
    return subprocess.check_output(command, text=True, **options)


def install_and_use(requirement, monkeypatch):
    monkeypatch.delenv("PYTHONPATH")
    output(sys.executable, "-m", "venv", "env")
    output("env/bin/pip", "install", "--quiet", requirement)
    output("env/bin/myelin", "demo", "--out", "demo", "--ticks", "300", "--neurons", "500")
    assert len(output("env/bin/myelin", "export", "demo", "spikes").splitlines()) > 1000
    assert output("env/bin/python", "-c", CLIENT) == "[1, 3]\n"


def test_a_wheel_is_self_contained_and_typed(cli, monkeypatch):
    output(REPOSITORY / "python" / "build-wheel.sh", sys.executable, cli.program.parent, "dist")
    install_and_use(next(Path("dist").glob("myelin_sim-*manylinux_2_34*.whl")), monkeypatch)

    (package,) = Path("env").glob("lib/*/site-packages/myelin")
    for binary in (package / "bin" / "myelin", *package.glob("*.so")):
        loaded = re.findall(r"(\S+)\.so\S* => (\S+)", output("ldd", binary))
        assert {name for name, path in loaded if "site-packages" not in path} <= SYSTEM_LIBRARIES

    Path("client.py").write_text(CLIENT + "    run.send('range', 'soon', [1])\n")
    mypy = [sys.executable, "-m", "mypy", "--strict", "--python-executable", "env/bin/python", "client.py"]
    errors = subprocess.run(mypy, capture_output=True, text=True, check=False).stdout
    assert re.findall(r"client.py:(\d+): error: (Argument 2)?", errors) == [("8", "Argument 2")]


@pytest.mark.skipif("MYELIN_TEST_GIT_INSTALL" not in os.environ, reason="compiles everything again")
@pytest.mark.timeout(3600)
def test_a_git_url_builds_and_installs(monkeypatch):
    install_and_use(f"git+{REPOSITORY.as_uri()}", monkeypatch)


def test_the_stub_names_what_the_extension_has():
    def public(thing):
        return {name for name in vars(thing) if not name.startswith("_")}

    stub = ast.parse((REPOSITORY / "python" / "myelin" / "_core.pyi").read_text()).body
    declared = [node for node in stub if isinstance(node, ast.ClassDef | ast.FunctionDef)]
    assert {node.name for node in declared} | {"VERSION"} == public(_core)
    for node in declared:
        if isinstance(node, ast.ClassDef):
            methods = {each.name for each in node.body if isinstance(each, ast.FunctionDef)}
            assert methods - {"__init__"} == public(getattr(_core, node.name))
