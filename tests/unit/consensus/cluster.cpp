#include "cluster.h"

#include <fmt/core.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <numeric>
#include <utility>

#include "base/hash.h"

namespace myelin::consensus_test {
namespace {

Bytes padded(std::uint64_t value, std::size_t padding) {
  Bytes bytes(sizeof value + padding);
  std::memcpy(bytes.data(), &value, sizeof value);
  return bytes;
}

}  // namespace

void History::record(LogIndex index, ByteView entry) {
  if (index == size()) {
    entries_.emplace_back(entry.begin(), entry.end());
    digests_.push_back(hash(entry, digests_.back()));
  }
  if (index > size() || !std::ranges::equal(entry, entries_[index])) {
    throw Violation(fmt::format("entry {} differs from what was committed before", index));
  }
}

void History::check_snapshot(LogIndex next, ByteView snapshot) const {
  if (next > size() ||
      !std::ranges::equal(snapshot, padded(digests_[next], snapshot.size() - sizeof(Digest)))) {
    throw Violation(fmt::format("the snapshot at {} is wrong", next));
  }
}

void History::check_stored(const StoredLog& stored) {
  if (stored.first > 0) check_snapshot(stored.first, stored.snapshot);
  for (LogIndex index = stored.first; index < end_of(stored); ++index) {
    record(index, stored.entries[index - stored.first]);
  }
}

Application::Application(Host& host, LogOptions options, const Workload& workload, History& history)
    : host_(host),
      workload_(workload),
      history_(history),
      log_(ReplicatedLog::open(host, *this, std::move(options))) {}

Nanos Application::poll() {
  log_->set_patience(workload_.patience);
  const Nanos next = poll_log();
  const bool compacts = applied_ - compacted_ >= workload_.compact_every;
  if (compacts) {
    compacted_ = applied_;
    log_->compact(applied_, padded(history_.digest_before(applied_), workload_.snapshot_bytes));
  }
  if (leadership_ == 0 || workload_.entry_every == kNever) return compacts ? poll_log() : next;
  if (host_.now() >= propose_at_) {
    propose_at_ = host_.now() + workload_.entry_every;
    const std::uint64_t value = host_.random();
    const Bytes& entry = proposed_.emplace_back(padded(value, workload_.entry_bytes));
    workload_.fill_chance ? log_->propose_outlined(entry, padded(value, 0)) : log_->propose(entry);
  }
  return std::min(poll_log(), propose_at_);
}

Nanos Application::poll_log() {
  const Nanos next = log_->poll();
  if (std::exchange(leadership_, log_->leadership()) != leadership_ || leadership_ == 0) {
    proposed_.clear();
    just_applied_.clear();
  }
  for (const Bytes& entry : std::exchange(just_applied_, {})) {
    if (proposed_.empty() || proposed_.front() != entry)
      throw Violation("a leader applied what it did not propose");
    proposed_.pop_front();
  }
  return next;
}

std::optional<Bytes> Application::fill_in(ByteView outline) {
  if (draw() >= workload_.fill_chance.value()) return std::nullopt;
  Bytes entry(outline.begin(), outline.end());
  entry.resize(entry.size() + workload_.entry_bytes);
  if (draw() < workload_.wrong_fill_chance) ++entry.back();
  return entry;
}

void Application::apply(LogIndex index, const std::shared_ptr<const Bytes>& entry) {
  if (index != applied_++) throw Violation(fmt::format("entry {} came out of order", index));
  history_.record(index, *entry);
  just_applied_.push_back(*entry);
}

void Application::restore(LogIndex next, ByteView snapshot) {
  if (next <= applied_) throw Violation("a snapshot went backwards");
  history_.check_snapshot(next, snapshot);
  applied_ = compacted_ = next;
  ++restores_;
}

Cluster::Cluster(std::uint64_t seed, std::uint32_t nodes) : World(seed, nodes) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  network().on_refusal = [](const auto&, const auto&, const DecodeError& error) {
    throw Violation(error.what());
  };
}

void Cluster::start(NodeId node, bool founding, std::shared_ptr<const consensus::Marks> synced_as_voter) {
  LogOptions options{node, {0, 1, 2}, kFolder, kSalt, founding};
  options.synced_as_voter = std::move(synced_as_voter);
  for (NodeId named = 0; named < size(); ++named) options.names.push_back(fmt::format("n{}", named));
  (*this)[node].start(
      [&](Host& host) { return std::make_unique<Application>(host, options, workload, history); });
}

void Cluster::found() {
  for (NodeId node = 0; node < size(); ++node) start(node, true);
  if (!becomes_healthy()) throw Violation("the founders elect no leader");
}

void Cluster::isolate(NodeId node) {
  for (NodeId other = 0; other < size(); ++other) {
    network().cut(node, other);
    network().cut(other, node);
  }
}

void Cluster::rejoin(NodeId node) {
  for (NodeId other = 0; other < size(); ++other) {
    network().mend(node, other);
    network().mend(other, node);
  }
}

bool Cluster::replace_member(NodeId out, NodeId in) {
  const NodeId node = leader();
  if (node == kNoNode) return false;
  (*this)[node].wake();
  return log(node).replace_member(out, in);
}

void Cluster::retire(NodeId gone, std::initializer_list<NodeId> told) {
  for (const NodeId node : told) {
    log(node).retire(gone);
    (*this)[node].wake();
  }
}

NodeId Cluster::leader() {
  NodeId newest = kNoNode;
  std::uint64_t greatest = 0;
  for (NodeId node = 0; node < size(); ++node) {
    if (!(*this)[node].running() || (*this)[node].paused() || log(node).leadership() <= greatest) continue;
    newest = node;
    greatest = log(node).leadership();
  }
  return newest;
}

bool Cluster::healthy() {
  const NodeId node = leader();
  return node != kNoNode && std::ranges::all_of(log(node).members(), [&](NodeId member) {
           return voting(member) && log(member).members() == log(node).members();
         });
}

bool Cluster::becomes_healthy(Nanos within) {
  return run_until([&] { return healthy(); }, within);
}

bool Cluster::commits(LogIndex entries, Nanos within) {
  return run_until([&, goal = history.size() + entries] { return history.size() >= goal; }, within);
}

StoredLog Cluster::stored(const std::vector<NodeId>& nodes) {
  std::deque<sim::Disk> copies;
  std::vector<Files*> disks;
  disks.reserve(nodes.size());
  for (const NodeId node : nodes) disks.push_back(&copies.emplace_back((*this)[node].files().durable()));
  return read_stored_log(disks, kFolder, kSalt);
}

StoredLog Cluster::stored() {
  std::vector<NodeId> nodes(size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return stored(nodes);
}

}  // namespace myelin::consensus_test
