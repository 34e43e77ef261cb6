"""Runs of earlier releases, which a rover drove, lose what both holders of a module had."""

import shutil
from pathlib import Path

import pytest
from bad_disks import flip_at_share, records
from make_stored_run import TICKS, reading
from test_formats import unpack


def stored_run(cli, name="format-3"):
    expected = unpack(name, cli.folder)
    cli("keygen", "run/key")
    return expected


def remove_everywhere(*folders):
    for folder in folders:
        for path in list(Path().glob(f"run/nodes/*/*/{folder}")):
            shutil.rmtree(path)


@pytest.mark.parametrize("name", ["format-1", "format-3"])
def test_a_finished_run_is_recomputed_as_verify_advises(cli, name):
    expected = stored_run(cli, name)
    remove_everywhere("module-log", "*pages", "record/[0-9]")
    assert "`myelin resume` recomputes it" in cli("verify", "run", status=1).stdout

    said = cli("resume", "run").stderr

    assert "recomputed modules" in said and "rover" not in said
    cli("verify", "run", "--rebuild")
    found = reading(cli.program, "run")
    assert found["digest"] == expected["digest"]
    # When each tick was computed is lost with its holders.
    del found["exports"]["overruns"]
    assert all(expected["exports"].get(what, rows) == rows for what, rows in found["exports"].items())


def test_a_state_that_is_lost_with_the_input_log_is_refused(cli):
    stored_run(cli)
    archived = cli("digest", "run", "--to", 4096).stdout
    remove_everywhere("module-log", "record/inputs")
    assert "no good copy is left of" in cli("resume", "run", "--ticks", TICKS + 100, status=1).stderr
    assert cli.status("run")["saved_ticks"] == TICKS
    assert cli("digest", "run", "--to", 4096).stdout == archived


def test_a_page_without_a_checksum_for_each_kib_is_mended_in_ten_places(cli):
    stored_run(cli)
    name = min(page.name for page in Path().glob("run/nodes/*/*/kept-pages/*/*"))
    copies = list(Path().glob(f"run/nodes/*/*/kept-pages/*/{name}"))
    whole = records(copies[0])
    for place in range(10):
        flip_at_share(copies[place % 2], 0.3 + 0.04 * place)
    cli("resume", "run")
    assert [records(copy) for copy in copies] == [whole, whole]
