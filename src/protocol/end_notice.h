#pragma once

#include "protocol/messages.h"

namespace myelin {

// The generation that added the last of those entries. A founding that has added none may have died halfway,
// and so does not count.
inline std::uint32_t generation_of(const Progress& progress, std::span<const Founding> foundings) {
  std::uint32_t generation = 0;
  for (const Founding& founding : foundings) {
    if (progress.entries > founding.entries) generation = founding.generation;
  }
  return generation;
}

// One of a run's ends. Entries of different generations do not compare.
struct EndNotice {
  std::uint32_t generation = 0;
  msg::Ended at;

  static EndNotice of(const Progress& over, std::span<const Founding> foundings) {
    return {generation_of(over, foundings), {over.entries, over.clock}};
  }
  Bytes message(RunId run) const { return encode_envelope({run, at, generation}); }
};

}  // namespace myelin
