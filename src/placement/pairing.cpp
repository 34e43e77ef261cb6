#include "placement/pairing.h"

#include <set>

namespace myelin {
namespace {

class Matcher {
 public:
  Matcher(const std::vector<NodeSpec>& nodes, std::vector<NodeId> candidates,
          const std::vector<double>& hop_ms, const FailureDomains& domains)
      : nodes_(nodes),
        hop_ms_(hop_ms),
        domains_(domains),
        single_(std::move(candidates)),
        rivals_(nodes.size()) {
    for (const NodeId node : single_) count_rival(node, 1);
  }

  std::vector<Pair> match() {
    std::vector<NodeId> left_over;
    while (!single_.empty()) {
      const NodeId node = std::ranges::max(
          single_, {}, [&](NodeId id) { return std::tuple(threads(id), rivals_[id], -hop_ms_[id]); });
      take(node);
      const auto partner = std::ranges::max_element(single_, {}, [&](NodeId id) {
        return std::tuple(domains_.apart(node, id), threads(id), rivals_[id], -hop_ms_[id]);
      });
      if (partner == single_.end() || !domains_.apart(node, *partner)) {
        left_over.push_back(node);
        continue;
      }
      pairs_.push_back(in_order({node, *partner}));
      take(*partner);
    }
    const std::size_t matched = pairs_.size();
    for (std::size_t index = 0; matched > 0 && index < left_over.size(); ++index) {
      attach(left_over[index], pairs_[matched - 1 - index % matched]);
    }
    return pairs_;
  }

 private:
  std::uint32_t threads(NodeId node) const { return nodes_[node].threads; }

  // First holders talk among themselves, so they should share a zone, and be the better ones.
  Pair in_order(Pair pair) const {
    const auto rank = [&](NodeId node) {
      return std::pair(std::string_view(nodes_[node].zone), hop_ms_[node]);
    };
    return rank(pair[1]) < rank(pair[0]) ? Pair{pair[1], pair[0]} : pair;
  }

  void count_rival(NodeId rival, int sign) {
    for (const NodeId node : single_) rivals_[node] += domains_.apart(node, rival) ? 0 : sign;
  }

  void take(NodeId node) {
    std::erase(single_, node);
    count_rival(node, -1);
  }

  void attach(NodeId node, Pair pair) {
    if (domains_.apart(pair[1], node)) pairs_.push_back({pair[1], node});
    if (domains_.apart(node, pair[0])) pairs_.push_back({node, pair[0]});
  }

  const std::vector<NodeSpec>& nodes_;
  const std::vector<double>& hop_ms_;
  const FailureDomains& domains_;
  std::vector<NodeId> single_;
  // By node: the single nodes that it cannot pair with. The most hemmed in go first.
  std::vector<int> rivals_;
  std::vector<Pair> pairs_;
};

}  // namespace

std::vector<Pair> pair_up(const std::vector<NodeSpec>& nodes, std::vector<NodeId> candidates,
                          const std::vector<double>& hop_ms, const FailureDomains& domains) {
  return Matcher(nodes, std::move(candidates), hop_ms, domains).match();
}

void put_best_first(std::vector<Pair>& pairs, const std::vector<NodeSpec>& nodes,
                    const std::vector<double>& hop_ms, const FailureDomains& domains) {
  const auto pair_at = [&](std::size_t place) -> Pair& { return pairs[place % pairs.size()]; };
  const auto node_at = [&](std::size_t place) -> NodeId& { return pair_at(place)[place / pairs.size()]; };
  const auto apart = [&](std::size_t place) { return domains.apart(pair_at(place)[0], pair_at(place)[1]); };
  for (std::size_t place = 0; place < 2 * pairs.size(); ++place) {
    for (std::size_t later = place + 1; later < 2 * pairs.size(); ++later) {
      NodeId& one = node_at(place);
      NodeId& other = node_at(later);
      if (hop_ms[other] >= hop_ms[one] || nodes[one].threads != nodes[other].threads ||
          nodes[one].zone != nodes[other].zone)
        continue;
      std::swap(one, other);
      if (!apart(place) || !apart(later)) std::swap(one, other);
    }
  }
}

std::vector<Pair> pair_as_pinned(const std::vector<Pair>& pairs, const std::vector<Pair>& pins,
                                 const FailureDomains& domains) {
  if (nodes_in(pairs).size() != 2 * pairs.size()) return pairs;
  std::vector<Pair> moved = pairs;
  const auto pair_of = [&](NodeId node) {
    return std::ranges::find_if(moved, [&](const Pair& pair) { return pair[0] == node || pair[1] == node; });
  };
  for (const auto& [first, second] : pins) {
    const auto pair = pair_of(first);
    if (pair == moved.end()) continue;
    if ((*pair)[1] == first) std::swap((*pair)[0], (*pair)[1]);
    if (const auto other = pair_of(second); other != moved.end())
      std::swap((*pair)[1], (*other)[(*other)[0] == second ? 0 : 1]);
  }
  const auto apart = [&](const Pair& pair) { return domains.apart(pair[0], pair[1]); };
  return std::ranges::all_of(moved, apart) ? moved : pairs;
}

std::vector<Pair> pairs_of(const Plan& plan) {
  std::vector<Pair> pairs;
  pairs.reserve(plan.homes.size());
  for (const Homes& holders : plan.homes) pairs.push_back({holders[0], holders[1]});
  return pairs;
}

std::vector<NodeId> nodes_in(const std::vector<Pair>& pairs) {
  std::set<NodeId> nodes;
  for (const Pair& pair : pairs) nodes.insert(pair.begin(), pair.end());
  return {nodes.begin(), nodes.end()};
}

}  // namespace myelin
