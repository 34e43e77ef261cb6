#include "placement/pairing.h"

#include <cmath>
#include <numeric>
#include <set>

namespace myelin {
namespace {

// First holders talk among themselves, so they should share a zone, and be the faster ones.
Pair in_order(const std::vector<NodeSpec>& nodes, Pair pair) {
  const auto rank = [&](NodeId node) {
    return std::pair(std::string_view(nodes[node].zone), -nodes[node].speed);
  };
  return rank(pair[1]) < rank(pair[0]) ? Pair{pair[1], pair[0]} : pair;
}

class Matcher {
 public:
  Matcher(const std::vector<NodeSpec>& nodes, const Separation& separation)
      : nodes_(nodes), separation_(separation), single_(nodes.size()), rivals_(nodes.size()) {
    std::iota(single_.begin(), single_.end(), 0);
    for (const NodeId node : single_) count_rival(node, 1);
  }

  std::vector<Pair> match() {
    std::vector<NodeId> left_over;
    while (!single_.empty()) {
      const NodeId node = std::ranges::max(
          single_, {}, [&](NodeId id) { return std::tuple(threads(id), rivals_[id], nodes_[id].speed); });
      take(node);
      const auto partner = std::ranges::max_element(single_, {}, [&](NodeId id) {
        return std::tuple(separation_.apart(node, id), threads(id), rivals_[id], nodes_[id].speed);
      });
      if (partner == single_.end() || !separation_.apart(node, *partner)) {
        left_over.push_back(node);
        continue;
      }
      pairs_.push_back(in_order(nodes_, {node, *partner}));
      take(*partner);
    }
    const std::size_t matched = pairs_.size();
    for (std::size_t index = 0; index < left_over.size(); ++index) {
      attach(left_over[index], pairs_[matched - 1 - index % matched]);
    }
    return pairs_;
  }

 private:
  std::uint32_t threads(NodeId node) const { return nodes_[node].threads; }

  void count_rival(NodeId rival, int sign) {
    for (const NodeId node : single_) rivals_[node] += separation_.apart(node, rival) ? 0 : sign;
  }

  void take(NodeId node) {
    std::erase(single_, node);
    count_rival(node, -1);
  }

  void attach(NodeId node, Pair pair) {
    if (separation_.apart(pair[1], node)) pairs_.push_back({pair[1], node});
    if (separation_.apart(node, pair[0])) pairs_.push_back({node, pair[0]});
  }

  const std::vector<NodeSpec>& nodes_;
  const Separation& separation_;
  std::vector<NodeId> single_;
  // By node: the single nodes that it cannot pair with. The most hemmed in go first.
  std::vector<int> rivals_;
  std::vector<Pair> pairs_;
};

}  // namespace

Separation::Separation(const std::vector<NodeSpec>& nodes) {
  std::map<std::string, std::size_t> named;
  for (const NodeSpec& node : nodes) {
    if (!node.zone.empty()) named.try_emplace(node.zone, nodes.size() + named.size());
  }
  for (const NodeSpec& node : nodes) {
    zones_.push_back(named.size() < 2 || node.zone.empty() ? zones_.size() : named[node.zone]);
    machines_.push_back(node.machine);
  }
}

bool Separation::apart(NodeId first, NodeId second) const {
  return machines_[first] != machines_[second] && zones_[first] != zones_[second];
}

std::vector<Pair> pair_up(const std::vector<NodeSpec>& nodes, const Separation& separation) {
  return Matcher(nodes, separation).match();
}

void mix_speeds(std::vector<Pair>& pairs, const std::vector<NodeSpec>& nodes, const Separation& separation) {
  constexpr int kMostRounds = 8;
  // Least when both pairs are equally fast.
  const auto spread = [&](const Pair& one, const Pair& two) {
    return std::abs(nodes[one[0]].speed + nodes[one[1]].speed - nodes[two[0]].speed - nodes[two[1]].speed);
  };
  const auto trade = [&](Pair& one, Pair& two, unsigned side) {
    const Pair first{one[0], two[side]};
    const Pair second{two[1 - side], one[1]};
    if (nodes[one[1]].threads != nodes[two[side]].threads ||
        spread(first, second) > spread(one, two) - 0.01F || !separation.apart(first[0], first[1]) ||
        !separation.apart(second[0], second[1]))
      return false;
    one = in_order(nodes, first);
    two = in_order(nodes, second);
    return true;
  };
  bool traded = true;
  for (int round = 0; traded && round < kMostRounds; ++round) {
    traded = false;
    for (std::size_t one = 0; one < pairs.size(); ++one) {
      for (std::size_t two = 0; two < one; ++two)
        traded |= trade(pairs[one], pairs[two], 0) || trade(pairs[one], pairs[two], 1);
    }
  }
}

std::vector<Pair> pair_as_pinned(const std::vector<Pair>& pairs, const std::vector<Pair>& pins,
                                 const Separation& separation) {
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
  const auto apart = [&](const Pair& pair) { return separation.apart(pair[0], pair[1]); };
  return std::ranges::all_of(moved, apart) ? moved : pairs;
}

std::vector<NodeId> nodes_in(const std::vector<Pair>& pairs) {
  std::set<NodeId> nodes;
  for (const Pair& pair : pairs) nodes.insert(pair.begin(), pair.end());
  return {nodes.begin(), nodes.end()};
}

}  // namespace myelin
