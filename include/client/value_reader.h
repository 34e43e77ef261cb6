#pragma once

#include "client/block_reader.h"

namespace myelin {

// The saved values of probes or of actuators, without gaps.
class ValueReader {
 public:
  enum class Kind : std::uint8_t { kProbes, kActuators };
  // Gets the probe's or actuator's declared index, and a value for each of its neurons or channels.
  // A probe with `every` has such a row for each sample of the tick, or none: see Probe::sampled_step().
  using Visit = std::function<void(Tick, std::uint32_t index, std::span<const float>)>;

  ValueReader(const RunFolder& folder, Kind kind, const Selection& selection);

  // Visits up to the end of a block: by tick, then module, then declared order. False at the end, which
  // comes at once if the selected modules have no such values. Throws RunError.
  bool visit_next(const Visit& visit);
  // Whether that would return within that time.
  bool wait(Nanos timeout) { return blocks_.wait(timeout); }
  // The values in a row of a probe or an actuator that it visits.
  std::size_t width(std::uint32_t index) const;

  // The values of a probe or an actuator that one part records.
  struct Share {
    ModuleId part;
    std::size_t offset;  // within a tick of the part's values
    std::size_t width;   // of a row
  };
  struct Source {
    std::uint32_t index;
    std::vector<Share> shares;
  };
  using Sources = std::vector<Source>;

  static Sources sources_of(const Model& model, Kind kind, const Selection& selection);

 private:
  static std::vector<ModuleId> parts_holding(const Sources& sources);
  std::span<const float> values_of(const Share& share, Tick tick, std::uint32_t row) const;
  bool has_row(const Source& source, Tick tick, std::uint32_t row) const;

  std::shared_ptr<const Setup> setup_;
  Kind kind_;
  Sources sources_;
  BlockReader blocks_;
  BlockRow row_;
  std::vector<float> joined_;
};

}  // namespace myelin
