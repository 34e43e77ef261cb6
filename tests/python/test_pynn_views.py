"""A view has its cells in ascending order, however it was spelt."""

import myelin.pynn as sim
import pytest
from pynn_helpers import cells_of, fresh_network  # noqa: F401


@pytest.mark.parametrize(
    ("choose", "indices"),
    [
        (lambda cells: cells[::-1], [0, 1, 2, 3, 4]),
        (lambda cells: cells[3:0:-2], [1, 3]),
        (lambda cells: cells[2:][::-1], [2, 3, 4]),
        (lambda cells: sim.PopulationView(cells, slice(None, 2, -1)), [3, 4]),
        (lambda cells: sim.Assembly(cells)[::-2], [0, 2, 4]),
    ],
)
def test_a_reversed_slice_is_sorted_with_a_warning(choose, indices):
    cells = cells_of(5)
    with pytest.warns(UserWarning, match="ascending order"):
        view = choose(cells)
    currents = [1.0 + place for place in range(len(indices))]
    view.set(i_offset=currents)
    assert cells.get("i_offset")[indices].tolist() == currents
    assert [int(cell) for cell in view.all_cells] == [int(cells[index]) for index in indices]
