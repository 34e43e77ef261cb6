#include "protocol/survey_messages.h"

#include <algorithm>

namespace myelin {

RoundTrips summarize_round_trips(std::string peer, std::vector<Nanos> samples) {
  std::ranges::sort(samples);
  return {std::move(peer), samples[samples.size() / 2], samples[samples.size() * 9 / 10]};
}

}  // namespace myelin
