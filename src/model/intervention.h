// A change that is made to a running model from outside. It is an input, and travels as a sensor's sample
// does.
#pragma once

#include <set>
#include <span>

#include "model/projection_change.h"

namespace myelin {

// Puts the whole model back as it began.
struct Reset {
  static constexpr const char* kWeights = "weights";
  std::set<std::string> kept;         // kWeights, and variables of cells
  std::optional<std::uint64_t> seed;  // with which the noise begins again
  MYELIN_FIELDS(kept, seed)
};

struct Intervention {
  // By parameter or variable: one value for all of the group's neurons, or one for each.
  using Values = std::map<std::string, std::vector<double>>;
  enum class Kind : std::uint8_t { kSet, kSilence, kProjection, kReset };
  Kind kind = Kind::kSet;
  // Its ranges ascend and lie within one population each, but need not adjoin. For kProjection, its
  // targets. For kReset, none.
  Group group;
  Values values;  // kSet
  // kSet, of SpikeSourceArrays: none, or the steps that replace each neuron's.
  std::vector<std::vector<Step>> spike_ticks;
  // kSilence. 0 ends a lesion, and none makes it last.
  std::optional<Tick> duration;
  // Not for kSilence. The step within its tick from which it acts.
  std::uint32_t step = 0;
  std::optional<ProjectionChange> change;  // kProjection
  std::optional<Reset> reset;              // kReset
  // kSet. A *course*: values that follow, each so many steps after its own, ascending. An intervention for
  // each would take a hundred times as long to send.
  std::vector<std::pair<std::uint32_t, Values>> course;
  static constexpr std::size_t kFixedFields = 5;
  MYELIN_FIELDS(kind, group, values, spike_ticks, duration, step, change, reset, course)
};

// The index, among the sensors, of the one that takes it. Throws InputError.
std::uint32_t sensor_for(const Intervention& intervention, const Model& model);
bool takes(const Sensor& sensor, const Intervention& intervention);
// Such as "the interventions of module v1", for a sensor that takes some.
std::string describe_interventions(const Sensor& sensor, const Model& model);
// Some of a group's neurons, by ascending index within it. Throws InputError.
Group picked(const Group& group, std::span<const std::int64_t> indices);

// What is wrong with it. Empty if nothing is.
std::string fault_in(const Intervention& intervention, const Model& model);
// As in whole_ticks.h, for one without a fault. Own cells have no times, whatever their parameters are
// called.
void snap_times(Intervention& intervention, const Model& model);
// Such as "set v1.exc[0:10] i_offset=0.5" or "silence v1.inh for 200".
std::string describe(const Intervention& intervention, const Model& model);

// A stamp's upper half names the program that sent it, and the lower counts that program's calls.
inline constexpr unsigned kStampCountBits = 32;
constexpr std::uint64_t sender_of(std::uint64_t stamp) { return stamp >> kStampCountBits; }

// As a sample's values, which are only its bits.
std::vector<float> pack_intervention(const Intervention& intervention, std::uint64_t stamp);
// These throw DecodeError. The second takes any number of them, one after the other.
std::uint64_t stamp_of(std::span<const float> packed);
std::vector<Intervention> unpack_interventions(std::span<const float> packed);

}  // namespace myelin
