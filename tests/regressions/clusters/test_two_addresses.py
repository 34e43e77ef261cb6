"""One machine must not pass for two."""

from commands import attempt


def test_nodes_on_two_addresses_of_one_machine_do_not_start_until_they_share_a_host(cli, wired):
    lab = wired(4)
    lab.network.ip(0, "address add 192.0.2.99/24 dev wire")
    lab.addresses[1] = ("192.0.2.99", lab.addresses[1][1])
    lab.relist(*range(4))
    with lab.network.on(0):
        for name in ("n0", "n1"):
            result = attempt(cli, "node", "--cluster", lab.file, "--name", name, "--data", name, seconds=30)
            assert result.returncode == 2, result
            assert "both on this machine" in result.stderr
        lab.move(1, beside=0)
        for name in ("n0", "n1"):
            cli.start("node", "--cluster", lab.file, "--name", name, "--data", name).wait_for("listens")
