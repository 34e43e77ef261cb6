// The raster, the rates and the traces of a window of ticks. Of a live run it reads only the newest ticks, at
// a bounded rate, and only while a page asks.
#pragma once

#include <nlohmann/json.hpp>

#include "client/session.h"
#include "view/traces.h"

namespace myelin {

inline constexpr Tick kWindowTicks = 2048;

class SpikeSampler {
 public:
  explicit SpikeSampler(std::shared_ptr<const Setup> setup);

  // The neurons of a module that the raster shows: evenly spaced among the recorded ones.
  const std::vector<NeuronId>& shown(ModuleId module) const { return modules_[module].shown; }
  NeuronId recorded(ModuleId module) const { return modules_[module].recorded; }
  std::uint64_t bytes_read() const { return bytes_read_; }

  // The kWindowTicks before `to`, or before the saved mark if that is earlier. Throws RunError.
  nlohmann::ordered_json window(Session& session, Tick to);
  const Traces& traces() const { return traces_; }
  // One of those, over the window that ends at `to`. It reads nothing that window() has not.
  nlohmann::ordered_json trace(std::size_t index, Tick to);

 private:
  struct Module {
    NeuronId recorded = 0;
    std::vector<NeuronId> shown;
  };
  struct Dot {
    std::uint8_t tick;  // within the block
    std::uint8_t row;   // within `shown`
  };
  // What is kept of a part's block.
  struct Sample {
    Tick ticks = 0;  // 0: not read
    std::uint64_t spikes = 0;
    std::vector<Dot> dots;
    std::vector<float> traced;
  };

  void read_newest(Session& session, Tick saved);
  bool read(Session& session, Tick from, Tick to, ModuleId at_once, Nanos patience);
  void keep(ModuleId part, const ItemRange& piece);
  Tick first_lacking(ModuleId part, Tick from, Tick to) const;
  Tick window_start(Tick to) const;
  void forget_far_from(Tick tick);
  nlohmann::ordered_json describe(ModuleId module, Tick from, Tick to) const;

  std::shared_ptr<const Setup> setup_;
  std::vector<Module> modules_;
  ModuleId parts_;
  Traces traces_{setup_->model};
  std::mutex mutex_;
  std::map<Tick, std::vector<Sample>> blocks_;  // by first tick, then part
  Raster decoded_;
  std::atomic<std::uint64_t> bytes_read_ = 0;
  Tick affordable_blocks_ = 1;
  Nanos next_live_read_ = 0;
};

}  // namespace myelin
