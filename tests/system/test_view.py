"""The view: what its server answers, and what Chromium makes of it."""

import collections
import csv
import http.client
import json
import os
import re
import signal
import time
import urllib.parse

import pytest
from browser import chromium
from harness import wait_until
from models import cells, module, noisy_ring, projection, table
from prometheus_client.parser import text_string_to_metric_families

ENDLESS = 10**7


class View:
    def __init__(self, myelin, run, *options):
        output = myelin.folder / f"view-{len(myelin.background)}.txt"
        with output.open("w") as stdout:
            self.command = myelin.start("view", run, *options, stdout=stdout)
        self.command.wait_for("Ctrl-C")
        self.url = output.read_text().strip()
        self.address = urllib.parse.urlsplit(self.url).netloc
        self.secret = urllib.parse.urlsplit(self.url).path.rstrip("/")

    def request(self, path, method="GET", secret=None, **headers):
        connection = http.client.HTTPConnection(self.address)
        connection.request(method, (self.secret if secret is None else secret) + path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()

    def api(self, path):
        status, text = self.request(f"/api/{path}")
        assert status == 200, text
        return json.loads(text)

    def whole_window(self, to):
        def if_whole():
            window = self.api(f"window?to={to}")
            return all(None not in lane["rates"] for lane in window["modules"]) and window

        return wait_until(if_whole, "the window is read")

    def metrics(self):
        families = text_string_to_metric_families(self.request("/metrics")[1])
        samples = (sample for family in families for sample in family.samples)
        return {" ".join([sample.name, *sample.labels.values()]): sample.value for sample in samples}


@pytest.fixture(scope="module")
def page():
    with chromium() as page:
        yield page


@pytest.fixture(autouse=True)
def fresh_console(request):
    if "page" in request.fixturenames:
        page = request.getfixturevalue("page")
        page.driver.get("about:blank")
        page.errors()


@pytest.mark.parametrize(
    ("first", "split", "step"), [(0, "off", 1), (2**40, "off", 1), (0, 3, 1), (0, 3, 0.1)]
)
def test_raster_and_rates_are_those_of_the_record(myelin, first, split, step):
    hidden = table(
        "module.population", {"name": "hidden", "size": 50, "cell": "IF_curr_exp", "record": False}
    )
    model = module("big", hidden, cells("shown", 900, "SpikeSourcePoisson", rate=10.0))
    model += module("small", cells("all", 3, "SpikeSourcePoisson", rate=40.0)) + module("unseen", hidden)
    myelin.run(myelin.write(f"step = {step}\n" + model), "run", 5003, "--first-tick", first, "--split", split)
    spikes = collections.defaultdict(list)
    for row in myelin.rows("run", "spikes"):
        neuron = int(row["neuron"]) + (50 if row["module"] == "big" else 0)
        spikes[row["module"]].append((int(row["tick"]), neuron))

    view = View(myelin, "run")
    modules = view.api("model")["modules"]
    assert [len(described["shown"]) for described in modules] == [256, 3, 0]
    for asked, to in [(10**6, 5003), (4224, 4224), (64, 64)]:
        window = view.whole_window(first + asked)
        ticks = range(window["from"], window["to"])
        assert ticks.stop == first + to
        assert len(ticks) >= min(to, 2000)
        for described, lane in zip(modules, window["modules"], strict=True):
            fired = [spike for spike in spikes[described["name"]] if spike[0] in ticks]
            dots = zip(lane["dots"][::2], lane["dots"][1::2])
            shown = [(ticks[offset], described["shown"][row]) for offset, row in dots]
            assert shown == [spike for spike in dict.fromkeys(fired) if spike[1] in described["shown"]]
            seconds = [len(ticks[start : start + 32]) / 1000 for start in range(0, len(ticks), 32)]
            total = sum(rate * length for rate, length in zip(lane["rates"], seconds, strict=True))
            assert total * described["recorded"] == pytest.approx(len(fired), rel=1e-3)


def test_rover_trail_is_the_end_of_a_long_path(myelin, tmp_path):
    myelin.run(myelin.write(module("m", cells("c", 1, "IF_curr_exp"))), "run", 100, "--first-tick", 409_600)
    rows = "".join(f"{tick},{tick},1.0,0.5,0\n" for tick in range(0, 500_000, 50))
    (tmp_path / "run" / "rover_path.csv").write_text("tick,x_m,y_m,heading_rad,collisions\n" + rows + "5000")
    trail = View(myelin, "run").api("window")["trail"]
    assert [point[0] for point in trail] == list(range(289_700, 409_701, 50))


def test_metrics_agree_with_the_report_and_follow_a_resume(myelin):
    myelin("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 500, "--rover")
    view = View(myelin, "run")
    for ticks in [500, 900]:
        myelin("resume", "run", "--ticks", ticks)
        ended = {"myelin_saved_tick": ticks, "myelin_phase finished": 1, "myelin_node_up node1": 0}
        wait_until(lambda ended=ended: ended.items() <= view.metrics().items(), "the view sees the end")
        metrics, report = view.metrics(), myelin.report("run")
        for name in ["spikes", "synaptic_events", "overrun_ticks", "inputs_accepted", "inputs_late"]:
            assert metrics[f"myelin_{name}_total"] == report[name]
        assert view.whole_window(ticks)["to"] == ticks
    wait_until(
        lambda: view.api("state")["history"]["lateness_ms"] == report["lateness_ms"], "the log is read"
    )


def test_server_answers_only_to_its_own_names(myelin):
    view = View(myelin, myelin.run(myelin.write(noisy_ring()), "run", 50))
    host, port = view.address.split(":")
    assert host == "127.0.0.1"
    for name in [view.address, f"localhost:{port}", "localhost:8080", f"[::1]:{port}"]:
        assert view.request("/", Host=name)[0] == 200
    for name in ["elsewhere.example", f"localhost.example:{port}", "127.0.0.1.example", ""]:
        assert {view.request(path, Host=name)[0] for path in ["/", "/api/state", "/metrics"]} == {403}
    assert view.request("/api/state", "POST")[0] == 405
    assert {view.request(path)[0] for path in ["/key", "/../key", "/run.json"]} == {404}
    assert {view.request(f"/api/window?to={to}")[0] for to in ["x", "1.5", "9" * 30]} == {400}
    assert view.api("window?to=-5")["to"] == 0

    assert "in use" in myelin("view", "run", "--listen", port, status=1).stderr
    assert "--listen" in myelin("view", "run", "--listen", "70000", status=2).stderr
    view.command.signal(signal.SIGINT)
    view.command.wait()
    assert View(myelin, "run", "--listen", view.address).address == view.address


def test_only_the_printed_address_shows_the_run(myelin):
    view = View(myelin, myelin.run(myelin.write(noisy_ring()), "run", 50))
    paths = ["/", "/api/model", "/api/state", "/api/window"]
    for secret in ["", view.secret[:-1], view.secret[:-1] + "x"]:
        assert {view.request(path, secret=secret)[0] for path in [*paths, "/metrics"]} == {403}
    view.command.signal(signal.SIGINT)
    view.command.wait()
    fixed = View(myelin, "run", "--listen", view.address)
    assert {fixed.request(path, secret=secret)[0] for path in paths for secret in ("", view.secret)} == {403}
    assert fixed.request("/metrics", secret="")[0] == 200


def test_a_busy_live_run_is_only_sampled(myelin):
    model = myelin.write(module("storm", cells("c", 100_000, "SpikeSourcePoisson", rate=200.0)))
    myelin.start("run", model, "--out", "run", "--ticks", ENDLESS, "--copies", 1)
    myelin.wait_for_saved("run", 500)
    began = time.monotonic()
    view = View(myelin, "run")
    assert view.metrics()["myelin_view_read_bytes_total"] == 0
    view.api("window?to=100")
    last = myelin.status("run")["saved_ticks"] + 3000
    wait_until(lambda: view.api("window")["to"] > last, "the run has gone on")
    read = view.metrics()["myelin_view_read_bytes_total"]
    # An upper bound that a slow machine only makes easier to keep. The record grows by 11 MB a second.
    assert 0 < read < 4e6 * (time.monotonic() - began) + 2e6
    assert view.api("window?to=100")["modules"][0]["rates"] == [None] * 4

    myelin("stop", "run")
    assert view.whole_window(100)["modules"][0]["rates"] == pytest.approx([200] * 4, rel=0.02)


def test_page_follows_a_live_run_through_a_failure(myelin, page):
    command = myelin.start(
        "run", myelin.write(noisy_ring()), "--out", "run", "--ticks", ENDLESS, "--rover", "--view"
    )
    command.wait_for("/\n")
    page.open(re.search(r"http://\S+", command.stderr())[0])
    page.wait_for("#phase", "running")
    page.wait_for("#copies", "on two machines")
    page.wait_for("#collisions", "collision")
    assert page.find("#rover").is_displayed()
    assert len(page.texts("#arena .body")) == 1
    assert not page.find("#learning").is_displayed()
    assert page.texts("#graph text") == ["eye", "relay", "cortex", "motor"]
    for selector in ["#saved", "#position"]:
        before = page.text(selector)
        wait_until(lambda s=selector, before=before: page.text(s) != before, f"{selector} moves")

    pid = myelin.status("run")["nodes"][1]["pid"]
    os.kill(pid, signal.SIGSTOP)
    page.wait_for("#nodes tr:nth-child(2)", "down")
    page.wait_for("#complaints", "node1")
    page.wait_for("#events", "node1")
    os.kill(pid, signal.SIGCONT)
    page.wait_for("#nodes tr:nth-child(2)", "up")
    assert page.errors() == []

    command.signal(signal.SIGINT)
    command.wait(status=1)
    page.wait_for("#alert", "myelin view RUN")


def test_page_shows_the_learning_curve(myelin, page):
    myelin("demo", "--learn", "--pace", "off", "--out", "run", "--ticks", 45_000)
    with (myelin.folder / "run/rover_path.csv").open() as file:
        totals = {int(row["tick"]): int(row["collisions"]) for row in csv.DictReader(file)}
    view = View(myelin, "run")
    expected = {"period_ticks": 30_000, "collisions": [totals[30_000], totals[44_950] - totals[30_000]]}
    wait_until(lambda: view.api("state")["learning"] == expected, "the view has the whole run")
    page.open(view.url).wait_for("#period", "collisions in each 30 s")
    assert page.find("#learning").is_displayed()
    assert totals[30_000] > 0 and page.bright_pixels("#curve") > 2000
    assert page.errors() == []


def test_page_marks_the_link_that_holds_things_up(myelin, page):
    model = ""
    for name, node in [("a", "node0"), ("b", "node1")]:
        model += table("module", {"name": name, "nodes": [node, "node2"]}) + cells("c", 5, "IF_curr_delta")
    model += projection("a", "b", "one_to_one", 1.0, 1) + projection("b", "a", "one_to_one", 1.0, 1)
    slow = ["--copies", 1, "--link-delay", 20]
    myelin.start("run", myelin.write(model), "--out", "run", "--ticks", ENDLESS, *slow)
    myelin.wait_for_saved("run", 1)
    page.open(View(myelin, "run").url)

    def marked():
        texts = page.text("#waiting, #graph path.holding, #graph circle.holding")
        return re.fullmatch(
            r"(\w) waits at tick [\d,]+ for (link \w -> \1)\n\2, lookahead 1 ms\n\1: .*", texts
        )

    wait_until(marked, "a link and its target are marked")
    assert not page.find("#rover").is_displayed()


def test_page_moves_through_a_finished_run(myelin, page):
    name = '<img src=x onerror=alert(1)> & "co"'
    model = module("late", cells("c", 200, "IF_curr_exp", cm=0.25))
    model += table("stimulus", {"to": "late", "current": 1.0, "start": 6000})
    page.open(View(myelin, myelin.run(myelin.write(model), name, 8192)).url)
    page.wait_for("#position", "ticks 6,144 to 8,192")
    page.wait_for("#saved", "8,192 of 8,192")
    assert (page.text("#name"), page.texts("img")) == (name, [])
    firing = page.bright_pixels("#raster")

    page.find("#scrub").click()
    wait_until(lambda: re.search(r"to 4,\d\d\d$", page.text("#position")), "the middle is shown")
    assert page.bright_pixels("#raster") < firing / 2
    page.find("#play").click()
    page.wait_for("#position", "to 8,192")
    page.find("#events button").click()
    page.wait_for("#position", "ticks 0 to 1,024")
    page.find("#latest").click()
    page.wait_for("#position", "to 8,192")
    assert page.errors() == []


def traced_model():
    model = "step = 0.5\n" + module("big", cells("a", 700, "IF_curr_exp"), cells("b", 700, "IF_curr_exp"))
    model += table("stimulus", {"to": "big", "poisson": {"rate": 2000.0, "weight": 0.1}})
    for name, channels in [("arm", 20), ("wheels", 2)]:
        model += table("actuator", {"name": name, "from": "big.a[0:40]", "channels": channels, "tau": 30.0})
    for group, every in [("big", 1), ("big.b[690:700]", 0.5), ("big.a[3:5]", 2.5)]:
        model += table("probe", {"of": group, "variable": "v", "every": every})
    return model


def test_traces_are_those_of_the_record(myelin):
    myelin.run(myelin.write(traced_model()), "run", 101, "--split", 3)
    # Of a tick's samples, the last stands.
    record = collections.defaultdict(dict)
    for row in myelin.rows("run", "actuators"):
        for channel, value in enumerate(row["values"].split()):
            record[row["actuator"], f"channel {channel}"][int(row["tick"])] = float(value)
    for row in myelin.rows("run", "probes"):
        record["v", f"{row['population']}[{row['neuron']}]"][int(row["tick"])] = float(row["value"])
    view = View(myelin, "run")
    view.whole_window(101)
    traces = view.api("model")["traces"]
    assert [len(trace["lines"]) for trace in traces] == [8, 2, 8, 8, 2]
    for index, trace in enumerate(traces):
        window = view.api(f"trace/{index}?to=101")
        assert window["ticks"] == [tick for tick in range(101) if trace["every"] <= 1 or tick % 5 in (2, 4)]
        for name, values in zip(trace["lines"], window["lines"], strict=True):
            line = record[trace["name"] if trace["kind"] == "actuator" else "v", name]
            assert values == pytest.approx([line[tick] for tick in window["ticks"]])
    assert view.request("/api/trace/5?to=100")[0] == 404
    assert view.request("/api/trace/0")[0] == 400


def test_page_draws_the_chosen_probe_and_actuator_of_a_live_run(myelin, page):
    command = myelin.start(
        "run", myelin.write(traced_model()), "--out", "run", "--ticks", ENDLESS, "--threads", 1
    )
    myelin.wait_for_saved("run", 2100)
    page.open(View(myelin, "run").url)
    page.wait_for("#probe-lines", "8 of 1,400 neurons")
    page.wait_for("#actuator-lines", "8 of 20 channels")
    assert page.texts("#actuator-choice option") == ["arm", "wheels"]
    assert page.texts("#probe-choice option") == [f"{index}: v in big" for index in range(3)]
    myelin("stop", "run")
    command.process.wait()
    for kind, chosen in [("probe", "2 of 2 neurons"), ("actuator", "2 of 2 channels")]:
        page.find(f"#{kind}-choice option:last-child").click()
        page.wait_for(f"#{kind}-lines", chosen)
        # The axes and the legend alone have under half as many.
        wait_until(lambda kind=kind: page.bright_pixels(f"#{kind}-plot") > 3000, "the lines are drawn")
    assert not page.errors()
