// A run's nodes, and which of them are to hold each module.
#pragma once

#include <array>
#include <string>

#include "base/types.h"

namespace myelin {

inline constexpr unsigned kMaxThreads = 1024;
inline constexpr Nanos kDefaultLead = 8 * kMillisecond;
inline constexpr float kLeastSpeed = 0.5;
inline constexpr float kMostSpeed = 1.5;

// What a machine did under load, just before the run.
struct Conditions {
  float round_trip_ms = 0;    // the median, to a machine like itself: a pair's is the mean of its ends'
  float tail_ms = 0;          // nine in ten such round trips are quicker
  float wake_ms = 0;          // nine in ten sleeping threads begin less late
  float stolen = 0;           // the share of its time that its host gave to others
  float from_command_ms = 0;  // the round trip from the machine that started the run, as its sensors do
  float lost_before = 0;      // the share of its time that it lost in the last minutes of earlier runs
  MYELIN_FIELDS(round_trip_ms, tail_ms, wake_ms, stolen, from_command_ms, lost_before)
  static constexpr std::size_t kFixedFields = 5;
  static constexpr std::array kFigures = {&Conditions::round_trip_ms,   &Conditions::tail_ms,
                                          &Conditions::wake_ms,         &Conditions::stolen,
                                          &Conditions::from_command_ms, &Conditions::lost_before};

  bool measured() const { return round_trip_ms > 0; }
};

struct NodeSpec {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  std::uint32_t threads = 1;
  std::string zone;
  std::uint32_t machine = 0;  // nodes with the same number fail together
  float speed = 1;            // of a thread, against the cluster's usual one
  bool retired = false;       // in a client: it does without this node of the run. Not stored
  // Only because its cluster file lacks the name. That gives the node up only if the other nodes have retired
  // it.
  bool unlisted = false;
  Conditions conditions;
  double memory = 0;     // the bytes that it may use, if a survey has found them. Not stored
  double free_disk = 0;  // likewise, in its data folder
  bool taken = false;    // in a `resume`: an outsider that the run may not take in. Not stored
  MYELIN_FIELDS(name, host, port, threads, zone, machine, speed, conditions)

  double power() const { return threads * double{speed}; }
};

// A module's two holders, on different machines. With one computing copy, the first computes.
using Homes = std::vector<NodeId>;

struct Plan {
  std::vector<Homes> homes;      // by module
  std::vector<double> work;      // by module: the cores that one copy takes in real time, on average
  std::vector<NodeId> members;   // of the input log: three, on different machines
  std::vector<double> bytes;     // by module: of a computing copy. Empty in a run of store format 1
  double one_way_ms = 0;         // between two usual nodes, which decides the links' batches
  std::uint32_t departures = 3;  // in every three ticks, of the links that are sent by a timetable
  bool crowded = false;          // with messages, so a departure waits even for a module that lacks inputs
  bool relayed = false;          // long links ride on the messages of short ones: see routes.h
  bool one_sided = false;        // while all is well, a node hears only the copies of its own side
  static constexpr std::size_t kFixedFields = 5;
  MYELIN_FIELDS(homes, work, members, bytes, one_way_ms, departures, crowded, relayed, one_sided)
};

}  // namespace myelin
