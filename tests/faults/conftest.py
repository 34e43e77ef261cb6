"""The fixture that starts a run to be hurt."""

import contextlib
import os
import shlex
from pathlib import Path

import pytest
import witness
from cluster import Cluster
from harness import REPOSITORY, Myelin
from relay import RelayedCluster
from rig import Rig


@pytest.fixture
def launch(tmp_path):
    """launch(where, nodes, copies) gives a Rig. `where` is "local", "cluster" or "relayed"."""
    program = Path(os.environ.get("MYELIN", REPOSITORY / "build" / "myelin")).resolve()
    # With this signal ignored, a limit on file size fails a write as a full disk does. What starts while
    # there is a file named `full` has such a limit from the first.
    wrapper = tmp_path / "myelin.sh"
    wrapper.write_text(
        f"#!/bin/sh\ntrap '' XFSZ\n[ -e full ] && ulimit -S -f 8\nexec {shlex.quote(str(program))} \"$@\"\n"
    )
    wrapper.chmod(0o755)
    myelin = Myelin(wrapper, tmp_path)

    with contextlib.ExitStack() as stack:

        def start(where, nodes, copies, whole_brain=False, network=(), more_model="", split=None):
            cluster, options = None, ["--nodes", nodes, "--threads", 1]
            if where != "local":
                cluster = (RelayedCluster if where == "relayed" else Cluster)(myelin, nodes)
                options = ["--cluster", cluster.file]
            if where == "relayed":
                stack.callback(cluster.close)
            stack.callback(myelin.end_all)
            if cluster:
                cluster.start()
            names = [f"n{index}" if cluster else f"node{index}" for index in range(nodes)]
            model = witness.model(names, whole_brain=whole_brain) + more_model
            options += ["--split", split] if split else []
            rig = Rig(myelin, program, cluster, [*options, "--copies", copies, *network], model)
            stack.callback(rig.recorder.abort)
            return rig

        yield start
