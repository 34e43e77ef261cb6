#pragma once

#include <string_view>

namespace myelin {

inline constexpr std::string_view kOwnCellExample = R"toml([[cell]]
name = "pyramidal"
equations = """
dv/dt = (g_leak*(e_leak - v) - (g_ampa + g_nmda*block)*v + g_gaba*(-72 - v) + I) / cm : unless refractory
block = 1 / (1 + mg*exp(-0.062*v)/3.57)
dg_ampa/dt = -g_ampa / 2
dg_nmda/dt = (rise - g_nmda) / 100
drise/dt = -rise / 2
dg_gaba/dt = -g_gaba / 6
"""
threshold = "v >= -50"
reset = "v = -58; g_ampa = 0.5*g_ampa"
refractory = 2.0
method = "rk2"
receptors = { ampa = "g_ampa", nmda = "rise", gaba = "g_gaba" }
params = { cm = 0.25, g_leak = 0.015, e_leak = -70.0, mg = 1.0 }
initial = { v = -70.0 }

[[module]]
name = "v1"

[[module.population]]
name = "noise"
size = 20
cell = "SpikeSourcePoisson"
params = { rate = 100 }

[[module.population]]
name = "exc"
size = 30
cell = "pyramidal"
params = { mg = { uniform = [0.8, 1.2] } }

[[projection]]
from = "v1.noise"
to = "v1.exc"
receptor = { ampa = 1.0, nmda = 0.5 }
connect = "all_to_all"
weight = 0.01
delay = 1

[[stimulus]]
to = "v1.exc"
poisson = { rate = 100, weight = 0.001 }
receptor = "gaba"

[[stimulus]]
to = "v1.exc"
current = 0.1

[[probe]]
of = "v1.exc"
variable = "block"
)toml";

}  // namespace myelin
