#include "platform/posix/machines.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <asio/executor_work_guard.hpp>
#include <cstring>
#include <list>
#include <map>
#include <numeric>

#include "platform/posix/name_lookup.h"

namespace myelin {
namespace {

using Ip = asio::ip::address;

constexpr auto kLookUpTime = std::chrono::seconds(2);

Ip canonical(const Ip& address) {
  if (address.is_v4()) return address;
  if (address.to_v6().is_v4_mapped()) return asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6());
  return address.is_loopback() ? Ip(asio::ip::address_v4::loopback()) : address;
}

// Those on the loopback device stand for machines in a trial.
std::vector<Ip> own_addresses(bool with_loopback_device = true) {
  std::vector<Ip> own;
  if (with_loopback_device) own.emplace_back(asio::ip::address_v4::loopback());
  ifaddrs* interfaces = nullptr;
  if (::getifaddrs(&interfaces) != 0) return own;
  for (const ifaddrs* each = interfaces; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    if (!with_loopback_device && (each->ifa_flags & IFF_LOOPBACK) != 0) continue;
    asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), each->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    if (!endpoint.address().is_loopback()) own.push_back(endpoint.address());
  }
  ::freeifaddrs(interfaces);
  return own;
}

// On its own machine a name often stands for one of these, and elsewhere for a real address.
bool means_this_machine(const Ip& address) {
  return address == asio::ip::address_v4::loopback() || address == asio::ip::make_address("127.0.1.1");
}

std::map<std::string, std::vector<Ip>> addresses_by_host(std::span<const std::string> hosts) {
  std::map<std::string, std::vector<Ip>> known;
  asio::io_context io;
  std::list<posix::NameLookup> lookups;
  std::size_t answers = 0;
  for (const std::string& host : hosts) {
    const auto [place, is_new] = known.try_emplace(host);
    if (!is_new) continue;
    std::vector<Ip>& addresses = place->second;
    if (const auto literal = posix::literal_address(host)) {
      addresses.push_back(canonical(*literal));
      continue;
    }
    const auto found = [&](std::error_code /*error*/, const posix::NameLookup::Endpoints& endpoints) {
      for (const auto& endpoint : endpoints) addresses.push_back(canonical(endpoint.address()));
      if (std::ranges::any_of(addresses, means_this_machine))
        std::ranges::copy(own_addresses(), std::back_inserter(addresses));
      if (++answers == lookups.size()) io.stop();
    };
    lookups.emplace_back(io.get_executor(), Address{host}, found);
  }
  const auto awaited = asio::make_work_guard(io);
  if (!lookups.empty()) io.run_for(kLookUpTime);
  return known;
}

}  // namespace

bool is_ambiguous_address(const std::string& host) {
  in_addr ignored{};
  return !posix::literal_address(host) && (::inet_aton(host.c_str(), &ignored) != 0 ||
                                           host.find_first_not_of("0123456789.") == std::string::npos);
}

bool is_wildcard_address(const std::string& host) {
  const auto literal = posix::literal_address(host);
  return literal && canonical(*literal).is_unspecified();
}

std::vector<std::uint32_t> machines_of(std::span<const std::string> hosts) {
  const auto addresses = addresses_by_host(hosts);
  std::vector<std::uint32_t> machines(hosts.size());
  std::iota(machines.begin(), machines.end(), 0);
  std::map<std::string, std::uint32_t> first_with;  // a text or an address
  for (std::uint32_t index = 0; index < hosts.size(); ++index) {
    const auto join_at = [&](const std::string& mark) {
      const std::uint32_t own = machines[index];
      const std::uint32_t other = machines[first_with.try_emplace(mark, index).first->second];
      if (own != other) std::ranges::replace(machines, std::max(own, other), std::min(own, other));
    };
    join_at(hosts[index]);
    for (const Ip& address : addresses.at(hosts[index])) join_at(address.to_string());
  }
  return machines;
}

std::vector<std::size_t> hosts_on_own_interfaces(std::span<const std::string> hosts) {
  const std::vector<Ip> own = own_addresses(false);
  const auto addresses = addresses_by_host(hosts);
  std::vector<std::size_t> found;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (std::ranges::find_first_of(own, addresses.at(hosts[index])) != own.end()) found.push_back(index);
  }
  return found;
}

}  // namespace myelin
