"""The lab and its rover on six hosts, through each kind of failure in turn."""

from commands import ENDLESS, await_folder, await_verified, begin, finish, kill, saved_if_any
from harness import wait_until
from lab import ON_CLUSTER

STRETCH = 1500  # ticks


def same(one, other):
    """Keeps pytest from working out the difference of megabytes."""
    return one == other


def test_follower_record_copy_and_replay_agree_after_every_kind_of_failure(cli, wired):
    lab = wired(6).start()
    model = cli.workload("lab")
    command = cli.start("run", model, "--out", "run", "--ticks", ENDLESS, "--rover", *ON_CLUSTER)
    await_folder(cli, "run")

    def follow():
        with lab.network.on("robot"):
            return begin(cli, "export", "run", "spikes", "--follow")

    def go_on():
        goal = wait_until(lambda: saved_if_any(cli, "run"), "ticks are saved") + STRETCH
        cli.wait_for_saved("run", goal)

    first_follower = follow()
    go_on()

    killed = lab.leader("run")
    lab.kill(killed)
    go_on()
    lab.start(killed)
    await_verified(cli, "run")

    lab.replace_disk(lab.leader("run"))
    go_on()
    await_verified(cli, "run")

    cut_off = lab.leader("run")
    lab.network.cut([cut_off], [*lab.others(cut_off), "desk"])
    go_on()
    lab.network.heal()
    await_verified(cli, "run")
    before_the_cut = cli.status("run")["saved_ticks"]

    kill(command)
    lab.kill()
    lab.start()
    cli("stop", "run")
    until_the_stop = finish(first_follower)
    assert until_the_stop.returncode == 0, until_the_stop.stderr
    assert same(until_the_stop.stdout, cli.export("run", "spikes"))
    stopped_at = cli.status("run")["saved_ticks"]
    assert stopped_at >= before_the_cut

    end = stopped_at + 4 * STRETCH
    command = cli.start("resume", "run", "--ticks", end)
    cli.wait_for_saved("run", stopped_at + 1)
    second_follower = follow()
    command.wait()
    followed = finish(second_follower)
    await_verified(cli, "run")
    cli("gather", "run", "--out", "gathered")
    cli("replay", "run", "--out", "again", "--threads", 1)

    record = cli.export("run", "spikes")
    assert record.startswith(until_the_stop.stdout)
    assert len(record) > len(until_the_stop.stdout)
    assert followed.returncode == 0, followed.stderr
    assert same(followed.stdout, record)
    assert cli.report("run")["inputs_accepted"] > 0
    for other in ("gathered", "again"):
        assert cli.status(other)["saved_ticks"] == end
        for table in ("spikes", "inputs", "actuators"):
            assert same(cli.export(other, table), cli.export("run", table)), (other, table)
