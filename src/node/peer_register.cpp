#include "node/peer_register.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "platform/record_file.h"
#include "protocol/roster.h"
#include "store/patience.h"

namespace myelin {
namespace {

constexpr const char* kPeersFile = "peers";

}  // namespace

PeerRegister::PeerRegister(Host& host, NodeIdentity& identity, Hooks hooks)
    : host_(host), identity_(identity), hooks_(std::move(hooks)) {
  read();
}

void PeerRegister::meet(const NodeSpec& node, std::span<const NodeSpec> listed_with) {
  if (identity_.specs.empty() || std::ranges::count(identity_.names, node.name) > 0 ||
      !host_.add_peer({node.host, node.port, node.name}))
    return;
  spdlog::info("node {} has been added to the cluster", node.name);
  const std::uint32_t machine = machine_among(identity_.specs, node, on_machine_of(node, listed_with));
  identity_.names.push_back(node.name);
  std::erase(record_.done_without, node.name);
  identity_.specs.emplace_back(node).machine = machine;
  hooks_.added(record_.added.emplace_back(identity_.specs.back()));
  changed_ = true;
}

void PeerRegister::correct_address(const NodeSpec& node, std::span<const NodeSpec> listed_with) {
  const auto met = std::ranges::find(record_.added, node.name, &NodeSpec::name);
  if (met == record_.added.end() || (met->host == node.host && met->port == node.port)) return;
  std::vector<NodeSpec> others = identity_.specs;
  std::erase_if(others, [&](const NodeSpec& other) { return other.name == node.name; });
  const std::uint32_t machine = machine_among(others, node, on_machine_of(node, listed_with));
  // Copies on one machine would count as two.
  if (machine != met->machine && std::ranges::count(others, machine, &NodeSpec::machine) > 0) {
    spdlog::warn("node {} has moved to another node's machine: start this one with the present file",
                 node.name);
    return;
  }
  spdlog::info("node {} is now at {}:{}", node.name, node.host, node.port);
  const NodeId peer = std::ranges::find(identity_.names, node.name) - identity_.names.begin();
  met->host = identity_.specs[peer].host = node.host;
  met->port = identity_.specs[peer].port = node.port;
  met->machine = identity_.specs[peer].machine = machine;
  hooks_.added(*met);
  host_.move_peer(peer, {node.host, node.port, node.name});
  changed_ = true;
}

void PeerRegister::set_retired(const std::string& name, bool retired) {
  if (std::ranges::count(identity_.names, name) == 0 ||
      retired == (std::ranges::count(record_.retired, name) > 0))
    return;
  retired ? record_.retired.push_back(name) : void(std::erase(record_.retired, name));
  hooks_.retired(name, retired);
  changed_ = true;
}

bool PeerRegister::is_added(const std::string& name) const {
  return std::ranges::count(record_.added, name, &NodeSpec::name) > 0 &&
         std::ranges::count(record_.retired, name) == 0;
}

bool PeerRegister::is_missed(const std::string& name) const {
  return !identity_.is_local && std::ranges::count(identity_.names, name) == 0 &&
         std::ranges::count(record_.done_without, name) == 0;
}

std::vector<NodeSpec> PeerRegister::missed_members(const ReplicaState& log,
                                                   std::span<const NodeSpec> nodes) const {
  std::vector<NodeSpec> missed;
  std::ranges::copy_if(nodes, std::back_inserter(missed), [&](const NodeSpec& node) {
    return log.has_log() && !log.over_at_end && std::ranges::count(log.members, node.name) > 0 &&
           std::ranges::count(log.written_off, node.name) == 0 && is_missed(node.name);
  });
  return missed;
}

void PeerRegister::do_without(const std::string& name) {
  if (!is_missed(name)) return;
  record_.done_without.push_back(name);
  changed_ = true;
}

std::vector<NodeSpec> PeerRegister::in_service() const {
  std::vector<NodeSpec> nodes = missed_members_;
  for (Peer peer = 0; peer < identity_.names.size(); ++peer) {
    if (std::ranges::count(record_.retired, identity_.names[peer]) == 0)
      nodes.push_back(identity_.specs.empty() ? NodeSpec{identity_.names[peer]} : identity_.specs[peer]);
  }
  return nodes;
}

void PeerRegister::read() {
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [](Files& files) {
        const Bytes file = files.read_if_there(kPeersFile);
        const auto record = single_record(file, FileKind::kSetup, 0);
        return record ? decode<Record>(*record) : Record();
      },
      [this](const Record& stored, const std::string& error) {
        complete_ = error.empty();
        next_try_ = host_.now() + (complete_ ? 0 : kRetryTime);
        if (complete_) recall(stored);
      });
}

// Once the node's own file lists an added node, only that file keeps it known.
void PeerRegister::recall(const Record& stored) {
  for (const NodeSpec& node : stored.added) {
    if (std::ranges::count(stored.retired, node.name) == 0) meet(node, stored.added);
  }
  for (const std::string& name : stored.retired) {
    set_retired(name, true);
    do_without(name);
  }
  for (const std::string& name : stored.done_without) do_without(name);
  changed_ = encode(record_) != encode(stored);
}

void PeerRegister::write() {
  changed_ = false;
  lifeline_.on_disk(
      host_, DiskLane::kArchive,
      [file = single_record_file(FileKind::kSetup, encode(record_), 0)](Files& files) {
        files.replace(kPeersFile, file);
        return true;
      },
      [this](bool written, const std::string& /*error*/) {
        changed_ |= !written;
        next_try_ = host_.now() + (written ? 0 : kRetryTime);
      });
}

Nanos PeerRegister::poll() {
  if (complete_ && !changed_) return kNever;
  if (host_.now() >= next_try_) {
    next_try_ = kNever;
    complete_ ? write() : read();
  }
  return next_try_;
}

}  // namespace myelin
