"""A cerebellum learns to steer an arm of six joints in MuJoCo, after Abadía et al. (2019).

    pip install mujoco
    python examples/published/cerebellar_arm.py --out runs/arm

Source: "On robot compliance: a cerebellar control approach", IEEE Trans. Cybern. 51:2476, as configured in
github.com/EduardoRosLab/EDLUT_BAXTER for the circle.

Published: the cerebellum alone supplies the torques, and learns from its errors to follow the path. Here the
joints' mean error falls from 0.19 rad to 0.02 in 200 trials. The authors' errors are for another arm, and
have not been compared.

Departures: the network, its rule and the gains are the source's. The arm is our own light one, where that
has a real Baxter, and each joint follows a sine over the source's range. Actual speeds are coded over the
desired ones' range, and torques are smoothed by a filter of 15 ms in place of a mean over 30.
"""

import os
import time
from collections.abc import Iterator

import mujoco
import myelin
import numpy as np
from common import option_parser
from numpy.typing import NDArray

Values = NDArray[np.float64]
Indices = NDArray[np.intp]

JOINTS = 6
SIGNALS = 4  # of a joint: the desired angle and speed, and the actual ones
FIELDS = 10  # mossy fibres for a signal, of which one is active
MOSSY = JOINTS * SIGNALS * FIELDS
PERIOD = 2  # ms between samples
NERVE_DELAY = 50  # ms each way, so that an error returns when the rule's kernel peaks
TRIAL = 2000  # ms

# A value for each joint, from the shoulder to the wrist. Angles are in rad, and torques in N m.
MIDDLE = np.array([-0.76, -0.255, 0.0175, 1.19, -0.023, 0.63])
SWING = np.array([0.21, 0.225, 0.0225, 0.61, 0.043, 0.39])
PHASE = np.array([0, 0.5, 0.5, -0.5, 0, 0.5]) * np.pi
ERROR_GAINS = np.array([[1.5, 2, 3, 2, 3, 3], [1.5, 1, 3, 1, 3, 0.5]])  # of the angle, and of the speed
TORQUE_PER_HZ = np.array([0.75, 1, 0.375, 0.5, 0.05, 0.05]) * 50 * PERIOD / 1000
GUARD_STIFFNESS = np.array([20, 20, 20, 20, 3, 3])
GUARD_DAMPING = np.array([5, 5, 5, 5, 1, 1])
OMEGA = 2 * np.pi * 1000 / TRIAL

ARM = f"""
<mujoco>
  <option timestep="{PERIOD / 1000}"><flag contact="disable"/></option>
  <default><joint damping="3" armature="0.1"/><geom type="capsule" size="0.05"/></default>
  <worldbody>
    <body name="upper arm">
      <joint axis="0 0 1"/><joint axis="0 1 0"/><joint axis="1 0 0"/>
      <geom fromto="0 0 0 0.37 0 0" mass="1.5"/>
      <body name="forearm" pos="0.37 0 0">
        <joint axis="0 1 0"/><joint axis="1 0 0" damping="0.5" armature="0.02"/>
        <geom fromto="0 0 0 0.37 0 0" mass="1"/>
        <body name="hand" pos="0.37 0 0">
          <joint axis="0 1 0" damping="0.5" armature="0.02"/>
          <geom fromto="0 0 0 0.23 0 0" mass="0.4"/>
        </body>
      </body>
    </body>
  </worldbody>
</mujoco>
"""

# In pF, nS and mV.
NUCLEAR_CELL = """
dv/dt = (0.2*(-70 - v) - (g_ampa + g_nmda*block)*v + g_gaba*(-80 - v))/2 : unless refractory
block = 1/(1 + 1.2/3.57*exp(-0.062*v))
dg_ampa/dt = -g_ampa/0.5
dg_nmda/dt = -g_nmda/14
dg_gaba/dt = -g_gaba/10
"""


def leaky(pF: float, nS: float, rest: float, threshold: float, **others: float) -> dict[str, float]:
    return {
        "cm": pF / 1000,
        "tau_m": pF / nS,
        "v_rest": rest,
        "v_reset": rest,
        "v_thresh": threshold,
    } | others


def cerebellum(seed: int, width: int) -> myelin.Model:
    """Each direction of each joint has `width` climbing fibres, Purkinje cells and nuclear cells."""
    model = myelin.Model(seed=seed)
    nuclear_cell = model.cell(
        "nuclear",
        NUCLEAR_CELL,
        threshold="v > -40",
        reset="v = -70",
        refractory="1 + dt",
        method="rk4",
        receptors={"ampa": "g_ampa", "nmda": "g_nmda", "gaba": "g_gaba"},
        initial={"v": -70},
    )
    size = 2 * JOINTS * width
    inputs, outputs = model.module("input"), model.module("output", step=0.5)
    fibres = inputs.population("fibres", MOSSY + size, "SpikeSourceArray")
    mossy, climbing = fibres[:MOSSY], fibres[MOSSY:]
    params = leaky(2, 1, -65, -50, tau_syn_E=1, tau_refrac=1)
    granule = inputs.population("granule", JOINTS * FIELDS**SIGNALS, "IF_cond_exp", params=params)
    params = leaky(100, 6, -70, -52, tau_syn_E=1.2, tau_refrac=2)
    purkinje = outputs.population("purkinje", size, "IF_cond_exp", params=params)
    nuclei = outputs.population("nuclei", size, nuclear_cell)

    # A granule cell stands for one state of one joint: it fires only when all its four fibres do.
    joint, *fields = np.indices((JOINTS, *[FIELDS] * SIGNALS)).reshape(1 + SIGNALS, -1)
    for signal, field in enumerate(fields):
        sources = (joint * SIGNALS + signal) * FIELDS + field
        model.project(mossy, granule, myelin.listed(sources, np.arange(len(granule)), 0.00018, 1))

    rule = myelin.teacher(
        w_max=0.005, A_plus=0.0004, A_minus=0.0002, onset=70, peak=100, teacher={"from": climbing, "delay": 1}
    )
    model.project(granule, purkinje, myelin.all_to_all(), weight=0.0016, delay=1, plasticity=rule)
    model.project(mossy, nuclei, myelin.all_to_all(), weight=0.1, delay=1, receptor="ampa")
    model.project(purkinje, nuclei, myelin.one_to_one(), weight=1, delay=1, receptor="gaba")
    glutamate = {"ampa": 1, "nmda": 0.5}
    model.project(climbing, nuclei, myelin.one_to_one(), weight=0.5, delay=1, receptor=glutamate)
    model.sensor("fibres", fibres, kind="spikes", deadline=NERVE_DELAY - 20, delay=NERVE_DELAY)
    model.actuator("muscles", nuclei, channels=2 * JOINTS, tau=15)
    return model


def desired_state(tick: int) -> Values:
    """A row of angles, and one of speeds."""
    phase = OMEGA * tick / 1000 + PHASE
    return np.array([MIDDLE + SWING * np.sin(phase), SWING * OMEGA * np.cos(phase)])


def mossy_spikes(desired: Values, actual: Values) -> Indices:
    """For each signal, the fibre in whose part of the range it lies."""
    angles, speeds = np.stack([desired, actual], axis=1)
    signals = (np.vstack([angles - MIDDLE, speeds / OMEGA]) / SWING).T.ravel()
    fields: Indices = np.clip((signals + 1) / 2 * (FIELDS - 1), 0, FIELDS - 1).round().astype(np.intp)
    return np.arange(0, MOSSY, FIELDS) + fields


class Olive:
    """The fibres on the side of an error fire at 1 to 10 Hz, and a larger error makes longer bursts."""

    def __init__(self, seed: int, width: int) -> None:
        self.random = np.random.default_rng(seed)
        self.thresholds, self.spacing = np.linspace(0.001, 0.01, width, retstep=True)
        self.spikes_left = np.zeros((2 * JOINTS, width))

    def spikes(self, desired: Values, actual: Values) -> Indices:
        error = np.outer((ERROR_GAINS * (desired - actual)).sum(axis=0), [1, -1]).reshape(-1, 1)
        hz = (error > 0) * (5.5 + 4.5 * np.tanh((error - self.thresholds) / self.spacing))
        begins = self.random.random(hz.shape) < hz * PERIOD / 1000
        burst = np.floor(error / self.thresholds).clip(1, 6)
        self.spikes_left = np.maximum(self.spikes_left - 1, begins * burst)
        return MOSSY + np.flatnonzero(self.spikes_left)


def guard(angles: Values, speeds: Values) -> Values:
    """The torque that turns a joint back once it has left its range. Within that, the cerebellum is alone."""
    excess = angles - angles.clip(MIDDLE - SWING, MIDDLE + SWING)
    return np.where(excess, -GUARD_STIFFNESS * excess - GUARD_DAMPING * speeds, 0)


def practise(run: myelin.Connection, ticks: int, olive: Olive) -> Iterator[float]:
    """Closes the loop, and gives each trial's mean absolute error of the angles."""
    body = mujoco.MjModel.from_xml_string(ARM)
    arm = mujoco.MjData(body)
    arm.qpos = desired_state(0)[0]
    muscles = run.actuator("muscles", start=0)
    hz = np.zeros(2 * JOINTS)
    errors = []
    for tick in range(ticks):
        time.sleep(max(run.time_until(tick) or 0, 0))
        if tick >= NERVE_DELAY:
            hz[:] = next(muscles)[1]
        if tick % PERIOD:
            run.send("fibres", tick, [])
            continue
        desired, actual = desired_state(tick), np.array([arm.qpos, arm.qvel])
        run.send(
            "fibres", tick, np.concatenate([mossy_spikes(desired, actual), olive.spikes(desired, actual)])
        )
        arm.qfrc_applied = TORQUE_PER_HZ * (hz[0::2] - hz[1::2]) + guard(*actual)
        mujoco.mj_step(body, arm)
        errors.append(desired[0] - actual[0])
        if len(errors) == TRIAL // PERIOD:
            yield float(np.abs(errors).mean())
            errors.clear()


def main() -> None:
    parser = option_parser(__doc__)
    parser.add_argument("--trials", type=int, default=200, help="of 2 s each")
    parser.add_argument("--width", type=int, default=50, help="Purkinje cells for each direction of a joint")
    parser.add_argument("--lockstep", action="store_true", help="run as fast as possible, not by the clock")
    options = parser.parse_args()

    model, ticks = cerebellum(options.seed, options.width), options.trials * TRIAL
    job = myelin.start(
        model,
        options.out,
        ticks,
        pace="lockstep" if options.lockstep else True,
        copies=1,
        threads=options.threads,
    )
    with job, job.connect() as run:
        for trial, error in enumerate(practise(run, ticks, Olive(options.seed, options.width)), 1):
            print(f"trial {trial}: {error:.4f} rad", flush=True)
        job.wait()
        report = run.report()
    print(f"late: {report['inputs_late']} samples, {report['overrun_ticks']} ticks")
    print(f"cost: {sum(os.times()[:4]) * 1000 / ticks:.2f} core-seconds for a simulated second")


if __name__ == "__main__":
    main()
