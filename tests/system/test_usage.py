"""Bad input is refused with status 2 and its cause, before anything is created."""

import stat

import pytest
from cluster import Cluster
from models import cells, module, noisy_ring, projection, table

PLAIN = module("only", cells("cells", 10, "IF_curr_exp", i_offset=1.0))


def test_help_and_version_are_data(myelin):
    assert myelin("--version").stdout.startswith("myelin ")
    assert "--link-delay" in myelin("run", "--help").stdout
    assert "replay" in myelin(status=2).stderr
    assert "walk" in myelin("walk", status=2).stderr


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("", "--ticks is required"),
        ("--ticks 0", "--ticks must be"),
        ("--ticks -5", "--ticks must be"),
        ("--ticks 1.5", "--ticks must be"),
        ("--ticks 99999999999999999999", "--ticks must be"),
        ("--ticks 9 --nodes 2", "--nodes must be"),
        ("--ticks 9 --threads 0", "--threads must be"),
        ("--ticks 9 --copies 3", "--copies must be"),
        ("--ticks 9 --pace slow", "on or off"),
        ("--ticks 9 --lead nan", "--lead must be"),
        ("--ticks 9 --link-delay 1+", "jitter"),
        ("--ticks 9 --link-delay 1ms", "--link-delay must be"),
        ("--ticks 9 --link-loss 51", "--link-loss must be"),
        ("--ticks 9 --link-loss 1%", "--link-loss must be"),
        ("--ticks 9 --seed -1", "--seed must be"),
        ("--ticks 9 --first-tick 100", "multiple of 4096"),
        (f"--ticks 9 --first-tick {2**42}", "cannot go past"),
        ("--ticks 9 --rover", "range"),
        ("--ticks 9 --cluster missing.toml", "missing.toml"),
        ("--ticks 9 --nodes 257", "--nodes must be"),
        ("--ticks 9 --fast", "--fast"),
    ],
)
def test_bad_option(myelin, tmp_path, options, cause):
    result = myelin("run", myelin.write(PLAIN), "--out", "run", *options.split(), status=2)
    assert cause in result.stderr
    assert result.stdout == ""
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("command", ["check", "run"])
def test_bad_model_names_file_and_line(myelin, tmp_path, command):
    text = PLAIN + projection("only", "only", "one_to_one", 0.1, 1.5)
    options = ["--out", "run", "--ticks", 9] if command == "run" else []
    result = myelin(command, myelin.write(text), *options, status=2)
    assert f"model.toml:{len(text.splitlines())}: " in result.stderr
    assert not (tmp_path / "run").exists()


def test_model_too_big_for_memory(myelin, tmp_path):
    text = "".join(module(f"m{index}", cells("cells", 2**24, "IF_curr_exp")) for index in range(2000))
    assert "memory" in myelin("run", myelin.write(text), "--out", "run", "--ticks", 9, status=2).stderr
    assert not (tmp_path / "run").exists()


@pytest.mark.parametrize("command", ["check", "run"])
def test_model_too_big_to_send(myelin, tmp_path, command):
    """A source with one listed synapse takes 16 bytes, so these are 1 GiB and a little."""
    rows = 2**20
    (tmp_path / "s.csv").write_text(
        "source,target,weight,delay\n" + "".join(f"{n},0,1,1\n" for n in range(rows))
    )
    from_file = table("projection", {"from": "only", "to": "only", "connect": {"file": "s.csv"}})
    text = module("only", cells("cells", rows, "IF_curr_exp")) + 64 * from_file
    options = ["--out", "run", "--ticks", 9] if command == "run" else []
    assert "over 1 GiB" in myelin(command, myelin.write(text), *options, status=2).stderr
    assert not (tmp_path / "run").exists()


def test_check_describes_the_given_nodes(myelin):
    model = myelin.write(noisy_ring())
    assert "node4" in myelin("check", model, "--nodes", 5).stdout
    assert "n3" in myelin("check", model, "--cluster", Cluster(myelin, 4).file).stdout


def test_folder_in_use_is_left_alone(myelin, tmp_path):
    model = myelin.write(PLAIN)
    (tmp_path / "notes").mkdir()
    (tmp_path / "notes" / "mine.txt").write_text("keep")
    for out in ["notes", "notes/mine.txt", "notes/mine.txt/run"]:
        myelin("run", model, "--out", out, "--ticks", 9, status=2)
    assert [file.read_text() for file in (tmp_path / "notes").iterdir()] == ["keep"]

    (tmp_path / "run").mkdir()
    digest = myelin.digest(myelin.run(model, "run", 100))
    assert "already holds a run" in myelin("run", model, "--out", "run", "--ticks", 9, status=2).stderr
    assert "already holds a run" in myelin("replay", "run", "--out", "run", status=2).stderr
    assert myelin.digest("run") == digest


@pytest.mark.parametrize("command", ["resume nowhere", "stop nowhere", "replay nowhere --out again"])
def test_folder_without_a_run(myelin, tmp_path, command):
    assert "nowhere" in myelin(*command.split(), status=2).stderr
    assert list(tmp_path.iterdir()) == []


def test_keygen_makes_private_keys_and_replaces_none(myelin, tmp_path):
    myelin("keygen", "first")
    myelin("keygen", "second")
    key = (tmp_path / "first").read_text()
    assert key != (tmp_path / "second").read_text()
    assert stat.S_IMODE((tmp_path / "first").stat().st_mode) == 0o600
    myelin("keygen", "first", status=2)
    assert (tmp_path / "first").read_text() == key


def test_cluster_needs_three_machines(myelin):
    cluster = Cluster(myelin)
    cluster.addresses[2] = (cluster.addresses[1][0], 7401)
    file = cluster.write("two.toml", "cluster.key")
    result = myelin("run", myelin.write(PLAIN), "--out", "run", "--ticks", 9, "--cluster", file, status=2)
    assert "three machines" in result.stderr


def test_node_needs_a_name_from_the_file(myelin, tmp_path):
    result = myelin("node", "--cluster", Cluster(myelin).file, "--name", "n7", "--data", "data", status=2)
    assert "n7" in result.stderr
    assert not (tmp_path / "data").exists()
