#include "rover/learning_brain.h"

#include <fmt/format.h>

namespace myelin {
namespace {

// journal/learning-rover.md says how the numbers were found.
constexpr std::string_view kModel = R"(seed = 1

# Four cells for each of 16 rays, from left to right. They fire when something is near.
[[module]]
name = "eye"
interventions = {{ deadline = 5, delay = 20 }}

[[module.population]]
name = "rays"
size = 64
cell = "IF_curr_exp"
params = {{ cm = 0.25, tau_m = 20.0, tau_refrac = 2.0, tau_syn_E = 3.0, tau_syn_I = 3.0, i_offset = -0.15 }}
initial = {{ v = {{ uniform = [-65.0, -50.0] }} }}

[[stimulus]]
to = "eye.rays"
poisson = {{ rate = 1000.0, weight = 0.04 }}

[[sensor]]
name = "range"
to = "eye.rays"
channels = 16
gain = 1.0
deadline = 5
delay = 20

# The left wheel's cells, then the right's. They fire by themselves.
[[module]]
name = "motor"
interventions = {{ deadline = 5, delay = 20 }}

[[module.population]]
name = "wheels"
size = 32
cell = "IF_curr_exp"
params = {{ cm = 0.25, tau_m = 20.0, tau_refrac = 2.0, tau_syn_E = 3.0, tau_syn_I = 3.0, i_offset = 0.21 }}
initial = {{ v = {{ uniform = [-65.0, -50.0] }} }}

[[stimulus]]
to = "motor.wheels"
poisson = {{ rate = 1000.0, weight = 0.04 }}

[[actuator]]
name = "wheels"
from = "motor.wheels"
channels = 2
tau = 20.0

# Every ray begins with the same slight brake on both wheels.
[[projection]]
from = "eye.rays"
to = "motor.wheels"
connect = "all_to_all"
weight = -0.001
delay = 4

[projection.plasticity]
rule = "dopamine"
delay_is = "axonal"
w_max = -0.02
A_plus = 2.5e-7
A_minus = 0.0
tau_c = 700.0
modulator = {{ sensor = "bumper" }}

# The synapses inhibit, so a wheel's reward must weaken them and its punishment strengthen them.
[[sensor]]
name = "bumper"
kind = "level"
channels = 2
gain = {gain:.1f}
deadline = 5
delay = 20
)";

}  // namespace

std::string learning_model(bool rewarded) {
  return fmt::format(kModel, fmt::arg("gain", rewarded ? -1.0 : 0.0));
}

}  // namespace myelin
