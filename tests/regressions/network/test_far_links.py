"""A long round trip delays the record, and does not slow it."""

import pytest
from commands import ENDLESS, await_folder, status_if_any, within
from models import cells, module, projection
from small_models import poisson_module


@pytest.mark.parametrize(("delay_ms", "copies"), [(100, 2), (200, 2), (100, 1)])
def test_saving_keeps_up_over_far_links(cli, delay_ms, copies):
    model = poisson_module("a", 64, 10.0) + module("b", cells("p", 64, "IF_curr_exp"))
    model += projection("a", "b", "one_to_one", 5.0, 250)
    options = ("--link-delay", delay_ms, "--copies", copies, "--threads", 1)
    cli.start("run", cli.write(model), "--out", "run", "--ticks", ENDLESS, *options)
    await_folder(cli, "run")

    def is_level():
        status = status_if_any(cli, "run")
        saved = status.get("saved_ticks") or 0
        return saved > 12000 and status["tick"] < saved + 12 * delay_ms + 500

    assert within(60, is_level)
