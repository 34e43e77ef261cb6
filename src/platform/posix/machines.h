// Which hosts are one machine, however they are written.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace myelin {

// Whether it is made of numbers but is no IP address as usually written, such as 10.0.0.010 or 127.1. The C
// library would read those in ways of its own.
bool is_ambiguous_address(const std::string& host);
// Whether it stands for every interface.
bool is_wildcard_address(const std::string& host);

// For each host, the index of the first on its machine. Two are on one if their texts are equal or they share
// an IP address. Names get two seconds to be looked up.
std::vector<std::uint32_t> machines_of(std::span<const std::string> hosts);

// The indices of those that name an address of this machine's network interfaces, other than the loopback
// device. A network namespace is a machine of its own.
std::vector<std::size_t> hosts_on_own_interfaces(std::span<const std::string> hosts);

}  // namespace myelin
