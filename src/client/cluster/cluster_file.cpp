#include "client/cluster/cluster_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <sstream>

#include "base/errors.h"
#include "base/text.h"
#include "client/cluster/key_file.h"
#include "model/toml_field.h"
#include "model/wording.h"
#include "platform/posix/machines.h"

namespace myelin {
namespace {

void read_address(const Field& field, NodeSpec& node) {
  const std::optional<Address> address = parse_address(field.text());
  if (!address) {
    field.must_be(R"("host:port" or "[IPv6]:port", with a port from 1 to 65535, and in an IPv4 address four )"
                  "numbers without leading zeros");
  }
  node.host = address->host == "localhost" ? "127.0.0.1" : address->host;
  node.port = address->port;
  if (is_wildcard_address(node.host)) field.must_be("one at which the other nodes reach it");
}

// Names and hosts hold nothing that a shell would interpret, so they are safe even behind ssh.
std::string fill_in(const Field& word, const NodeSpec& node) {
  static const std::regex kHost(R"(\{host\})");
  static const std::regex kName(R"(\{name\})");
  std::string filled =
      std::regex_replace(std::regex_replace(word.text(), kHost, node.host), kName, node.name);
  if (filled.find_first_of("{}") != std::string::npos) {
    word.must_be("text with no braces but those of the placeholders {host} and {name}");
  }
  if (filled.starts_with('-') && !word.text().starts_with('-')) {
    word.fail(
        fmt::format("for node {} this is {}, which would pass for an option", node.name, in_quotes(filled)));
  }
  return filled;
}

// A node's own keys come before those at the top of the file.
NodeLaunch read_launch(const Field& root, const Field& table, const NodeSpec& node) {
  const auto find = [&](std::string_view key) { return table.find(key) ? table.find(key) : root.find(key); };
  const std::optional<Field> words = find("launch");
  const std::optional<Field> data = find("data");
  NodeLaunch launch;
  if (!words) {
    if (data) data->fail(fmt::format("data is for a launch template, and node {} has none", node.name));
    return launch;
  }
  for (const Field& word : words->items(R"(a command's words, such as ["ssh", "{host}", "myelin"])")) {
    launch.command.push_back(fill_in(word, node));
  }
  if (launch.command.empty()) return launch;
  if (!data) words->fail("launch needs data, the folder in which nodes make their data folders");
  if (data->text().empty() || data->text().find_first_of("~$") == 0 ||
      data->text().find('{') != std::string::npos) {
    data->must_be("a plain path: nothing in it is expanded, and each node adds its own name");
  }
  launch.data = std::filesystem::path(data->text()) / node.name;
  return launch;
}

NodeSpec read_node(const Field& table, const std::vector<NodeSpec>& earlier) {
  table.allow_only({"name", "address", "threads", "zone", "launch", "data"});
  NodeSpec node{.name = table.at("name").name(), .threads = 0};
  read_address(table.at("address"), node);
  if (const auto threads = table.find("threads")) node.threads = threads->whole(1, kMaxThreads);
  if (const auto zone = table.find("zone")) node.zone = zone->text();

  for (const NodeSpec& other : earlier) {
    if (other.name == node.name) table.at("name").fail("there is already a node " + in_quotes(node.name));
    if (other.host == node.host && other.port == node.port)
      table.at("address").fail("this is also the address of " + other.name);
  }
  return node;
}

void number_machines(std::vector<NodeSpec>& nodes) {
  std::vector<std::string> hosts(nodes.size());
  std::ranges::transform(nodes, hosts.begin(), &NodeSpec::host);
  for (NodeId node = 0; const std::uint32_t machine : machines_of(hosts)) nodes[node++].machine = machine;
}

}  // namespace

std::optional<Address> parse_address(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  if (colon == std::string::npos) return {};
  const auto port = parse_number<std::uint16_t>(text.substr(colon + 1));
  if (!port || *port == 0) return {};
  Address address{text.substr(0, colon), *port};

  std::string& host = address.host;
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const auto allowed = [&](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_' || (bracketed && (c == ':' || c == '%'));
  };
  if (host.empty() || !std::ranges::all_of(host, allowed) || is_ambiguous_address(host)) return {};
  // What follows a % names an interface, and keeps its case.
  std::transform(host.begin(), std::ranges::find(host, '%'), host.begin(),
                 [](unsigned char c) { return std::tolower(c); });
  return address;
}

std::string address_text(const Address& address) {
  const bool bracketed = address.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", bracketed ? "[" + address.host + "]" : address.host, address.port);
}

std::vector<Address> addresses_of(const std::vector<NodeSpec>& nodes) {
  std::vector<Address> addresses;
  addresses.reserve(nodes.size());
  for (const NodeSpec& node : nodes)
    addresses.push_back({node.host, node.retired ? std::uint16_t{0} : node.port, node.name});
  return addresses;
}

std::filesystem::path direct_path(const std::filesystem::path& path) {
  std::filesystem::path direct;
  for (const std::filesystem::path& step : absolute(path)) {
    direct /= step;
    std::error_code unreadable;
    if (step == "..") direct = weakly_canonical(direct, unreadable);
    if (unreadable) return absolute(path);
  }
  return direct;
}

ClusterFile read_cluster_addresses(const std::filesystem::path& file) {
  const toml::table document = parse_toml(read_toml_text(file), file);
  const Field root(document, "the cluster file");
  root.allow_only({"key_file", "launch", "data", "exclusive", "node"});
  ClusterFile cluster{.file = direct_path(file)};
  if (const auto exclusive = root.find("exclusive")) cluster.exclusive = exclusive->boolean();
  for (const Field& table : root.tables("node")) {
    if (cluster.nodes.size() == kMaxNodes) table.fail(past_limit(kMaxNodes, "nodes"));
    cluster.nodes.push_back(read_node(table, cluster.nodes));
    cluster.launches.push_back(read_launch(root, table, cluster.nodes.back()));
  }
  const Field key_file = root.at("key_file");
  cluster.key_file = direct_path(cluster.file.parent_path() / key_file.text());
  if (cluster.can_launch() && !exists(cluster.key_file)) return cluster;
  try {
    cluster.key = read_key(cluster.key_file);
  } catch (const InputError& error) {
    key_file.fail(fmt::format("{}; `myelin keygen FILE` makes a key", error.what()));
  }
  return cluster;
}

ClusterFile read_cluster_file(const std::filesystem::path& file) {
  ClusterFile cluster = read_cluster_addresses(file);
  number_machines(cluster.nodes);
  return cluster;
}

std::string cluster_file_text(const std::vector<NodeSpec>& nodes, const std::string& key_file) {
  toml::array tables;
  for (const NodeSpec& node : nodes) {
    toml::table table{{"name", node.name}, {"address", address_text({node.host, node.port})}};
    if (node.threads != 0) table.insert("threads", node.threads);
    if (!node.zone.empty()) table.insert("zone", node.zone);
    tables.push_back(std::move(table));
  }
  std::ostringstream text;
  text << toml::table{{"key_file", key_file}, {"node", std::move(tables)}} << '\n';
  return text.str();
}

}  // namespace myelin
