"""A window of the input log's tables has the rows that the whole table has for those ticks."""

import myelin
import pytest

TICKS = 24_000
WINDOWS = [(0, 10), (12_990, 13_010), (20_000, 21_001)]


@pytest.fixture
def parent(cli):
    """Its samples are mostly repeats, and its interventions are logged long before their ticks."""
    model = myelin.Model()
    cells = model.module("m", interventions={"deadline": 0, "delay": 30}).population("p", 2, "IF_curr_exp")
    model.sensor("touch", cells, channels=2, gain=0.1, deadline=0, delay=30)
    with myelin.start(model, "run", TICKS, pace="lockstep") as job, job.connect() as run:
        for tick in range(0, TICKS, 1000):
            if tick in (5000, 13_000):
                run.set(cells, tick + 8000, i_offset=0.1)
            run.step(1000, {} if tick == 13_000 else {"touch": [tick // 7000, 1]})
            if tick == 22_000:
                assert run.send("touch", 13_005, [9, 9]).result() == "late"
    return "run"


def check_windows(cli, folder):
    def listed(samples):
        return [(each.tick, each.status, each.values.tolist()) for each in samples]

    for table, column in [("inputs", "tick"), ("events", "saved_ticks")]:
        whole = cli.rows(folder, table)
        for start, stop in [*WINDOWS, (12_990, None)]:
            expected = [row for row in whole if start <= int(row[column]) < (stop or TICKS + 1)]
            window = ["--from", start, *(["--to", stop] if stop else [])]
            assert cli.rows(folder, table, *window) == expected
            assert sorted(cli.rows(folder, table, *window, "--follow"), key=str) == sorted(expected, key=str)
    with myelin.connect(folder) as run:
        whole = listed(run.inputs())
        assert (13_005, "late", [9, 9]) in whole and (20_500, "accepted", [2, 1]) in whole
        for start, stop in WINDOWS:
            assert listed(run.inputs(start, stop)) == [row for row in whole if start <= row[0] < stop]
        assert [each.tick for each in run.interventions(20_000)] == [21_000]


def test_windows_of_a_run_and_of_its_gathered_fork(cli, parent):
    check_windows(cli, parent)
    cli("fork", parent, "--at", 23_000, "--ticks", TICKS, "--pace", "off", "--out", "fork")
    cli("gather", "fork", "--out", "gathered")
    check_windows(cli, "gathered")
