#pragma once

#include "client/block_reader.h"

namespace myelin {

// The saved values of probes or of actuators, without gaps.
class ValueReader {
 public:
  enum class Kind : std::uint8_t { kProbes, kActuators };
  // Gets the probe's or actuator's declared index, and a value for each of its neurons or channels.
  using Visit = std::function<void(Tick, std::uint32_t index, std::span<const float>)>;

  ValueReader(const RunFolder& folder, Kind kind, const Selection& selection);

  // Visits up to the end of a block: by tick, then module, then declared order. False at the end, which
  // comes at once if the selected modules have no such values. Throws RunError.
  bool visit_next(const Visit& visit);
  // Whether that would return within that time.
  bool wait(Nanos timeout) { return blocks_.wait(timeout); }

 private:
  // The values of a probe or an actuator that one part records.
  struct Share {
    ModuleId part;
    std::size_t offset;  // within a tick of the part's values
    std::size_t width;
  };
  struct Source {
    std::uint32_t index;
    std::vector<Share> shares;
  };
  using Sources = std::vector<Source>;

  static Sources sources_of(const Model& model, Kind kind, const Selection& selection);
  static std::vector<ModuleId> parts_holding(const Sources& sources);
  std::span<const float> values_of(const Share& share, Tick tick) const;

  Kind kind_;
  Sources sources_;
  BlockReader blocks_;
  BlockRow row_;
  std::vector<float> joined_;
};

}  // namespace myelin
