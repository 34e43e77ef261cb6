"""A drain and the end of a command go by what the disks have now."""

import shutil

from commands import await_verified, run_id
from small_models import pacemaker
from test_drains import drain
from test_shared_clusters import SharedLab, occupy, words


def first_chunks(lab):
    """Of the first module, by node."""
    pattern = f"{run_id(lab.myelin, 'run')}/record/0/*/00000000"
    return {index: path for index in lab.listed for path in lab.data(index).glob(pattern)}


def spoil(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 0xFF
    path.write_bytes(content)


def stored_run(cli, nodes):
    lab = SharedLab(cli, nodes).start()
    cli.write(pacemaker())
    cli(*words("run", 9000, "--pace", "off", "--nodes", 3))
    await_verified(cli, "run")
    return lab


def drain_beside_a_spoiled_twin(lab):
    chunks = first_chunks(lab)
    leaving, *twins = chunks
    good = chunks[leaving].read_bytes()
    for twin in twins:
        spoil(chunks[twin])
    drain(lab, leaving)
    lab.kill(leaving)
    lab.lose_disk(leaving)
    assert [path.read_bytes() for path in first_chunks(lab).values()].count(good) >= 2


def test_a_drain_does_not_count_a_damaged_copy_of_a_stored_run(cli):
    drain_beside_a_spoiled_twin(stored_run(cli, 4))


def test_a_drain_does_not_count_a_damaged_copy_of_a_live_run(cli):
    lab = SharedLab(cli, 4).start()
    cli.write(pacemaker())
    occupy(cli, "run", "--stay")
    cli.wait_for_saved("run", 9000)
    await_verified(cli, "run")
    drain_beside_a_spoiled_twin(lab)


def test_resuming_a_finished_run_recomputes_a_chunk_that_its_holders_believe_they_have(cli):
    lab = stored_run(cli, 3)
    digest = cli.digest("run")
    for path in first_chunks(lab).values():
        path.unlink()
    cli("resume", "run")
    assert cli.digest("run") == digest


def test_a_run_whose_folder_is_lost_is_gathered_by_its_id(cli):
    lab = stored_run(cli, 3)
    digest, name = cli.digest("run"), run_id(cli, "run")
    cli(*words("next", 64, "--wait"))
    shutil.rmtree(cli.folder / "run")
    cli("gather", name, "--cluster", lab.file, "--out", "gathered")
    assert cli.digest("gathered") == digest


def test_gathering_by_the_id_is_refused_while_two_nodes_that_may_know_of_a_later_end_are_silent(cli):
    lab = stored_run(cli, 5)
    digest, own = cli.digest("run"), {node["name"] for node in cli.status("run")["nodes"]}
    first, second = (index for index in range(5) if f"n{index}" not in own)
    gather = ["gather", run_id(cli, "run"), "--cluster", lab.file, "--out", "gathered"]
    lab.kill(first)
    lab.kill(second)
    assert f"n{first}, n{second} do not answer" in cli(*gather, status=1).stderr
    cli(*gather, "--without", f"n{first}")
    assert cli.digest("gathered") == digest


def test_a_stored_run_does_without_all_its_first_members_though_they_stay_listed(cli):
    lab = stored_run(cli, 6)
    digest = cli.digest("run")
    for member in lab.with_role("run", "input_log"):
        drain(lab, member)
        lab.kill(member)
    assert cli.digest("run") == digest
    cli("resume", "run", "--ticks", 9100)
