"""Holds what sensors sent and were told against the input log."""

from collections import Counter
from dataclasses import dataclass

# Half of each limit, since the member that refuses may know of fewer seals than the sender.
FAR_AHEAD = {"more than 10 s ahead": 5000, "stalled for over a minute": 32_768}
OVERTAKEN_TICKS = 3000


@dataclass
class Sample:
    sensor: str
    tick: int
    values: str
    kind: str  # plain, tardy or overdue (by the sender's reading of the run's clock) or bad
    clock: str
    known_sealed: int  # when it was sent, the newest tick for which its sender had an answer
    sent_in: int = -1  # the run's tick by then, if its sender had fallen behind
    last_sealed: int = -1  # `known_sealed` when its sender ended
    outcome: str = "unanswered"
    reason: str = ""
    same_clock: bool = False  # no resume came between sending and the answer
    timed: bool = False  # its clock was running from before it was sent until after, and no later one was

    @property
    def slot(self):
        return self.sensor, self.tick

    def __str__(self):
        return (
            f"the {self.kind} sample for tick {self.tick} of {self.sensor} was {self.outcome} {self.reason}"
        )


def read_samples(evidence):
    """In the order of sending."""
    samples, sealed = [], {}
    for session in evidence.of("sensor"):
        sensor, by_number, sent_in = session.subject, {}, -1
        for line in session.lines:
            event, number, clock, what, rest = line.split(",", 4)
            if event == "behind":
                sent_in = int(rest)
                continue
            if event == "sent":
                tick, values = rest.split(",")
                by_number[number] = Sample(sensor, int(tick), values, what, clock, sealed.get(sensor, -1))
                by_number[number].sent_in, sent_in = sent_in, -1
                continue
            sample = by_number[number]
            if event == "timed":
                sample.timed = True
                continue
            sample.outcome, sample.reason, sample.same_clock = what, rest, clock == sample.clock
            if what in ("accepted", "late"):
                sealed[sensor] = max(sealed.get(sensor, -1), sample.tick)
        for sample in by_number.values():
            sample.last_sealed = sealed.get(sensor, -1)
        samples += by_number.values()
    return samples


def is_out_of_range(sample):
    """Whether it was refused for its tick, and could rightly be."""
    ahead = sample.tick - sample.known_sealed
    return "the run ends before" in sample.reason or any(
        reason in sample.reason and ahead > least for reason, least in FAR_AHEAD.items()
    )


def agrees(sample, status, values):
    if sample.kind == "bad":
        return sample.outcome in ("refused", "unanswered")
    if sample.outcome == "accepted":
        return (status, values) == ("accepted", sample.values)
    if sample.outcome == "late":
        return status == "late"
    if sample.outcome == "refused" and "already has another sample" in sample.reason:
        return status == "accepted" and values != sample.values
    return sample.outcome == "unanswered" or is_out_of_range(sample)


def check_answers(evidence):
    """As every answer must agree with the one log, a retry cannot get another answer either."""
    inputs = evidence.inputs()
    for sample in read_samples(evidence):
        logged = inputs.get(sample.slot, (None, None))
        if not agrees(sample, *logged):
            yield f"{sample}, but it had {sample.values} and the log has {logged}"


def check_samples_are_answered(evidence):
    """A sender's end may cut answers off, but not those for samples that went long before its last answer."""
    for sample in read_samples(evidence):
        overtaken = sample.last_sealed - max(sample.tick, sample.known_sealed, sample.sent_in)
        if sample.outcome == "unanswered" and overtaken > OVERTAKEN_TICKS:
            yield f"{sample}, though its sender had answers for {overtaken} later ticks"


def check_deadlines(evidence):
    inputs, tried, samples = evidence.inputs(), set(), read_samples(evidence)
    attempts = Counter((sample.slot, sample.values) for sample in samples)
    for sample in samples:
        attempt = sample.slot, sample.values
        # Under a new clock, another attempt may be the one in the log.
        is_judged = sample.same_clock or (sample.timed and attempts[attempt] == 1)
        too_late = sample.tick <= sample.known_sealed or (sample.kind == "overdue" and is_judged)
        if too_late and attempt not in tried and inputs.get(sample.slot) == ("accepted", sample.values):
            yield f"{sample}, and the log accepts it though it came too late"
        tried.add(attempt)


def check_log_invents_nothing(evidence):
    samples = read_samples(evidence)
    ours = {session.subject for session in evidence.of("sensor")}
    offered = {(each.slot, each.values) for each in samples if each.kind != "bad"}
    standing = {(each.slot, each.values) for each in samples if each.outcome != "refused"}
    for slot, (status, values) in evidence.inputs().items():
        if slot[0] in ours and (slot, values) not in offered:
            yield f"the log has {slot} as {status} with {values}, which nobody sent"
        # A marker is no contradiction: a refused sample may reach another member once its tick is sealed.
        elif slot[0] in ours and status == "accepted" and (slot, values) not in standing:
            yield f"the log accepts {values} for {slot}, whose sender was refused"
