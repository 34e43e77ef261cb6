// A model that uses every table, and ways to spoil it.
#pragma once

#include "base/errors.h"
#include "model/load.h"

namespace myelin {

inline constexpr std::string_view kExample = R"(seed = 7
[[module]]
name = "eye"
[[module.population]]
name = "noise"
size = 4
cell = "SpikeSourcePoisson"
params = { rate = 20.0 }
[[module.population]]
name = "input"
size = 64
cell = "IF_curr_delta"
record = false
[[module.population]]
name = "script"
size = 3
cell = "SpikeSourceArray"
params = { spike_ticks = [[9, 3], [], [5000000000]] }
[[module.population]]
name = "relay"
size = 6
cell = "Izhikevich"
initial = { u = -13 }
[[module]]
name = "v1"
nodes = ["left", "right"]
[[module.population]]
name = "exc"
size = 100
cell = "IF_curr_exp"
params = { cm = 0.25, i_offset = { uniform = [0.0, 0.1] } }
initial = { v = { normal = [-60, 2] } }
[[projection]]
from = "eye.input[2:10]"
to = "v1"
connect = { fixed_outdegree = 50 }
weight = { lognormal = [-0.02, 0.002] }
delay = { uniform = [2, 5] }
[[projection]]
from = "v1.exc"
to = "eye"
connect = { list = [[99, 69, 1.5, 7], [0, 1, -2, 3.0]] }
[[stimulus]]
to = "v1"
poisson = { rate = 4660.0, weight = 0.02 }
[[stimulus]]
to = "v1.exc[0:50]"
current = 1.5
start = 1000
stop = 1100
every = 5000
[[sensor]]
name = "range"
to = "eye.input"
channels = 32
gain = 0.5
deadline = 5
delay = 20
[[actuator]]
name = "wheels"
from = "v1.exc[10:]"
channels = 2
tau = 30.0
[[probe]]
of = "eye.relay[:2]"
variable = "u"
)";

// The example with the first `old_text` replaced.
inline std::string example_with(std::string_view old_text, std::string_view new_text) {
  std::string text(kExample);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

template <class Load>
std::string refusal_by(const Load& load) {
  try {
    load();
  } catch (const InputError& error) {
    return error.what();
  }
  return "accepted";
}

inline std::string refusal_of(std::string_view text) {
  return refusal_by([&] { parse_model(text); });
}

using Row = std::tuple<NeuronId, NeuronId, float, int>;  // source, target, weight, delay

inline std::vector<Row> rows_of(const SynapseList& list) {
  std::vector<Row> rows;
  for (const NeuronId source : list.sources) {
    for (const std::uint64_t packed : list.of(source)) {
      const ListedSynapse synapse = unpacked(packed);
      rows.emplace_back(source, +synapse.target, synapse.weight, +synapse.delay);
    }
  }
  return rows;
}

}  // namespace myelin
