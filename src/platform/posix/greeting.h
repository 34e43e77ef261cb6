// The first message in each direction of a connection.
#pragma once

#include <string>

#include "platform/host.h"

namespace myelin::posix {

inline constexpr std::uint32_t kTransportVersion = 4;
inline constexpr std::size_t kMaxGreetingBytes = 256;

// The error of a connection to a node of another release has these words.
inline constexpr std::string_view kRunsAnotherRelease = "it runs myelin";

// Each side numbers the nodes by its own cluster file, so only the names say who is who.
// Every release must be able to read this, so it takes no more fields.
struct Greeting {
  std::uint32_t version = kTransportVersion;
  NodeId from = kNoNode;  // kNoNode is a client
  NodeId to = kNoNode;    // the receiver's packets must bear this number. kNoNode: the sender has none for it
  Channel channel = Channel::kUrgent;
  std::uint64_t incarnation = 0;  // of the sender's process
  std::uint64_t serial = 0;       // rises with each greeting of an incarnation
  std::string from_name;
  std::string to_name;
  std::string release = MYELIN_VERSION;
  MYELIN_FIELDS(version, from, to, channel, incarnation, serial, from_name, to_name, release)

  bool is_of_this_release() const { return version == kTransportVersion && release == MYELIN_VERSION; }
};

}  // namespace myelin::posix
