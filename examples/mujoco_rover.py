"""A rover in MuJoCo, steered in real time by the demo's brain.

    pip install mujoco matplotlib
    python examples/mujoco_rover.py --out runs/mujoco

It leaves a picture of the drive in the run's folder. `myelin replay` repeats the brain's side exactly.
"""

import argparse
import subprocess
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

import mujoco
import myelin
import numpy as np
from matplotlib.figure import Figure
from matplotlib.patches import Circle, Rectangle
from numpy.typing import NDArray

WIDTH_M, HEIGHT_M = 10.0, 6.0
PILLARS = [(2.5, 4.0, 0.5), (4.2, 1.7, 0.4), (6.0, 4.1, 0.45), (7.9, 2.2, 0.55)]  # x, y, radius
BODY_M, WHEEL_M = 0.15, 0.05  # radii
REACH_M = 1.5
SPEED_PER_HZ, TOP_SPEED = 0.05, 2.0  # m/s


def scene(rays: int) -> str:
    """The arena, and a disc with two driven wheels, two skids and a fan of range finders, left to right."""
    middle_x, middle_y = WIDTH_M / 2, HEIGHT_M / 2
    walls = [(middle_x, y, middle_x, 0.1) for y in (-0.1, HEIGHT_M + 0.1)]
    walls += [(x, middle_y, 0.1, middle_y) for x in (-0.1, WIDTH_M + 0.1)]
    obstacles = [f'<geom type="box" pos="{x} {y} 0.5" size="{dx} {dy} 0.5"/>' for x, y, dx, dy in walls]
    obstacles += [
        f'<geom type="cylinder" pos="{x} {y} 0.5" size="{radius} 0.5"/>' for x, y, radius in PILLARS
    ]
    angles = np.pi / 2 - np.pi * (np.arange(rays) + 0.5) / rays
    sites = [
        f'<site name="ray{i}" pos="0 0 0.2" zaxis="{np.cos(a)} {np.sin(a)} 0"/>' for i, a in enumerate(angles)
    ]
    wheels = [
        f'<body pos="0 {y} 0"><joint name="{side}" axis="0 1 0" armature="0.002"/>'
        f'<geom type="ellipsoid" size="{WHEEL_M} 0.01 {WHEEL_M}" mass="0.1" condim="3"/></body>'
        for side, y in (("left", 0.135), ("right", -0.135))
    ]
    skids = [f'<geom type="sphere" pos="{x} 0 -0.0295" size="0.02" mass="0.01"/>' for x in (0.12, -0.12)]
    return f"""
    <mujoco>
      <option timestep="0.001" integrator="implicitfast"/>
      <default><geom condim="1"/><velocity kv="0.05"/></default>
      <worldbody>
        <geom name="floor" type="plane" size="20 20 1"/>
        {"".join(obstacles)}
        <body name="rover" pos="1.2 1.5 {WHEEL_M}" euler="0 0 17">
          <freejoint/>
          <geom name="hull" type="cylinder" size="{BODY_M} 0.02" mass="1"/>
          {"".join(sites + wheels + skids)}
        </body>
      </worldbody>
      <actuator><velocity joint="left"/><velocity joint="right"/></actuator>
      <sensor>{"".join(f'<rangefinder site="ray{index}"/>' for index in range(rays))}</sensor>
    </mujoco>"""


class Rover:
    def __init__(self, rays: int) -> None:
        self._model = mujoco.MjModel.from_xml_string(scene(rays))
        self._data = mujoco.MjData(self._model)
        self._hull = self._model.geom("hull").id
        mujoco.mj_forward(self._model, self._data)

    def sense(self) -> NDArray[np.float64]:
        """For each ray: 1 when touching, falling to 0 at its reach."""
        distance = np.asarray(self._data.sensordata)  # negative if the ray hits nothing
        return np.where(distance < 0, 0, np.clip(1 - (distance - BODY_M) / REACH_M, 0, 1))

    def set_wheels(self, rates_hz: NDArray[np.float32]) -> None:
        self._data.ctrl[:] = np.minimum(rates_hz * SPEED_PER_HZ, TOP_SPEED) / WHEEL_M

    def step(self) -> None:
        mujoco.mj_step(self._model, self._data)

    def position(self) -> tuple[float, float]:
        return self._data.qpos[0], self._data.qpos[1]

    def touching(self) -> bool:
        return bool(np.any(self._data.contact.geom == self._hull))


@dataclass
class Drive:
    path: list[tuple[float, float]] = field(default_factory=list)  # a position for each tick
    contacts: list[tuple[float, float]] = field(default_factory=list)

    def distance_m(self) -> float:
        return float(np.linalg.norm(np.diff(self.path, axis=0), axis=1).sum())


def drive(run: myelin.Connection) -> Drive:
    """The closed loop: in every tick, send what the rover sees, and drive by the command that is due."""
    rover = Rover(rays=run.info.sensors[0].channels)
    wheels = run.actuator("wheels")
    result = Drive()
    for tick in run.ticks():
        run.send("range", tick, rover.sense())
        rover.set_wheels(wheels.now()[1])
        rover.step()
        result.path.append(rover.position())
        if rover.touching():
            result.contacts.append(rover.position())
    return result


def draw(result: Drive, title: str, file: Path) -> None:
    figure = Figure(figsize=(8, 4.4), layout="constrained")
    axes = figure.subplots()
    axes.add_patch(Rectangle((0, 0), WIDTH_M, HEIGHT_M, fill=False, linewidth=2))
    for x, y, radius in PILLARS:
        axes.add_patch(Circle((x, y), radius, color="0.6"))
    ticks = np.arange(0, len(result.path), 5)
    path = np.array(result.path)[ticks]
    figure.colorbar(axes.scatter(path[:, 0], path[:, 1], c=ticks / 1000, s=3), label="time (s)", shrink=0.9)
    axes.add_patch(Circle(result.path[-1], BODY_M, color="tab:orange"))
    if result.contacts:
        axes.plot(*zip(*result.contacts), "rx", label="contact")
        axes.legend()
    axes.set(aspect="equal", xlabel="x (m)", ylabel="y (m)", title=title)
    figure.savefig(file, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description="A rover in MuJoCo, steered by the demo's brain.")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the run")
    parser.add_argument("--ticks", type=int, default=30_000)
    parser.add_argument("--neurons", type=int, default=500, help="in each of the brain's 40 modules")
    parser.add_argument("--cut", action="store_true", help="cut the brain's path from eye to wheels")
    options = parser.parse_args()

    demo = [str(myelin.PROGRAM), "demo", "--print-model", f"--neurons={options.neurons}"]
    with tempfile.NamedTemporaryFile(suffix=".toml") as brain:
        subprocess.run(demo + (["--cut"] if options.cut else []), stdout=brain, check=True)
        job = myelin.start(brain.name, options.out, options.ticks, copies=1)
    with job, job.connect() as run:
        result = drive(run)
        job.wait()
        report = run.report()

    summary = f"{result.distance_m():.1f} m in {len(result.path) / 1000:.1f} s"
    summary += f", {len(result.contacts)} ms in contact"
    draw(result, summary, options.out / "path.png")
    print(summary)
    print(f"{report['inputs_accepted']} samples accepted, {report['inputs_late']} late")
    print(f"{report['overrun_ticks']} ticks overran; the path is in {options.out / 'path.png'}")


if __name__ == "__main__":
    main()
