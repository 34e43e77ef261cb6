"""A synapse file that someone has edited loads as it reads, or is refused."""

import pytest
from commands import QUICK, attempt
from models import cells, module, sources, table
from verdict import promise


def from_file(source, target):
    return table("projection", {"from": source, "to": target, "connect": {"file": "synapses.csv"}})


@pytest.mark.parametrize("writer", ["export", "pandas"])
def test_a_synapse_that_is_commented_out_is_gone(cli, writer):
    model = module("a", sources("in", [5]), cells("out", 3, "IF_curr_delta")) + from_file("a.in", "a.out")

    def cells_fired_through(lines, out):
        cli.write("\n".join(lines) + "\n", "synapses.csv")
        result = cli("run", cli.write(model), "--out", out, "--ticks", 32, *QUICK, status=None)
        if result.returncode == 2:
            return None
        assert result.returncode == 0, result.stderr
        return [int(row["neuron"]) for row in cli.rows(out, "spikes") if row["population"] == "out"]

    plain = ["source,target,weight,delay", "0,0,20,2", "0,1,20,2", "0,2,20,2"]
    assert cells_fired_through(plain, "plain") == [0, 1, 2]
    indexed = [f"{index},{row}" for index, row in zip(("", 0, 1, 2), plain)]
    lines = cli.export("plain", "synapses").split() if writer == "export" else indexed
    lines[2] = "# " + lines[2]

    fired = cells_fired_through(lines, "commented")
    with promise():
        assert fired in (None, [0, 2])


def test_a_decimal_comma_is_refused_though_a_last_column_has_room(cli):
    cli.write("source,target,weight,delay,note\n0,0,0.5,2\n0,1,0,25,2\n0,2,0.5,2\n", "synapses.csv")
    model = cli.write(module("a", cells("p", 3, "IF_curr_exp")) + from_file("a", "a"))
    result = attempt(cli, "run", model, "--out", "run", "--ticks", 32, *QUICK)
    assert result.returncode in (0, 2), result.stderr
    with promise():
        assert result.returncode == 2
