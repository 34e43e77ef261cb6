// Before a run, all of a cluster's nodes measure themselves and each other at once, under load.
#pragma once

#include <string>

#include "base/types.h"

namespace myelin {

struct RoundTrips {
  std::string peer;
  Nanos typical = 0;  // the median
  Nanos tail = 0;     // nine in ten are quicker
  MYELIN_FIELDS(peer, typical, tail)
};

// `samples` must not be empty.
RoundTrips summarize_round_trips(std::string peer, std::vector<Nanos> samples);

struct SpeedProbe {
  float speed = 0;   // the ticks of a small built-in model that one thread computes in a second
  Nanos wake = 0;    // nine in ten sleeping threads begin less late than this
  float stolen = 0;  // the share of the machine's time that its host gave to others
  MYELIN_FIELDS(speed, wake, stolen)
};

struct NodeSurvey {
  SpeedProbe probe;
  std::vector<RoundTrips> peers;
  std::int64_t memory = 0;     // the bytes that the node may use, or 0 if that is not known
  std::int64_t free_disk = 0;  // likewise
  float lost_before = 0;       // as in Conditions
  MYELIN_FIELDS(probe, peers, memory, free_disk, lost_before)
};

namespace msg {

// Any node sends it straight back.
struct Ping {
  Nanos sent = 0;
  bool back = false;
  MYELIN_FIELDS(sent, back)
};

}  // namespace msg
}  // namespace myelin
