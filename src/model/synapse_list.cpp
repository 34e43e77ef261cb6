#include "model/synapse_list.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace myelin {

std::span<const std::uint64_t> SynapseList::of(NeuronId source) const {
  const std::size_t index = std::ranges::lower_bound(sources, source) - sources.begin();
  if (index == sources.size() || sources[index] != source) return {};
  return {packed.data() + (index == 0 ? 0 : ends[index - 1]), packed.data() + ends[index]};
}

SynapseList sort_by_source(std::vector<std::vector<ListedRow>> pieces) {
  std::vector<std::uint32_t> next;  // for each source: first its degree, then where its next synapse goes
  bool has_long_delays = false;
  for (const ListedRow& row : std::views::join(pieces)) {
    if (row.source >= next.size()) next.resize(row.source + 1);
    ++next[row.source];
    has_long_delays |= row.delay_high != 0;
  }
  SynapseList list;
  std::uint32_t rows = 0;
  for (NeuronId source = 0; source < next.size(); ++source) {
    if (next[source] == 0) continue;
    const std::uint32_t degree = std::exchange(next[source], rows);
    rows += degree;
    list.sources.push_back(source);
    list.ends.push_back(rows);
  }
  list.packed.resize(rows);
  list.delay_highs.resize(has_long_delays ? rows : 0);
  for (std::vector<ListedRow>& piece : pieces) {
    for (const ListedRow& row : std::exchange(piece, {})) {
      if (has_long_delays) list.delay_highs[next[row.source]] = row.delay_high;
      list.packed[next[row.source]++] = std::bit_cast<std::uint64_t>(row.synapse);
    }
  }
  return list;
}

}  // namespace myelin
