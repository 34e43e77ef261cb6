"""An event camera of 640 x 480 drives eight Gabor maps, which tell the orientation of a bar.

The maps have 2.4 million cells and 236 million synapses, of which only 784 weights are stored.
"""

import myelin
import numpy as np
from numpy.typing import NDArray

ROWS, COLUMNS, SIDE, MAPS = 480, 640, 7, 8
ANGLES = np.pi * np.arange(MAPS) / MAPS


def across(angle: float, rows: int, columns: int) -> NDArray[np.float64]:
    """Each pixel's distance from a line through the middle."""
    y, x = np.ogrid[:rows, :columns]
    return np.asarray((y - rows // 2) * np.cos(angle) + (x - columns // 2) * np.sin(angle))


def brain() -> myelin.Model:
    window = np.exp(-(across(0, SIDE, SIDE) ** 2 + across(np.pi / 2, SIDE, SIDE) ** 2) / 16)
    gabors = np.array([3.2 * window * np.cos(2 * across(angle, SIDE, SIDE)) for angle in ANGLES])
    pixels, maps = (2, ROWS, COLUMNS), (MAPS, ROWS - SIDE + 1, COLUMNS - SIDE + 1)

    model = myelin.Model()
    eye = model.module("eye").population(
        "events", int(np.prod(pixels)), "SpikeSourceArray", shape=pixels, record=False
    )
    v1 = model.module("v1").population(
        "simple", int(np.prod(maps)), "IF_curr_delta", shape=maps, params={"tau_m": 2}
    )
    # Brightening pixels come first, and darkening ones have the opposite weights.
    model.project(eye, v1, myelin.convolution(np.stack([gabors, -gabors], axis=1)), delay=2)
    model.sensor("camera", eye, kind="spikes", deadline=10, delay=20)
    model.actuator("orientation", v1, channels=MAPS, tau=5)
    return model


def main() -> None:
    with myelin.start(brain(), "event-camera", 40 * MAPS, pace="lockstep") as job, job.connect() as run:
        for angle in ANGLES:
            run.step(1, {"camera": np.flatnonzero(np.abs(across(angle, ROWS, COLUMNS)) < 0.8)})
            seen = ANGLES[run.step(39)["orientation"].argmax()]
            print(f"a bar at {np.degrees(angle):.1f} degrees is seen at {np.degrees(seen):.1f}")


if __name__ == "__main__":
    main()
