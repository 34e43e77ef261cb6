// The file that names a cluster's nodes, and the key that they share.
#pragma once

#include <filesystem>
#include <optional>

#include "platform/posix/posix_host.h"
#include "protocol/plan.h"

namespace myelin {

// How a node is started.
struct NodeLaunch {
  std::vector<std::string> command;  // runs this program on the node's machine; empty without a template
  std::string data;                  // the node's data folder there
};

struct ClusterFile {
  std::vector<NodeSpec> nodes;  // `threads` is 0 where the file gives none
  std::filesystem::path key_file;
  Bytes key;                         // empty if start_nodes() is yet to make it
  std::filesystem::path file;        // absolute
  std::vector<NodeLaunch> launches;  // by node
  float usual_speed = 0;             // of the speed probe on the median node, once they have been surveyed
  bool exclusive = false;            // a run takes all nodes, unless it is told how many

  bool can_launch() const {
    return std::ranges::any_of(launches, [](const NodeLaunch& launch) { return !launch.command.empty(); });
  }
};

// "host:port" or "[IPv6]:port". Nothing if it is neither.
std::optional<Address> parse_address(const std::string& text);
std::string address_text(const Address& address);
std::vector<Address> addresses_of(const std::vector<NodeSpec>& nodes);

// Absolute, and independent of any folder that it leaves by "..". Links after the last of those are kept.
std::filesystem::path direct_path(const std::filesystem::path& path);

// Throws InputError, as "FILE:LINE: cause".
ClusterFile read_cluster_file(const std::filesystem::path& file);
// The same without the nodes' machines, which take a wait for the name server.
ClusterFile read_cluster_addresses(const std::filesystem::path& file);
std::string cluster_file_text(const std::vector<NodeSpec>& nodes, const std::string& key_file);

}  // namespace myelin
