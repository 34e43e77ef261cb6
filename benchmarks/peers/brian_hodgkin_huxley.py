"""Times the Hodgkin-Huxley network of own_cells.py in Brian2's C++ standalone mode, on one thread."""

import tempfile

import brian2 as b2

# The library's HH_cond_exp, in ms, mV, µS and nF.
EQUATIONS = """
dv/dt = (0.01*(-60 - v) + 20*m*m*m*h*(50 - v) + 6*n*n*n*n*(-90 - v) - exc*v + inh*(-80 - v))/0.2/ms : 1
u = v + 63 : 1
dm/dt = (1.28/exprel((13 - u)/4)*(1 - m) - 1.4/exprel((u - 40)/5)*m)/ms : 1
dh/dt = (0.128*exp((17 - u)/18)*(1 - h) - 4/(1 + exp((40 - u)/5))*h)/ms : 1
dn/dt = (0.16/exprel((15 - u)/5)*(1 - n) - 0.5*exp((10 - u)/40)*n)/ms : 1
dexc/dt = -exc/5/ms : 1
dinh/dt = -inh/10/ms : 1
"""


def time_hodgkin_huxley(neurons: int, inputs: int, ticks: int, precision: str) -> tuple[float, int]:
    """The seconds that the run took without building, and its spikes."""
    b2.set_device("cpp_standalone", build_on_run=False)
    b2.device.reinit()
    b2.device.activate(build_on_run=False)
    b2.prefs.core.default_float_dtype = getattr(b2, precision)
    b2.defaultclock.dt = 0.1 * b2.ms
    cells = b2.NeuronGroup(
        neurons, EQUATIONS, threshold="v > -20", refractory="v > -20", method="exponential_euler"
    )
    cells.v, cells.exc, cells.inh = "-65 + 5*randn()", "0.04 + 0.015*randn()", "0.2 + 0.12*randn()"
    monitor = b2.SpikeMonitor(cells)
    network = b2.Network(cells, monitor)
    excitatory = neurons * 4 // 5
    for sources, effect in [(cells[:excitatory], "exc += 0.006"), (cells[excitatory:], "inh += 0.067")]:
        synapses = b2.Synapses(sources, cells, on_pre=effect, delay=0.1 * b2.ms)
        synapses.connect(p=inputs / neurons)
        network.add(synapses)
    network.run(ticks * b2.ms, namespace={})
    with tempfile.TemporaryDirectory(prefix="brian-") as folder:
        b2.device.build(folder, with_output=False)
        return b2.device._last_run_time, int(monitor.num_spikes)
