"""The checker can fail: a true history is doctored in one place at a time."""

import json
import pickle
import re
from pathlib import Path

import checker
from history import tick_of
from samples import read_samples

DOCTORINGS = []


def caught_by(check):
    return lambda doctor: DOCTORINGS.append((check, doctor))


def longest(evidence, client):
    return max(
        (each for each in evidence.sessions if each.client == client), key=lambda each: len(each.lines)
    )


def relog(evidence, sample, status, values):
    """Changes what the input log has for that sample's tick. Without a status it has nothing."""
    slot = f"{sample.sensor},{sample.tick},"
    kept = [row for row in evidence.record["inputs"] if not row.startswith(slot)]
    evidence.record["inputs"] = kept + ([f"{slot}{status},{values}"] if status else [])


def sample_told(evidence, outcome, kind="plain"):
    return next(each for each in read_samples(evidence) if (each.outcome, each.kind) == (outcome, kind))


def restate(session, **changes):
    session.lines = [json.dumps(session.status() | changes)]


def last_led_status(evidence):
    return [each for each in evidence.of("status") if "input_leader" in "".join(each.lines)][-1]


@caught_by(checker.check_witness)
def a_spike_comes_a_tick_early_in_the_replay_too(evidence):
    for tables in (evidence.record, evidence.replay):
        tick, rest = tables["spikes"][0].split(",", 1)
        tables["spikes"][0] = f"{int(tick) - 1},{rest}"


@caught_by(checker.check_witness)
def an_unrecorded_spike_is_delivered_twice(evidence):
    probes = evidence.record["probes"]
    index = next(index for index, row in enumerate(probes) if ",tally," in row and row.endswith(",4"))
    probes[index] = probes[index][:-1] + "8"


@caught_by(checker.check_witness)
def late_samples_act(evidence):
    evidence.record["inputs"] = [row.replace(",accepted,", ",late,") for row in evidence.record["inputs"]]


@caught_by(checker.check_replay)
def the_replay_has_other_spikes(evidence):
    evidence.replay["hashes"][700] += "0"


@caught_by(checker.check_every_tick_is_there)
def a_tick_is_dropped(evidence):
    del evidence.record["hashes"][700]


@caught_by(checker.check_every_tick_is_there)
def a_tick_has_two_samples(evidence):
    evidence.record["inputs"].append(evidence.record["inputs"][0])


@caught_by(checker.check_streams)
def a_reader_has_a_gap(evidence):
    del longest(evidence, "reader:hashes").lines[50]


@caught_by(checker.check_streams)
def a_reader_saw_another_probe_value(evidence):
    longest(evidence, "reader:probes").lines[50] += "1"


@caught_by(checker.check_streams)
def a_reader_ends_early_without_an_error(evidence):
    [each for each in evidence.sessions if each.client == "reader:hashes"][-1].lines.pop()


@caught_by(checker.check_streams)
def an_actuator_repeats_a_tick(evidence):
    lines = longest(evidence, "actuator:wheels").lines
    lines.insert(50, lines[50])


@caught_by(checker.check_streams)
def an_actuator_value_is_contradicted(evidence):
    longest(evidence, "actuator:wheels").lines[50] += "1"


@caught_by(checker.check_followed_inputs)
def a_reader_saw_an_input_twice(evidence):
    lines = longest(evidence, "reader:inputs").lines
    lines.append(lines[0])


@caught_by(checker.check_saved_mark)
def the_saved_mark_moves_back(evidence):
    restate(last_led_status(evidence), saved_ticks=1)


@caught_by(checker.check_saved_mark)
def a_published_tick_is_lost(evidence):
    evidence.status["saved_ticks"] -= 1


@caught_by(checker.check_overruns)
def an_overrun_is_forgotten(evidence):
    first = tick_of(evidence.record["overruns"][0])
    evidence.record["overruns"] = [row for row in evidence.record["overruns"] if tick_of(row) != first]


@caught_by(checker.check_causes)
def the_causes_of_a_former_leader_are_lost(evidence):
    del evidence.report["overrun_causes"][0]


@caught_by(checker.check_causes)
def a_late_tick_is_blamed_by_two_leaders(evidence):
    evidence.report["overrun_causes"][0]["late_ticks"] += evidence.report["overrun_ticks"]


@caught_by(checker.check_totals)
def a_recomputed_spike_is_counted_again(evidence):
    evidence.report["spikes"] += 1


@caught_by(checker.check_totals)
def a_late_sample_is_not_counted(evidence):
    evidence.report["inputs_late"] -= 1


@caught_by(checker.check_placement)
def a_failed_holder_is_dropped_without_a_successor(evidence):
    session = last_led_status(evidence)
    restate(session, nodes=[node | {"modules": [node["name"]]} for node in session.status()["nodes"]])


@caught_by(checker.check_placement)
def every_member_leads(evidence):
    session = last_led_status(evidence)
    roles = {"roles": ["input_log", "input_leader"]}
    restate(session, nodes=[node | roles for node in session.status()["nodes"]])


@caught_by(checker.check_samples_are_answered)
def a_sample_is_never_answered(evidence):
    lines = longest(evidence, "sensor:bits").lines
    lines.remove(next(line for line in lines if line.endswith(",accepted,")))


@caught_by(checker.check_clients_carry_on)
def a_reader_gives_up(evidence):
    longest(evidence, "reader:probes").exit_status = 1


@caught_by(checker.check_answers)
def an_accepted_sample_is_lost(evidence):
    relog(evidence, sample_told(evidence, "accepted"), None, None)


@caught_by(checker.check_answers)
def an_accepted_sample_is_replaced(evidence):
    relog(evidence, sample_told(evidence, "accepted"), "accepted", "1 1 1 1")


@caught_by(checker.check_answers)
def a_late_sample_has_no_marker(evidence):
    relog(evidence, sample_told(evidence, "late", "overdue"), None, None)


@caught_by(checker.check_deadlines)
def an_overdue_sample_is_accepted(evidence):
    sample = sample_told(evidence, "late", "overdue")
    relog(evidence, sample, "accepted", sample.values)


@caught_by(checker.check_answers)
def a_timely_sample_is_refused_as_far_ahead(evidence):
    session = longest(evidence, "sensor:bits")
    last = max(index for index, line in enumerate(session.lines) if line.endswith(",accepted,"))
    session.lines[last] = session.lines[last].replace(",accepted,", ",refused,it is more than 10 s ahead")


@caught_by(checker.check_log_invents_nothing)
def a_bad_sample_is_logged(evidence):
    sample = sample_told(evidence, "refused", "bad")
    relog(evidence, sample, "accepted", sample.values)


@caught_by(checker.check_log_invents_nothing)
def a_refused_sample_acts(evidence):
    sample = next(
        each for each in read_samples(evidence) if "another" in each.reason and each.sensor == "range"
    )
    relog(evidence, sample, "accepted", sample.values)


def test_each_doctored_history_is_caught(launch):
    rig = launch("cluster", 3, 2)
    rig.until_saving(2000)
    with rig.paused(rig.pid(0), rig.pid(1)):  # so that there are overruns
        pass
    true = pickle.dumps(rig.finish())
    missed = []
    for check, doctor in DOCTORINGS:
        evidence = pickle.loads(true)
        doctor(evidence)
        if not any(check(evidence)):
            missed.append(doctor.__name__)
    assert missed == []
    assert {check for check, _ in DOCTORINGS} == set(checker.CHECKS)


def test_the_list_of_promises_names_every_check_and_fault_test():
    here = Path(__file__).parent
    named = set(re.findall(r"`((?:check|test)_\w+)`", (here / "promises.md").read_text()))
    tests = re.findall(r"^def (test_\w+)\(launch", "".join(map(Path.read_text, here.glob("test_*.py"))), re.M)
    required = {*tests, *(check.__name__ for check in checker.CHECKS)}
    elsewhere = "".join(map(Path.read_text, here.parent.glob("*/test_*.py")))
    assert required <= named
    assert named - required <= set(re.findall(r"^def (test_\w+)\(", elsewhere, re.M))
