#include "client/record_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "store/layout.h"

namespace myelin {
namespace {

constexpr Nanos kTimeToAnswer = 2 * kSecond;
constexpr Nanos kTimeToRead = 60 * kSecond;

// What the disks have of one stream.
struct Holdings {
  std::vector<std::pair<NodeId, HeldItems>> logged;
  std::vector<std::pair<NodeId, HeldItems>> chunk;  // the one being checked
  std::vector<std::pair<NodeId, StreamRange>> listed;
  std::vector<NodeId> states;  // the nodes that can rebuild the module's at the saved mark
  std::vector<Shortage> shortages;
};

class Checker {
 public:
  Checker(const Setup& setup, Session& session);
  RecordCheck check_all(Nanos reading_time);

 private:
  std::map<NodeId, msg::Inspection> inspect(const msg::Inspect& request);
  void read_logs();
  void read_chunks(const msg::Inspect& request);
  void judge_chunk(StreamId stream, std::int64_t from, bool was_read);
  Shortage judge_item(StreamId stream, std::int64_t position, std::vector<NodeId> have) const;
  void judge_state(ModuleId module);
  int machines(const std::vector<NodeId>& nodes) const;
  std::vector<NodeId> lacking(StreamId stream, const std::vector<NodeId>& have) const;
  std::string names(const std::vector<NodeId>& nodes) const;

  const Setup& setup_;
  Session& session_;
  Placement placement_;
  std::vector<NodeId> members_;
  std::vector<NodeId> answering_;
  std::map<StreamId, Holdings> streams_;
  RecordCheck result_;
};

Checker::Checker(const Setup& setup, Session& session) : setup_(setup), session_(session) {
  session_.change([&](Client& client) {
    const ClusterView& cluster = client.cluster();
    result_ = {cluster.progress(), cluster.stored()};
    placement_ = cluster.placement();
    members_ = cluster.members();
    for (NodeId node = 0; node < setup_.nodes.size(); ++node) {
      if (cluster.stored() || cluster.nodes()[node].reachable) answering_.push_back(node);
    }
  });
}

std::map<NodeId, msg::Inspection> Checker::inspect(const msg::Inspect& request) {
  const auto only_lost_ones_left = [](Client& client) {
    const ClusterView& cluster = client.cluster();
    const auto may_answer = [&](NodeId node) { return cluster.stored() || cluster.nodes()[node].reachable; };
    return std::ranges::none_of(client.inspections().awaited(), may_answer);
  };
  session_.change([&](Client& client) { client.inspections().ask(answering_, request); });
  session_.wait(only_lost_ones_left, result_.from_disks ? kNever : kTimeToRead);
  // A connection may be made again, and a local run's disks answer once all its nodes have exited.
  session_.wait([](Client& client) { return client.inspections().awaited().empty(); }, kTimeToAnswer);
  auto answers = session_.change([](Client& client) { return client.inspections().take(); });
  std::erase_if(answering_, [&](NodeId node) { return !answers.contains(node); });
  for (const auto& [node, found] : answers) {
    for (const std::string& problem : found.problems)
      result_.problems.push_back(fmt::format("on {}, {}", setup_.nodes[node].name, problem));
    for (const HeldItems& held : found.held) result_.bytes += held.bytes;
  }
  return answers;
}

void Checker::read_logs() {
  for (auto& [node, found] : inspect({.saved = result_.progress.saved})) {
    for (HeldItems& held : found.held) streams_[held.stream].logged.emplace_back(node, std::move(held));
    for (const StreamRange& range : found.listed) streams_[range.stream].listed.emplace_back(node, range);
    // A live run may have moved on, and then a later state does as well.
    const Progress& progress = result_.progress;
    for (const auto& [module, base, end] : found.states) {
      if (end >= progress.saved && (base <= progress.saved || !progress.over()))
        streams_[module].states.push_back(node);
    }
  }
}

void Checker::read_chunks(const msg::Inspect& request) {
  for (auto& [node, found] : inspect(request)) {
    for (HeldItems& held : found.held) streams_[held.stream].chunk.emplace_back(node, std::move(held));
    for (const StreamId stream : found.damaged_chunks) {
      if (stream != kLogStream && stream >= setup_.model.part_count()) continue;
      const std::int64_t from = stream == kLogStream ? request.entry : request.tick;
      result_.problems.push_back(fmt::format(
          "{}: on {}, {} is damaged", describe(stream, from, from + kChunkPositions, setup_.model),
          setup_.nodes[node].name, layout::chunk(setup_.id, stream, from)));
    }
  }
}

int Checker::machines(const std::vector<NodeId>& nodes) const {
  std::set<std::uint32_t> distinct;
  for (const NodeId node : nodes) distinct.insert(setup_.nodes[node].machine);
  return static_cast<int>(distinct.size());
}

// Of the nodes that are meant to have the stream.
std::vector<NodeId> Checker::lacking(StreamId stream, const std::vector<NodeId>& have) const {
  std::vector<NodeId> nodes = members_;
  if (stream != kLogStream) nodes = placement_.staying(stream);
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(have, node) > 0; });
  return nodes;
}

std::string Checker::names(const std::vector<NodeId>& nodes) const {
  std::string list;
  for (const NodeId node : nodes) {
    const bool silent = std::ranges::count(answering_, node) == 0;
    const char* remark = setup_.nodes[node].retired ? " (retired)" : " (not answering)";
    list += (list.empty() ? "" : ", ") + setup_.nodes[node].name + (silent ? remark : "");
  }
  return list;
}

// Without a reason if all is well. Those that `have` it at the start count without being compared.
Shortage Checker::judge_item(StreamId stream, std::int64_t position, std::vector<NodeId> have) const {
  struct Copy {
    NodeId node;
    Digest hash;
    bool firm;
  };
  std::vector<Copy> copies;
  const Holdings& holdings = streams_.at(stream);
  for (const auto* place : {&holdings.chunk, &holdings.logged}) {
    for (const auto& [node, held] : *place) {
      if (position < held.from || position >= held.to()) continue;
      const std::size_t item = (position - held.from) / positions_per_item(stream);
      copies.push_back({node, held.hashes[item], position < held.firm_to});
    }
  }
  const auto firm = std::ranges::find(copies, true, &Copy::firm);
  bool differ = false;
  for (const Copy& copy : copies) {
    const bool equal = copy.hash == (firm == copies.end() ? copies.front() : *firm).hash;
    if (!equal && !copy.firm && firm != copies.end()) continue;
    differ |= !equal;
    if (std::ranges::count(have, copy.node) == 0) have.push_back(copy.node);
  }
  std::ranges::sort(have);
  if (differ) return {.reason = "the copies differ between " + names(have)};
  if (machines(have) >= 2) return {};
  const std::vector<NodeId> lack = lacking(stream, have);
  const std::string left = have.empty() ? "no good copy is left" : "the only good copy is on " + names(have);
  return {.copies = machines(have),
          .reason = lack.empty() ? left : fmt::format("missing or damaged on {}; {}", names(lack), left)};
}

void Checker::judge_chunk(StreamId stream, std::int64_t from, bool was_read) {
  Holdings& holdings = streams_[stream];
  std::vector<NodeId> listing;
  for (const auto& [node, range] : holdings.listed) {
    if (!was_read && from >= range.from && from < range.to) listing.push_back(node);
  }
  if (machines(listing) >= 2) return;
  const std::int64_t limit = stream == kLogStream ? result_.progress.entries : result_.progress.saved;
  const std::int64_t step = positions_per_item(stream);
  std::vector<Shortage>& shortages = holdings.shortages;
  for (std::int64_t position = from; position < std::min(from + kChunkPositions, limit); position += step) {
    Shortage found = judge_item(stream, position, listing);
    if (found.reason.empty()) continue;
    if (shortages.empty() || shortages.back().to != position || shortages.back().reason != found.reason)
      shortages.push_back({stream, position, position, found.copies, std::move(found.reason)});
    shortages.back().to = std::min(position + step, limit);
  }
  holdings.chunk.clear();
}

void Checker::judge_state(ModuleId module) {
  const std::vector<NodeId>& have = streams_[module].states;
  if (machines(have) >= 2 || result_.progress.saved == setup_.options.first_tick) return;
  result_.problems.push_back(fmt::format("module {}, state at tick {}: missing or damaged on {}",
                                         setup_.model.part_name(module), result_.progress.saved,
                                         names(lacking(module, have))));
}

RecordCheck Checker::check_all(Nanos reading_time) {
  const auto began = std::chrono::steady_clock::now();
  const ModuleId modules = setup_.model.part_count();
  read_logs();
  for (msg::Inspect chunk{setup_.options.first_tick, 0};
       chunk.tick < result_.progress.saved || chunk.entry < result_.progress.entries;
       chunk = {chunk.tick + kChunkPositions, chunk.entry + kChunkPositions}) {
    const bool read = (std::chrono::steady_clock::now() - began).count() < reading_time;
    if (read) read_chunks(chunk);
    judge_chunk(kLogStream, chunk.entry, read);
    for (ModuleId module = 0; module < modules; ++module) judge_chunk(module, chunk.tick, read);
  }
  result_.shortages = std::move(streams_[kLogStream].shortages);
  for (ModuleId module = 0; module < modules; ++module) {
    std::ranges::move(streams_[module].shortages, std::back_inserter(result_.shortages));
    judge_state(module);
  }
  return std::move(result_);
}

}  // namespace

RecordCheck check_record(const Setup& setup, Session& session, Nanos reading_time) {
  return Checker(setup, session).check_all(reading_time);
}

}  // namespace myelin
