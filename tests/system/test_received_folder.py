"""A run's folder from somebody else is data: it starts no program, and reaches nothing outside itself."""

import json
import os
import shutil

import pytest
from cluster import Cluster
from models import noisy_ring

TEMPLATE = 'launch = ["touch", "../marker", "no/such"]\ndata = "data"\n'


@pytest.fixture
def received(myelin, tmp_path):
    return tmp_path / myelin.run(myelin.write(noisy_ring()), "received", 100)


def edit_manifest(folder, options=(), **keys):
    manifest = json.loads((folder / "run.json").read_text()) | keys
    manifest["options"].update(options)
    (folder / "run.json").write_text(json.dumps(manifest))


def test_a_local_run_has_no_launch_template(myelin, tmp_path, received):
    node = '[[node]]\nname = "x"\naddress = "127.0.0.1:1"\n'
    (received / "notes.toml").write_text(f'key_file = "key"\n{TEMPLATE}{node}')
    edit_manifest(received, {"cluster": str(received / "notes.toml")})
    myelin("resume", received, "--ticks", 200)
    assert not (tmp_path / "marker").exists()


@pytest.mark.parametrize("named", [True, False])
def test_a_template_runs_only_once_the_user_has_named_its_file(myelin, tmp_path, named):
    cluster = Cluster(myelin).start()
    myelin.run(myelin.write(noisy_ring()), "received", 100, "--cluster", cluster.file)
    cluster.kill()
    shutil.move(tmp_path / "cluster.key", tmp_path / "received")
    file = tmp_path / myelin.write(TEMPLATE + (tmp_path / cluster.file).read_text(), "received/notes.toml")
    edit_manifest(file.parent, {"cluster": str(file) if named else "gone"}, key_file="cluster.key")

    assert "myelin cluster up" in myelin("resume", "received", "--ticks", 200, status=1).stderr
    assert not (tmp_path / "marker").exists()
    myelin("cluster", "up", file, status=1)
    (tmp_path / "marker").unlink()
    myelin("resume", "received", "--ticks", 200, status=1)
    assert (tmp_path / "marker").exists()


@pytest.mark.parametrize(
    "pattern",
    ["run.log", "logs/node0.log", "logs", "nodes", "nodes/node1", "nodes/node0/*/input-log/input.log"],
)
def test_nothing_is_written_through_a_link(myelin, tmp_path, received, pattern):
    (link,) = received.glob(pattern)
    (tmp_path / "outside").mkdir()
    link.symlink_to(link.rename(tmp_path / "outside" / link.name))

    def outside():
        return {path: path.is_file() and path.read_bytes() for path in (tmp_path / "outside").rglob("*")}

    before, manifest = outside(), (received / "run.json").read_text()
    assert f"{link} is a link" in myelin("resume", received, "--ticks", 200, status=2).stderr
    myelin("stop", received, status=2)
    if "nodes" in pattern:
        edit_manifest(received, {"gathered": "yes"})
        myelin("stop", received, status=2)
        (received / "run.json").write_text(manifest)
    assert myelin.status(received)["saved_ticks"] == 100
    assert outside() == before


def test_a_pipe_is_not_waited_for(myelin, received):
    (received / "logs/node0.log").unlink()
    os.mkfifo(received / "logs/node0.log")
    assert "is a pipe" in myelin("resume", received, "--ticks", 200, status=2).stderr


def test_a_local_run_uses_no_other_key(myelin, tmp_path, received):
    myelin("keygen", "mine.key")
    edit_manifest(received, key_file=str(tmp_path / "mine.key"))
    assert "elsewhere" in myelin("resume", received, "--ticks", 200, status=2).stderr


@pytest.mark.parametrize("command", [["gather"], ["replay"], ["fork", "--at", 96, "--ticks", 128]])
def test_what_a_link_leads_to_is_not_passed_on(myelin, tmp_path, received, command):
    myelin("keygen", "mine.key")
    for name in ("model.toml", "run.log"):
        (received / name).unlink()
        (received / name).symlink_to(tmp_path / "mine.key")
    myelin(command[0], received, "--out", "out", *command[1:])
    key = (tmp_path / "mine.key").read_bytes().strip()
    assert not [path for path in (tmp_path / "out").rglob("*") if path.is_file() and key in path.read_bytes()]


@pytest.mark.parametrize("name", ["run.json", "startup.json", "rover.json"])
def test_no_json_file_crashes_or_hangs_a_reader(myelin, received, name):
    (received / name).write_text('{"format": ' + "[" * 200_000 + "]" * 200_000 + ', "id": 1}')
    assert "nested too deeply" in myelin("report", received, status=1).stderr
    (received / name).unlink()
    os.mkfifo(received / name)
    assert "is a pipe" in myelin("report", received, status=1).stderr


def test_its_text_does_not_steer_the_terminal(myelin, received):
    text = "\x1b[2J\x9b2J"
    (received / "startup.json").write_text(json.dumps({"startup_s": text}))
    shown = myelin("report", received).stdout
    assert "\\x1b[2J\\x9b2J" in shown
    assert not {"\x1b", "\x9b"} & set(shown)


def test_a_reader_waits_for_no_pipe(myelin, received):
    for file in (received / "setup", *received.glob("nodes/node0/*/input-log/input.log")):
        file.unlink()
        os.mkfifo(file)
    assert myelin.status(received)["saved_ticks"] == 100
