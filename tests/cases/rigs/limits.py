"""Commands under a cap on memory and time, and small SONATA networks."""

import collections
import contextlib
import json
import os
import random
import resource
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from rigs.case import FOLDER, PROGRAM, leave, need, say
from rigs.commands import ON_CLUSTER, poll
from rigs.statuses import UNSUPPORTED

GB = 1 << 30


def limited(mb):
    """A new control group with that much memory, within this process's own."""
    groups = dict(line.split(":", 2)[1:] for line in text("/proc/self/cgroup").splitlines())
    parent, limit = (
        (f"/sys/fs/cgroup/memory{groups['memory']}", "memory.limit_in_bytes")
        if "memory" in groups
        else (f"/sys/fs/cgroup{groups.get('', '/')}", "memory.max")
    )
    try:
        group = tempfile.mkdtemp(prefix="limits-", dir=parent)
        os.symlink(group, f"{FOLDER}/{os.path.basename(group)}.cgroup")  # for the test to remove it
        with open(f"{group}/{limit}", "r+") as f:
            f.write(str(mb << 20))
    except OSError as error:
        leave(UNSUPPORTED, f"no control group for memory can be made: {error}")
    return group


def spawn(*a, out=None, err=None, cap=None, env=None, group=None):
    def limit():
        if group:
            with open(group + "/cgroup.procs", "w") as f:
                f.write(str(os.getpid()))
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)  # so that a limit on files acts like a full disk
        if cap:
            resource.setrlimit(resource.RLIMIT_AS, (cap, cap))

    with open(out or os.devnull, "ab") as o, open(err or out or os.devnull, "ab") as e:
        p = subprocess.Popen(
            [PROGRAM, *(x if isinstance(x, bytes) else str(x) for x in a)],
            stdout=o,
            stderr=e,
            stdin=subprocess.DEVNULL,
            start_new_session=True,
            preexec_fn=limit,
            env={**os.environ, **(env or {})},
        )
    return p


def family(pid):
    found = [pid]
    for each in found:
        try:
            for task in os.listdir(f"/proc/{each}/task"):
                found += map(int, Path(f"/proc/{each}/task/{task}/children").read_text().split())
        except OSError:
            pass
    return found


def kill(p):
    if p.poll() is None:
        for pid in family(p.pid):
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        p.wait()


def memory(pid, field="VmHWM"):
    """In MB."""
    try:
        return next(
            int(line.split()[1]) // 1024
            for line in Path(f"/proc/{pid}/status").read_text().splitlines()
            if line.startswith(field)
        )
    except (OSError, StopIteration):
        return 0


def cpu(pid):
    """In seconds."""
    words = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(words[11]) + int(words[12])) / os.sysconf("SC_CLK_TCK")


def text(f):
    return open(f, errors="replace", newline="").read()


class Result(collections.namedtuple("Result", "status out err seconds mb")):
    def __str__(r):
        return (
            f"status {r.status} after {r.seconds:.1f} s with {r.mb} MB: "
            f"{(r.out.strip()[:200] + ' ' + r.err.strip()[-400:]).strip()!r}"
        )


def my(*a, t=60, most_mb=3000, **more):
    """Runs one command. Its status is "HUNG" after t seconds, and "SWOLLEN" once it holds most_mb."""
    n = tempfile.mktemp(dir=FOLDER)
    start, peak, status = time.time(), 0, None
    p = spawn(*a, out=n + ".o", err=n + ".e", **more)
    while status is None:
        peak = max(peak, memory(p.pid))
        status = "HUNG" if time.time() - start > t else "SWOLLEN" if peak > most_mb else p.poll()
        time.sleep(0.005)
    kill(p)
    r = Result(status, text(n + ".o"), text(n + ".e"), time.time() - start, peak)
    os.remove(n + ".o")
    os.remove(n + ".e")
    return r


def show(*a, **more):
    r = my(*a, **more)
    say("myelin", *a, "->", r)
    return r


def write(path, content):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "w") as f:
        f.write(content if isinstance(content, str) else json.dumps(content))
    return path


def sonata(folder, nodes=4, edges=32):
    """A sound network. Gives its configuration, which is in config.json."""
    import h5py
    import numpy as np

    write(
        f"{folder}/node_types.csv",
        "node_type_id model_type model_template\n1 point_neuron nest:iaf_psc_delta\n",
    )
    write(f"{folder}/edge_types.csv", "edge_type_id delay\n1 2.0\n")
    with h5py.File(f"{folder}/nodes.h5", "w") as f:
        g = f.create_group("nodes/v1")
        g.update(
            node_type_id=np.ones(nodes, int),
            node_id=np.arange(nodes),
            node_group_id=np.zeros(nodes, int),
            node_group_index=np.arange(nodes),
        )
        g.create_group("0")
    with h5py.File(f"{folder}/edges.h5", "w") as f:
        g = f.create_group("edges/e")
        g.update(
            edge_type_id=np.ones(edges, int),
            edge_group_id=np.zeros(edges, int),
            edge_group_index=np.arange(edges),
        )
        for end in "source_node_id", "target_node_id":
            g[end] = np.arange(edges) % nodes
            g[end].attrs["node_population"] = "v1"
        g["0/syn_weight"] = np.ones(edges)
    config = {
        "components": {"point_neuron_models_dir": "."},
        "networks": {
            "nodes": [{"nodes_file": "nodes.h5", "node_types_file": "node_types.csv"}],
            "edges": [{"edges_file": "edges.h5", "edge_types_file": "edge_types.csv"}],
        },
    }
    write(f"{folder}/config.json", config)
    return config


class Cluster:
    """Nodes that are started by hand."""

    def __init__(s, names="abc", threads=1, mb=None):
        if mb is None:
            mb = {}
        s.groups = {n: limited(size) for n, size in mb.items()}
        s.p, s.names, net = {}, list(names), random.randrange(1, 250)
        need(my("keygen", "key").status == 0, "keygen")
        s.addr = {n: s.address(f"127.20.{net}.{i + 1}") for i, n in enumerate(names)}
        write(
            "cluster.toml",
            'key_file = "key"\n'
            + "".join(
                f'[[node]]\nname = "{n}"\naddress = "{h}:{p}"\nthreads = {threads}\n'
                for n, (h, p) in s.addr.items()
            ),
        )

    @staticmethod
    def address(host):
        for _ in range(200):
            port = random.randrange(20000, 21000)
            try:
                for kind in socket.SOCK_STREAM, socket.SOCK_DGRAM:
                    with socket.socket(type=kind) as k:
                        k.bind((host, port))
                return host, port
            except OSError:
                pass
        need(False, "no free port")

    def up(s, *ns, wait=True, **more):
        for n in ns or s.names:
            s.p[n] = spawn(
                "node",
                *ON_CLUSTER,
                "--name",
                n,
                "--data",
                "data/" + n,
                out=n + ".log",
                group=s.groups.get(n),
                **more,
            )

        def answer():
            lines = my("cluster", "status", "cluster.toml").out.splitlines()
            return all(any(line.startswith(n + ": up") for line in lines) for n in ns or s.names)

        need(not wait or poll(answer, 30), "the nodes did not start")
        return s

    def dead(s):
        return {n: p.poll() for n, p in s.p.items() if p.poll() is not None}

    def peaks(s):
        return {n: memory(p.pid) for n, p in s.p.items()}


def status(run):
    try:
        return json.loads(my("status", run, "--json", t=20).out)
    except ValueError:
        return {}


SMALL = (
    '[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 100\n'
    'cell = "IF_curr_exp"\nparams = { i_offset = 1.0 }\n'
)
