// A model that uses every rule of plasticity.
#pragma once

#include <string_view>

namespace myelin {

inline constexpr std::string_view kLearningExample = R"([[module]]
name = "brain"
[[module.population]]
name = "in"
size = 12
cell = "SpikeSourcePoisson"
params = { rate = 200 }
[[module.population]]
name = "out"
size = 8
cell = "IF_curr_exp"
params = { i_offset = 3, tau_syn_E = 2, tau_syn_I = 7 }
[[module]]
name = "olive"
[[module.population]]
name = "cells"
size = 4
cell = "IF_curr_delta"
params = { i_offset = 3 }
[[sensor]]
name = "reward"
channels = 2
deadline = 1
delay = 2
[[projection]]
from = "brain.in"
to = "brain.out"
connect = { fixed_outdegree = 3 }
weight = { uniform = [0.01, 0.03] }
delay = 4
plasticity = { rule = "stdp", w_max = 0.04, mu_minus = 1, delay_is = "dendritic" }
[[projection]]
from = "brain.in"
to = "brain.out[2:6]"
connect = "all_to_all"
weight = -0.5
delay = 1
plasticity = { rule = "dopamine", w_min = -0.1, w_max = -1, delay_is = "axonal", modulator = { sensor = "reward" } }
[[projection]]
from = "brain.in"
to = "brain.out"
connect = { list = [[0, 1, 0.1, 3], [5, 7, 0, 9]] }
plasticity = { rule = "teacher", w_max = 0.1, onset = 2, peak = 9, teacher = { from = "olive.cells", delay = 6 } }
[[projection]]
from = "brain.out"
to = "brain.out"
connect = "one_to_one"
weight = -0.25
delay = 2
plasticity = { rule = "tsodyks", U = 0.2 }
[[projection]]
from = "olive.cells"
to = "olive.cells"
connect = { probability = 0.5 }
weight = { normal = [1, 2] }
delay = { uniform = [1, 3] }
plasticity = { rule = "dopamine", w_max = 2, delay_is = "axonal", modulator = { from = "brain.out[0:2]", delay = 3 } }
)";

}  // namespace myelin
