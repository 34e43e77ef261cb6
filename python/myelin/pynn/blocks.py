"""Makes Neo blocks of what was recorded. Each is new, so nothing done to it changes the recording."""

import os
from dataclasses import dataclass
from typing import Any

import neo
import numpy as np
import quantities as pq
from neo.core.spiketrainlist import SpikeTrainList
from pyNN import recording

from .interrupts import uninterrupted
from .recording import Recorder
from .simulator import Indices
from .trial import Trial


@dataclass(frozen=True)
class Selection:
    """Some variables of some of one population's cells."""

    recorder: Recorder
    cells: Indices
    channels: Indices  # what a signal calls each of them
    names: Any  # "all", a variable or several

    def variables(self) -> list[str]:
        names = [self.names] if isinstance(self.names, str) else self.names
        return [
            each for each in self.recorder.population.celltype.recordable if each in names or "all" in names
        ]

    def trials(self) -> list[Trial]:
        """Without the earlier ones that have been cleared of all this."""
        recorder = self.recorder
        earlier = [trial for trial in recorder.earlier if not self._is_spent(trial)]
        return [*earlier, recorder.trial] if recorder.has_run else earlier

    def clear(self) -> None:
        recorder = self.recorder
        for trial in [*recorder.earlier, recorder.trial]:
            for variable in self.variables():
                trial.clear(variable, self.cells)
        everything = Selection(recorder, recorder.population.indices, recorder.population.indices, "all")
        recorder.earlier = [trial for trial in recorder.earlier if not everything._is_spent(trial)]

    def _is_spent(self, trial: Trial) -> bool:
        variables = self.variables()
        has_data = any(trial.recorded(each)[self.cells].any() for each in variables)
        return not has_data and any(trial.was_cleared(each, self.cells) for each in variables)


class Recorded:
    """get_data() and write_data() of a population, a view or an assembly."""

    def selections(self, variables: Any) -> list[Selection]:
        raise NotImplementedError

    def get_data(
        self,
        variables: Any = "all",
        gather: bool = True,
        clear: bool = False,
        annotations: dict[str, Any] | None = None,
        locations: Any = None,
    ) -> neo.Block:
        """`clear` deletes what is returned, and nothing else."""
        if locations is not None:
            raise NotImplementedError("locations are not supported: cells are points")
        block = block_of(self.selections(variables))
        block.annotate(**(annotations or {}))
        if clear:
            self._clear(variables)
        return block

    def write_data(
        self,
        io: Any,
        variables: Any = "all",
        gather: bool = True,
        clear: bool = False,
        annotations: dict[str, Any] | None = None,
        locations: Any = None,
    ) -> None:
        """Clears only once the data is written."""
        write(
            io or self.selections(variables)[0].recorder.file,
            self.get_data(variables, gather, False, annotations, locations),
        )
        if clear:
            self._clear(variables)

    def _clear(self, variables: Any) -> None:
        with uninterrupted():
            for selection in self.selections(variables):
                selection.clear()


def write(io: Any, block: neo.Block) -> None:
    (recording.get_io(os.fspath(io)) if isinstance(io, str | os.PathLike) else io).write_block(block)


def block_of(selections: list[Selection]) -> neo.Block:
    """With a segment for each trial, and named after the first population."""
    first = selections[0].recorder
    block = neo.Block(name=first.population.label, description=first.population.describe())
    block.annotate(**first.metadata)
    by_number: dict[int, list[tuple[Selection, Trial]]] = {}
    for selection in selections:
        for trial in selection.trials():
            by_number.setdefault(trial.number, []).append((selection, trial))
    for number, parts in sorted(by_number.items()):
        trial = parts[0][1]
        segment = neo.Segment(f"segment{number:03d}", block.description, rec_datetime=trial.began)
        segment.annotate(**trial.annotations)
        # From a plain list, Neo would compare each train with all before it.
        segment.spiketrains = SpikeTrainList([train for part in parts for train in _trains(*part)], segment)
        segment.analogsignals = _merged([signal for part in parts for signal in _signals(*part)])
        block.segments.append(segment)
        block.rec_datetime = block.rec_datetime or trial.began
    block.create_relationship()
    return block


def _trains(selection: Selection, trial: Trial) -> list[neo.SpikeTrain]:
    if "spikes" not in selection.variables():
        return []
    population = selection.recorder.population
    cells = selection.recorder.cells_with_data(trial, "spikes", selection.cells)
    return [
        neo.SpikeTrain(
            times,
            t_start=trial.in_ms(start) * pq.ms,
            t_stop=trial.in_ms(trial.stop) * pq.ms,
            units=pq.ms,
            source_population=population.label,
            channel_id=int(population.first_id) + cell,
            source_index=cell,
        )
        for cell, start, times in zip(cells.tolist(), trial.starts("spikes", cells), trial.trains(cells))
    ]


def _signals(selection: Selection, trial: Trial) -> list[neo.AnalogSignal]:
    population, signals = selection.recorder.population, []
    for variable in selection.variables():
        cells = selection.recorder.cells_with_data(trial, variable, selection.cells)
        if variable == "spikes" or not len(cells):
            continue
        _, _, places = np.intersect1d(cells, selection.cells, return_indices=True)
        signal = neo.AnalogSignal(
            trial.signal(variable, cells) if trial.stop else population.initial(variable)[np.newaxis, cells],
            units=population.celltype.units[variable],
            t_start=trial.in_ms(trial.starts(variable, cells).min()) * pq.ms,
            sampling_period=trial.in_ms(trial.interval(variable, cells)) * pq.ms,
            name=variable,
            channel_ids=int(population.first_id) + cells,
            source_population=population.label,
            array_annotations={"channel_index": selection.channels[places]},
        )
        signals.append(signal)
    return signals


def _merged(signals: list[neo.AnalogSignal]) -> list[neo.AnalogSignal]:
    """One for each variable, unless they were sampled at different times."""
    merged: dict[tuple[str, float, float], neo.AnalogSignal] = {}
    for signal in signals:
        key = (signal.name, float(signal.t_start), float(signal.sampling_period))
        merged[key] = merged[key].merge(signal) if key in merged else signal
    return list(merged.values())
