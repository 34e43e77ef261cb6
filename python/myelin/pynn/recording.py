"""What a population is to record, and the trials that it has recorded."""

from typing import Any

import numpy as np
from pyNN import recording

from . import simulator
from .simulator import Indices, in_steps, is_steps, state
from .trial import Trial


class Recorder(recording.Recorder):
    _simulator = simulator
    sampling_interval: float

    def __init__(self, population: Any, file: Any = None) -> None:
        super().__init__(population, file)
        self.earlier: list[Trial] = []
        self.trial = Trial(state.segment_counter, population.size, state.steps_per_ms)
        self._indices: dict[str, Indices] = {}
        self.has_run = False  # in this trial, if only for 0 ms

    def indices(self, variable: str) -> Indices:
        """Of the cells that are being recorded."""
        if variable not in self._indices:
            ids = self.recorded.get(recording.Variable(variable, None, None), ())
            self._indices[variable] = np.sort(np.fromiter(ids, np.int64)) - int(self.population.first_id)
        return self._indices[variable]

    def next_trial(self, annotations: dict[str, Any] | None) -> None:
        if self.trial.stop:
            self.trial.annotations = dict(annotations or {})
            self.earlier.append(self.trial)
        self.trial, self.has_run = (
            Trial(state.segment_counter, self.population.size, state.steps_per_ms),
            False,
        )
        self.trial.sampling_interval = int(in_steps(self.sampling_interval))

    def cells_with_data(self, trial: Trial, variable: str, among: Indices) -> Indices:
        """Ascending. In the present trial, also those that are being recorded."""
        found = trial.recorded(variable)
        if trial is self.trial:
            found[self.indices(variable)] = True
        return np.sort(among[found[among]])

    def record(
        self, variables: Any, ids: Any, sampling_interval: float | None = None, locations: Any = None
    ) -> None:
        if locations is not None:
            raise NotImplementedError("locations are not supported: cells are points")
        if sampling_interval is not None and not is_steps(sampling_interval):
            raise NotImplementedError(
                f"a sampling_interval of {sampling_interval} ms is not a number of {state.dt:g} ms steps"
            )
        is_all = isinstance(variables, str) and variables == "all"
        super().record(self.population.celltype.recordable if is_all else variables, ids, sampling_interval)

    def _record(self, variable: Any, new_ids: Any, sampling_interval: float | None = None) -> None:
        self._indices.pop(variable.name, None)
        if variable.name != "spikes":
            self.sampling_interval = sampling_interval or self.sampling_interval
            self.trial.sampling_interval = int(in_steps(self.sampling_interval))

    def _local_count(self, variable: Any, filter_ids: Any = None) -> dict[int, int]:
        first = int(self.population.first_id)
        among = self.population.indices if filter_ids is None else np.array(filter_ids, np.int64) - first
        cells = self.cells_with_data(self.trial, "spikes", among)
        return dict(zip((first + cells).tolist(), self.trial.spike_counts[cells].tolist()))

    def _reset(self) -> None:
        """What has been recorded stays."""
        self._indices.clear()
        self.sampling_interval = state.dt
