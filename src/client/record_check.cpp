#include "client/record_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "client/session.h"

namespace myelin {
namespace {

// The hashes of a node's items from a chunk's start, as far as it has them.
using Copies = std::map<NodeId, std::vector<Digest>>;

class Checker {
 public:
  explicit Checker(const RunFolder& folder);
  RecordCheck check_all();

 private:
  void check_stream(StreamId stream, std::int64_t first, std::int64_t limit,
                    const std::vector<NodeId>& keepers);
  Copies read_chunk(StreamId stream, std::int64_t from, std::int64_t to);
  std::string judge(const Copies& copies, std::size_t item, const std::vector<NodeId>& keepers) const;
  std::string names(const std::vector<NodeId>& nodes) const;

  const Setup& setup_;
  Session session_;
  std::vector<NodeId> answering_;
  RecordCheck result_;
};

Checker::Checker(const RunFolder& folder) : setup_(*folder.setup()), session_(folder) {
  const auto answers = [](const NodeView& node) {
    return node.reachable && node.status && node.status->role != msg::Status::Role::kStranger;
  };
  session_.change([](Client& client) { client.cluster().survey(true); });
  session_.wait([](Client& client) { return client.cluster().known(); });
  session_.wait([](Client& client) { return client.cluster().surveyed(); }, 2 * kSecond);
  session_.change([&](Client& client) {
    ClusterView& cluster = client.cluster();
    cluster.survey(false);
    result_.from_disks = cluster.stored();
    for (NodeId node = 0; node < setup_.nodes.size(); ++node) {
      if (cluster.stored() || answers(cluster.nodes()[node])) answering_.push_back(node);
    }
  });
}

Copies Checker::read_chunk(StreamId stream, std::int64_t from, std::int64_t to) {
  std::map<NodeId, std::shared_ptr<RecordStream>> readers;
  session_.change([&](Client& client) {
    for (const NodeId node : answering_) readers[node] = client.read({stream, from, to, node});
  });
  Copies copies;
  for (const auto& [node, reader] : readers) {
    std::vector<Digest>& hashes = copies[node];
    for (RecordStream& copy = *reader;;) {
      session_.wait_for(copy, kNever);
      const auto piece = session_.change([&](Client&) { return copy.failed() ? std::nullopt : copy.take(); });
      if (!piece) break;
      // A piece that begins within a block repeats it.
      hashes.resize((piece->from - from) / positions_per_item(stream));
      for (const Bytes& item : piece->items) {
        hashes.push_back(hash(item));
        result_.bytes += item.size();
      }
    }
  }
  return copies;
}

std::string Checker::names(const std::vector<NodeId>& nodes) const {
  std::string list;
  for (const NodeId node : nodes) {
    const bool silent = std::ranges::count(answering_, node) == 0;
    list += (list.empty() ? "" : ", ") + setup_.nodes[node].name + (silent ? " (not answering)" : "");
  }
  return list;
}

// Empty if all is well with that item.
std::string Checker::judge(const Copies& copies, std::size_t item, const std::vector<NodeId>& keepers) const {
  std::vector<NodeId> have;
  for (const auto& [node, hashes] : copies) {
    if (item < hashes.size()) have.push_back(node);
  }
  const auto differ_in = [&](auto property) {
    return std::ranges::any_of(have, [&](NodeId node) { return property(node) != property(have[0]); });
  };
  if (differ_in([&](NodeId node) { return copies.at(node)[item]; })) {
    return "the copies differ between " + names(have);
  }
  if (differ_in([&](NodeId node) { return setup_.nodes[node].machine; })) return "";
  std::vector<NodeId> lack = keepers;
  std::erase_if(lack, [&](NodeId node) { return std::ranges::count(have, node) > 0; });
  const std::string left = have.empty() ? "no good copy is left" : "the only good copy is on " + names(have);
  return lack.empty() ? left : fmt::format("missing or damaged on {}; {}", names(lack), left);
}

void Checker::check_stream(StreamId stream, std::int64_t first, std::int64_t limit,
                           const std::vector<NodeId>& keepers) {
  const std::int64_t step = positions_per_item(stream);
  std::string problem;
  std::int64_t since = first;
  const auto note = [&](std::int64_t position, std::string next) {
    if (next == problem) return;
    if (!problem.empty()) {
      result_.problems.push_back(describe(stream, since, position, setup_.model) + ": " + problem);
    }
    problem = std::move(next);
    since = position;
  };
  for (std::int64_t from = first; from < limit; from += kChunkPositions) {
    const std::int64_t to = std::min(from + kChunkPositions, limit);
    const Copies copies = read_chunk(stream, from, to);
    for (std::int64_t position = from; position < to; position += step) {
      note(position, judge(copies, (position - from) / step, keepers));
    }
  }
  note(limit, "");
}

RecordCheck Checker::check_all() {
  const auto [progress, placement, members] = session_.look([](Client& client, Nanos) {
    return std::tuple(client.cluster().progress(), client.cluster().placement(), client.cluster().members());
  });
  result_.saved = progress.saved;
  check_stream(kLogStream, 0, progress.entries, members);
  for (ModuleId module = 0; module < placement.holders.size(); ++module) {
    std::vector<NodeId> keepers;
    for (const Holder& holder : placement.holders[module]) {
      if (keepers.size() < 2) keepers.push_back(holder.node);
    }
    check_stream(module, setup_.options.first_tick, progress.saved, keepers);
  }
  return std::move(result_);
}

}  // namespace

RecordCheck check_record(const RunFolder& folder) { return Checker(folder).check_all(); }

}  // namespace myelin
