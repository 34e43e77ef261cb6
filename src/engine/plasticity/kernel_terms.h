// What each rule tells its kernel for one pass.
#pragma once

#include <array>
#include <optional>
#include <variant>

#include "base/types.h"

namespace myelin::engine {

class Pairing;

// All that most synapses need to know of their target, in one load.
struct alignas(16) TargetRecord {
  float trace = 0;
  std::array<std::uint16_t, 6> spikes{};  // the newest first; see SpikeCodes
};

// An exponential code is the bits of a float from its 12th on.
inline constexpr int kCodeShift = 12;

// Of a row's visit. The last three mean what the rule's terms say.
struct RowTerms {
  std::uint32_t row = 0;
  std::uint32_t seed = 0;  // of its dither
  float scale = 0;
  std::uint32_t limits = 0;
  float depression = 0;
};

// Equal runs of slots.
struct Channels {
  std::uint32_t first_slot = 0;
  std::uint32_t width = 1;
};

// Tsodyks. `scale` is the share of the weight that is sent.
struct ScalingTerms {};

// STDP with exponential codes, for exponents of 0 or 1. `scale` takes a code to its pair's share, `limits` is
// the float that the stretch's codes are under, and `depression` takes a record's trace to its share.
struct CodedTerms {
  bool soft_plus = false;  // whether the exponent is 1
  bool soft_minus = false;
  std::uint32_t too_new = 0;  // codes under this float are of spikes that some stretch must not have
};

// Pairs with codes that count ticks. `scale` is the amplitude of a pair at the stretch's start, `limits` has
// the codes of its start and, in the high half, of its end, and `depression` takes a record's trace to its
// amplitude.
struct PairTerms {
  std::uint32_t untraced = 0;  // codes under this are of spikes that the traces lack
  float a_minus = 0;
  // Octaves in a tick, so negative.
  float plus_decay = 0;
  float minus_decay = 0;
  bool rough = false;  // whether decays need only be within 4e-6, as under numerics 1
};

// Any other STDP.
struct StdpTerms {
  PairTerms pairs;
  float mu_plus = 0;
  float mu_minus = 0;
};

// A channel's dopamine from the start of some tick until now, as in Modulation.
struct alignas(16) DopamineSince {
  float integral = 0;
  float variation = 0;
  std::uint32_t turns_before = 0;
  std::uint32_t turns_after = 0;  // that tick
};

// Only under numerics 1.
struct DopamineTerms {
  PairTerms pairs;
  float decay = 0;  // of eligibility
  Channels channels;
  const DopamineSince* table = nullptr;  // by channel and age
  std::uint32_t ages = 0;
  std::uint32_t arrival = 0;  // the codes of the pass's tick,
  std::uint32_t now = 0;      // and of age 0
};

// For synapses without a teacher's spike in their stretch. `scale` is what they gain, and `limits` the low
// bits of the stretch's start.
struct TeacherTerms {
  Channels channels;
  const std::uint32_t* last_lessons = nullptr;  // by channel, likewise
  std::uint32_t longest = 0;                    // that one can be after that start
};

// Two doubles that are loaded together.
struct alignas(16) DoublePair {
  double first = 0;
  double second = 0;
};

// A row's visit under a rule whose pairs only add up, in double precision. Times are those of SpikeLists.
struct SummedRow {
  std::int32_t from = 0;         // a target's spikes pair if they come after this time,
  std::int32_t to = 0;           // and no later than this
  std::int32_t plain_until = 0;  // a later spike does not pair, or is lacking in its target's trace
  std::int32_t to_entry = 0;     // from a spike's time to its entry in the table
  double scale = 0;              // of the entries' sum
  double trace_factor = 0;       // as in Pairing
  double a_minus = 0;            // 0 without a spike at the end
};

struct SummedTerms {
  const Pairing* pairing = nullptr;
  const SummedRow* rows = nullptr;
  const DoublePair* table = nullptr;  // whose first entry is 0
};

// Additive STDP. An entry is the decay from the stretch's start.
struct SummedStdpTerms {
  SummedTerms sums;
  double offset = 0;  // at an input
};

// What dopamine needs beside a SummedRow. Entries and moments are as in Modulation::tabulate().
struct DopamineRow {
  std::uint32_t first_moment = 0;
  std::uint32_t last_moment = 0;
  double left = 0;      // of an eligibility, after the stretch
  double per_left = 0;  // the inverse
  double scale = 0;     // of the sum of the entries' second halves
};

struct SummedDopamineTerms {
  SummedTerms sums;
  const DopamineRow* rows = nullptr;
  const DoublePair* moments = nullptr;
  std::optional<Channels> channels;  // if there are several
  std::uint32_t entries = 0;         // of each
};

using KernelTerms = std::variant<ScalingTerms, CodedTerms, StdpTerms, DopamineTerms, TeacherTerms,
                                 SummedStdpTerms, SummedDopamineTerms>;

// What a kernel needs for some due rows.
struct BulkTerms {
  std::vector<RowTerms> rows;
  KernelTerms rule;
  const TargetRecord* records = nullptr;  // by slot, from the synapses' first, if the rule has them
};

}  // namespace myelin::engine
