"""Disks come back empty, old or damaged, or fill up."""

import contextlib
import re
import resource
import time

import pytest
from harness import wait_until
from rig import UNFINISHED, copy_disks, flip_a_bit, lose_disk

CHUNK_TICKS = 4096
CHUNKS = "*/record/*/*/????????"
TOP_OF_FIRST_LENGTH = 19  # a byte of every stored file


def files_in(folder, pattern="**/*"):
    lasting = [path for path in folder.glob(pattern) if not path.match(UNFINISHED)]
    files = [path for path in lasting if path.is_file() and path.stat().st_size]
    assert files
    return files


def empty(data, _backup):
    lose_disk(data)


def old(data, backup):
    def swapped():
        lose_disk(data)
        # A reader of the halted run may have made the folder again, to copy a log there.
        with contextlib.suppress(OSError):
            return backup.rename(data)

    wait_until(swapped, "the old disk is in place")


def damaged(data, _backup):
    for path in files_in(data, "*/*/**/*"):
        flip_a_bit(path)


def damaged_with_its_setup(data, _backup):
    for path in files_in(data):
        flip_a_bit(path)


def with_wrong_lengths(data, _backup):
    """Each log's first record then seems to reach past the end of its file, as a torn write does."""
    for path in files_in(data, "*/*-log/*"):
        if len(content := bytearray(path.read_bytes())) > TOP_OF_FIRST_LENGTH:
            content[TOP_OF_FIRST_LENGTH] ^= 4
            path.write_bytes(content)


def ending_in_zeros(data, _backup):
    """Synced records are gone, though each log looks as if only its last write had been torn."""
    for path in files_in(data, "*/*/**/*"):
        content = path.read_bytes()
        path.write_bytes(content[: len(content) * 2 // 3].ljust(len(content), b"\0"))


def cut_short(data, _backup):
    for path in files_in(data, "*/*/**/*"):
        path.write_bytes(path.read_bytes()[: path.stat().st_size * 2 // 3])


@pytest.mark.parametrize(
    ("spoil", "role", "nodes", "copies"),
    [
        (empty, "leader", 3, 2),
        (empty, "outsider", 4, 1),
        (old, "leader", 3, 1),
        (old, "follower", 4, 2),
        (damaged, "leader", 3, 2),
        (damaged_with_its_setup, "follower", 3, 1),
        (cut_short, "leader", 4, 2),
    ],
)
def test_a_node_returns_with_a_bad_disk_and_is_then_relied_on(launch, tmp_path, spoil, role, nodes, copies):
    rig = launch("cluster", nodes, copies)
    victim = rig.node(role)
    rig.until_burst()
    rig.cluster.kill(victim)
    copy_disks(rig.data(victim), tmp_path / "backup")
    rig.cluster.start(victim)
    rig.until_burst(not_before=2 * CHUNK_TICKS)
    rig.until_whole()

    rig.cluster.kill(victim)
    spoil(rig.data(victim), tmp_path / "backup")
    rig.cluster.start(victim)
    rig.until_saving()
    rig.until_whole()
    module = rig.status_once(lambda status: status["nodes"][victim]["modules"], "it holds modules")
    twin = next(index for index in rig.holders(module["nodes"][victim]["modules"][0]) if index != victim)
    rig.cluster.kill(twin)
    rig.finish(without=[twin])


def test_an_old_disk_does_not_vote_while_the_only_newer_one_is_away(launch, tmp_path):
    """Two members go on without the third. One of the two is then set back, and meets only the third."""
    rig = launch("cluster", 3, 2)
    rig.until_burst()
    rig.cluster.kill(0)
    copy_disks(rig.data(0), tmp_path / "backup")
    rig.cluster.start(0)
    rig.until_saving()
    rig.until_whole()
    rig.cluster.kill(2)
    rig.until_saving(1500)
    rig.cluster.kill(0, 1)
    old(rig.data(0), tmp_path / "backup")
    rig.cluster.start(0, 2)
    time.sleep(3)
    assert "input_leader" not in rig.myelin("status", "run", "--json", status=None).stdout
    rig.cluster.start(1)
    rig.finish()


@pytest.mark.parametrize(
    ("spoil", "copies"), [(old, 2), (damaged, 1), (with_wrong_lengths, 2), (ending_in_zeros, 2)]
)
def test_every_machine_crashes_and_the_leader_returns_with_a_bad_disk(launch, tmp_path, spoil, copies):
    rig = launch("local", 3, copies)
    rig.until_burst()
    rig.crash_everything()
    copy_disks(tmp_path / "run" / "nodes", tmp_path / "backup")
    rig.resume()
    rig.until_burst(not_before=CHUNK_TICKS + 1000)
    rig.until_whole()
    victim = rig.node("leader")
    rig.crash_everything()
    spoil(rig.data(victim), tmp_path / "backup" / rig.data(victim).name)
    rig.resume()
    rig.finish()


def test_a_chunk_that_decays_under_a_running_node_is_repaired(launch):
    rig = launch("cluster", 3, 2)
    rig.until_burst(not_before=2 * CHUNK_TICKS)
    rig.until_whole()
    digest = rig.myelin("digest", "run", "--to", CHUNK_TICKS).stdout
    victim, twin = rig.holders("retina0")
    for path in files_in(rig.data(victim), "*/record/*/*/00000000"):
        flip_a_bit(path)
    assert rig.myelin("digest", "run", "--to", CHUNK_TICKS).stdout == digest
    rig.until_verified()
    rig.cluster.kill(twin)
    rig.finish(without=[twin])


def test_input_logs_older_than_what_modules_took_in_are_refused(launch, tmp_path):
    rig = launch("local", 3, 2)
    rig.until_burst()
    rig.crash_everything()
    backups = {
        path: path.read_bytes() for path in files_in(tmp_path / "run", "nodes/*/*/input-log/input.log")
    }
    rig.resume()
    rig.until_saving(1000)
    rig.crash_everything()
    rig.recorder.close()
    # A reader may have copied the newest log since the crash, and that copy must go too.
    for path in tmp_path.glob("run/nodes/*/*/input-log/kept.log"):
        path.unlink()
    for path, content in backups.items():
        path.write_bytes(content)
    assert re.search(r"the input log lacks ticks \d+ to \d+", rig.myelin("resume", "run", status=1).stderr)


def crashed_local_run(launch):
    rig = launch("local", 3, 2)
    rig.until_burst(not_before=3 * CHUNK_TICKS)
    rig.crash_everything()
    rig.recorder.close()
    return rig, rig.myelin


def test_a_chunk_that_is_damaged_in_every_copy_is_refused_by_its_ticks_and_recomputed(launch, tmp_path):
    _, myelin = crashed_local_run(launch)
    saved = myelin.status("run")["saved_ticks"]
    whole = myelin("digest", "run", "--to", saved).stdout
    later = myelin("digest", "run", "--from", CHUNK_TICKS, "--to", 2 * CHUNK_TICKS).stdout
    for path in files_in(tmp_path / "run", "nodes/*/*/record/0/*/00000000"):
        flip_a_bit(path)
    for command in [("digest", "run"), ("export", "run", "spikes"), ("verify", "run")]:
        result = myelin(*command, status=1)
        assert re.search("retina0.*ticks 0 to 4095|ticks 0 to 4095.*retina0", result.stdout + result.stderr)
        assert not re.search(r"^\d+,", result.stdout, re.MULTILINE)
    assert myelin("digest", "run", "--from", CHUNK_TICKS, "--to", 2 * CHUNK_TICKS).stdout == later
    assert "recomputed module retina0" in myelin("resume", "run", "--ticks", saved + 2000).stderr
    assert myelin("digest", "run", "--to", saved).stdout == whole
    myelin("verify", "run", "--rebuild")


def test_state_that_is_damaged_in_every_copy_is_recomputed(launch, tmp_path):
    _, myelin = crashed_local_run(launch)
    saved = myelin.status("run")["saved_ticks"]
    archived = myelin("digest", "run", "--to", 2 * CHUNK_TICKS).stdout
    whole = myelin("digest", "run", "--to", saved).stdout
    for path in files_in(tmp_path / "run", "nodes/*/*/module-log/*"):
        path.write_bytes(path.read_bytes()[:100] + bytes(path.stat().st_size))
    assert "missing or damaged" in myelin("verify", "run", status=1).stdout
    assert myelin("digest", "run", "--to", 2 * CHUNK_TICKS).stdout == archived
    message = myelin("resume", "run", "--ticks", saved + 2000).stderr
    last = re.search(r"recomputes ticks 0 to (\d+)", message)
    assert last and int(last[1]) >= saved - 1, message
    assert myelin("digest", "run", "--to", saved).stdout == whole
    myelin("verify", "run", "--rebuild")


def limit_files(rig, index, size):
    resource.prlimit(rig.pid(index), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


@pytest.mark.parametrize(("role", "copies"), [("leader", 2), ("outsider", 1)])
def test_one_disk_fills_up(launch, role, copies):
    rig = launch("cluster", 4, copies)
    rig.until_saving(CHUNK_TICKS)
    # A node that was found too slow meanwhile has no record until it gets its modules back.
    rig.until_whole()
    victim = rig.node(role)
    wait_until(lambda: any(rig.data(victim).glob(CHUNKS)), "the victim has a chunk")
    rig.until_burst(not_before=CHUNK_TICKS + 1000)
    record = files_in(rig.data(victim), CHUNKS)
    # The limit falls inside the next write to the module log.
    limit_files(rig, victim, max(files_in(rig.data(victim), "*/module-log/*")).stat().st_size + 100)
    rig.until_saving()
    limit_files(rig, victim, 0)
    rig.until_missed(victim)
    rig.until_saving()
    rig.until_whole(without=[victim])
    assert all(path.exists() for path in record)
    limit_files(rig, victim, resource.RLIM_INFINITY)
    rig.finish()


def test_nothing_is_saved_while_only_one_disk_has_room(launch):
    rig = launch("cluster", 3, 2)
    rig.until_burst()
    for index in [0, 1]:
        limit_files(rig, index, 0)
    # No tick that the clock has not reached can be on those two disks.
    unwritten = rig.myelin.status("run")["tick"] + 500
    time.sleep(3)
    assert rig.myelin.status("run")["saved_ticks"] < unwritten
    assert "File too large" in rig.myelin("status", "run").stdout
    assert rig.newest("reader:hashes") < unwritten
    for index in [0, 1]:
        limit_files(rig, index, resource.RLIM_INFINITY)
    rig.finish()


def test_nodes_that_restart_on_full_disks_lose_nothing(launch, tmp_path):
    rig = launch("cluster", 3, 2)
    rig.until_burst(not_before=CHUNK_TICKS)
    rig.crash_everything()
    (tmp_path / "full").touch()
    rig.cluster.start()
    time.sleep(3)
    rig.crash_everything()
    (tmp_path / "full").unlink()
    rig.cluster.start()
    rig.resume()
    rig.finish()
