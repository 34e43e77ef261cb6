// What a model may hold. docs/guide/model.md states each of these.
#pragma once

#include <limits>
#include <string_view>

#include "base/types.h"

namespace myelin::limits {

// Parsed TOML takes up to 50 times the size of its text.
inline constexpr std::size_t kModelFileBytes = 64U << 20U;
inline constexpr std::size_t kSynapseFileBytes = std::size_t{4} << 30U;
inline constexpr std::size_t kNameLength = 100;
inline constexpr std::size_t kKeyParts = 16;

// In the whole model, which must also fit the largest message.
inline constexpr std::size_t kModules = 4096;
inline constexpr std::size_t kPopulations = 65'536;
inline constexpr std::size_t kProjections = 4'194'304;
inline constexpr std::size_t kGroupRanges = 4'194'304;  // a group counts once for each of its populations
inline constexpr std::size_t kProjectedRanges = 4 * kGroupRanges;  // likewise, in all projections
inline constexpr std::size_t kMatrixEntries = kModules * kModules;
inline constexpr std::size_t kOwnCells = 256;
inline constexpr std::size_t kOwnCellNodes = 1 << 20;       // a cell counts once for each of its populations
inline constexpr std::size_t kOwnCellNodeVisits = 1 << 23;  // in reading them, which then takes seconds
inline constexpr std::size_t kListedSynapses = 100'000'000;
inline constexpr std::size_t kArrayValues = 1U << 27U;
inline constexpr std::size_t kSensorChannels = 4096;  // of currents and levels

// In one sensor of rates or spikes.
inline constexpr std::size_t kSourceChannels = 1 << 20;
// In one sample of spikes, or of four bytes each in one intervention.
inline constexpr std::size_t kSampleValues = 1 << 22;

// In one module.
inline constexpr NeuronId kNeurons = 1U << 24U;
inline constexpr std::uint32_t kSteps = 100;          // in a tick
inline constexpr std::size_t kProbedValues = 16'384;  // likewise
inline constexpr std::size_t kActuatorChannels = 16'384;

// In one projection.
inline constexpr std::int64_t kDegree = 1 << 24;
inline constexpr std::uint32_t kModulatorChannels = 4096;  // of dopamine, each of which keeps a history
inline constexpr std::int64_t kKernelWeights = 1 << 22;
inline constexpr std::int64_t kSynapses = std::int64_t{1} << 34;
// On average. The engine counts a source's synapses in 32 bits, which leaves room for chance.
inline constexpr std::int64_t kSynapsesOfASource = 4'000'000'000;
inline constexpr std::int64_t kLearningSynapses = 4'000'000'000;  // likewise, in all

inline constexpr Tick kTick = Tick{1} << 61;  // or as many steps; sums of a few still fit

inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Both ends included.
struct Bounds {
  double least = 0;
  double most = 0;
  bool or_infinity = false;  // as a plain value, not within a distribution
  constexpr bool hold(double value) const {
    return (value >= least && value <= most) || (or_infinity && value == kInfinity);
  }
};

// Products of a few such numbers stay finite in single precision.
inline constexpr Bounds kAmplitude{-1e9, 1e9};  // weights, currents and gains
inline constexpr Bounds kPositive{1e-6, 1e12};  // time constants and capacitances
inline constexpr Bounds kVoltage{-1e9, 1e9};
inline constexpr Bounds kThreshold{kVoltage.least, kVoltage.most, true};
inline constexpr Bounds kOwnParameter{-1e30, 1e30};  // a run checks what comes of these
inline constexpr Bounds kRefractory{0, 60'000};
inline constexpr Bounds kSourceRate{0, 1000};
inline constexpr Bounds kStimulusRate{0, 1e8};
inline constexpr Bounds kProbability{0, 1};
inline constexpr Bounds kDeviation{0, 1e9};
inline constexpr Bounds kPairingTime{0.1, 1000};  // tau_plus and tau_minus
inline constexpr Bounds kSlowTime{0.1, 1e5};      // the other time constants of plasticity
inline constexpr Bounds kKernelTime{0, 1000};     // a teacher's onset and peak
inline constexpr double kLeastWeightBound = 1e-12;

// Names go unquoted into CSV, paths and groups.
constexpr bool is_valid_name(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-";
  return !name.empty() && name.size() <= kNameLength &&
         name.find_first_not_of(kAllowed) == std::string_view::npos;
}

}  // namespace myelin::limits
