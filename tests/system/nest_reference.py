"""Simulates a model file without randomness in NEST, and gives what `myelin export` should."""

import nest
from peers.model_file import ModelFile
from peers.nest_network import NAMES, NestNetwork, nodes


def is_on(stimulus, step, steps):
    """In a step, of which a tick has `steps`."""
    window = {key: round(stimulus[key] * steps) for key in ("start", "stop", "every") if key in stimulus}
    start = window.get("start", 0)
    if step >= start and "every" in window:
        step = start + (step - start) % window["every"]
    return start <= step < window.get("stop", float("inf"))


class Reference:
    def __init__(self, text, ticks):
        self.model = ModelFile(text)
        self.ticks = ticks
        self.network = NestNetwork(self.model)
        self.meters = []
        for probe in self.model.all("probe"):
            sampling = {"record_from": [NAMES[probe["variable"]]], "interval": probe.get("every", 1.0)}
            meter = nest.Create("multimeter", sampling)
            nest.Connect(meter, nodes(self.model.group(probe["of"])))
            self.meters.append((probe["variable"], meter))
        self._simulate()

    def spikes(self):
        """Tuples of step, module, population and neuron. Steps count on from tick to tick."""
        end = self.ticks * self.model.steps
        fired = set(zip(*(column.tolist() for column in self.network.spikes())))
        return [(step, *self._name(neuron)) for step, neuron in sorted(fired) if step < end]

    def probes(self):
        """Values by step, module, population, neuron and variable."""
        values = {}
        for variable, meter in self.meters:
            events = meter.events
            for time, id, value in zip(events["times"], events["senders"], events[NAMES[variable]]):
                if time <= self.ticks:
                    values[round(time * self.model.steps) - 1, *self._name(int(id) - 1), variable] = value
        return values

    def _name(self, neuron):
        population = self.model.population_of(neuron)
        return population.module, population.name, neuron - population.neurons.start

    def _simulate(self):
        """A stimulus adds to i_offset, so NEST is stopped wherever one changes."""
        stimuli = [
            (each, self.model.group(each["to"], takes_input=True)) for each in self.model.all("stimulus")
        ]
        offsets = {neuron: nodes([neuron]).I_e for _, group in stimuli for neuron in group}
        steps = self.model.steps
        end = (self.ticks + 2) * steps  # a multimeter hands over its samples late
        states = [[is_on(stimulus, step, steps) for stimulus, _ in stimuli] for step in range(end)]
        edges = [step for step in range(end) if step == 0 or states[step] != states[step - 1]]
        for start, stop in zip(edges, [*edges[1:], end]):
            for neuron, offset in offsets.items():
                added = sum(
                    each["current"]
                    for each, group in stimuli
                    if neuron in group and is_on(each, start, steps)
                )
                nodes([neuron]).I_e = offset + 1000.0 * added
            nest.Simulate((stop - start) / steps)
