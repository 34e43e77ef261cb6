#include "client/reading/record_digest.h"

#include <array>

#include "base/hash.h"
#include "client/spike_reader.h"

namespace myelin {
namespace {

template <class T>
Digest chain(Digest digest, std::span<const T> values) {
  return hash({reinterpret_cast<const std::uint8_t*>(values.data()), values.size_bytes()}, digest);
}

}  // namespace

Digest record_digest(const RunFolder& folder, const Selection& selection) {
  Digest digest = 0;
  Tick stop = 0;
  SpikeReader reader(folder, selection);
  const auto add = [&](Tick tick, ModuleId module, std::span<const NeuronId> neurons) {
    stop = tick + 1;
    if (!neurons.empty()) digest = chain(chain<Tick>(digest, std::array<Tick, 2>{tick, module}), neurons);
    if (!reader.steps().empty()) digest = hash(reader.steps(), digest);
  };
  while (reader.visit_next(add)) continue;
  return chain<Tick>(digest, std::array{stop});
}

}  // namespace myelin
