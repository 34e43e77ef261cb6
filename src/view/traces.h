// Which values of a model's actuators and probes the view draws, and where the record has them.
#pragma once

#include <nlohmann/json.hpp>

#include "client/value_reader.h"

namespace myelin {

class Traces {
 public:
  // What pick() gave for a part's block, and how many of its ticks are saved: 0 if it has not been read.
  struct Picked {
    std::span<const float> values;
    Tick ticks = 0;
  };
  using Find = std::function<Picked(ModuleId part, Tick block)>;

  explicit Traces(const Model& model);

  // The actuators and then the probes, each with the names of its lines.
  nlohmann::ordered_json describe() const;
  std::size_t size() const { return traces_.size(); }
  std::size_t lines() const;
  // The drawn values of a part's block, line by line.
  std::vector<float> pick(ModuleId part, Tick first, const RecordBlock& block) const;
  // One trace over ticks [from, to): the offsets of the ticks that have a sample, and each line's values.
  nlohmann::ordered_json window(std::size_t trace, Tick from, Tick to, const Find& find) const;

 private:
  struct Column {
    const Probe* probe;  // none for an actuator
    std::size_t offset;  // within a tick of the part's values
    std::size_t row_width;
  };
  struct Input {
    ModuleId part;
    std::size_t column;
  };
  struct Line {
    std::string name;
    std::vector<Input> inputs;  // several only if parts' values must be joined
  };
  struct Trace {
    std::string name;
    const Probe* probe;
    std::size_t width;  // with the channels or neurons that are not drawn
    std::vector<Line> lines;
    std::string columns;  // what those are
  };

  void add(ValueReader::Kind kind, const ValueReader::Source& source, std::size_t most_lines);
  std::optional<std::uint32_t> last_row(const Probe* probe, Tick tick) const;

  const Model& model_;
  std::vector<Trace> traces_;
  std::vector<std::vector<Column>> columns_;  // by part
};

}  // namespace myelin
