// The input log: entry by entry, or as the inputs that it holds.
#pragma once

#include <map>

#include "client/stream_reader.h"

namespace myelin {

class LogReader {
 public:
  // With `follow` it goes on until the run ends, and otherwise through progress().recorded().
  LogReader(const RunFolder& folder, bool follow);
  // Through progress().entries, for timings: the last save is published after the run's end.
  static LogReader with_upkeep(const RunFolder& folder);

  // Another, which begins at this one's next entry and does not follow.
  LogReader branch() const { return branch_at(position_); }
  LogReader branch_at(std::int64_t position) const { return {reader_, position, progress().recorded()}; }

  // As it was when the reader was made.
  const Progress& progress() const { return reader_.progress(); }
  // Of the next entry.
  std::int64_t position() const { return position_; }
  // Nothing at the end. Throws RunError.
  std::optional<Entry> next();
  // Whether next() would return within that time.
  bool wait(Nanos timeout) { return index_ < piece_.items.size() || reader_.wait(stream_, timeout); }

 private:
  LogReader(StreamReader reader, std::int64_t from, std::int64_t to);

  StreamReader reader_;
  StreamReader::Handle stream_;
  ItemRange piece_;
  std::size_t index_ = 0;
  std::int64_t position_ = 0;
};

struct Input {
  std::uint32_t sensor = 0;
  Sample sample;
  bool late = false;
};

// Gives back their values to the samples that the log stores as repeats. It must see all, in order.
class Repeats {
 public:
  explicit Repeats(const Model& model) : model_(model), last_(model.sensors.size()) {}
  void fill_in(Input& input);

 private:
  const Model& model_;
  std::vector<std::vector<float>> last_;  // by sensor
};

// The accepted samples and late markers by tick, then sensor. A tick has at most one for each sensor,
// but any number of interventions, in the order in which they act.
class InputReader {
 public:
  // Through all that is sealed now, which may reach past the run's end.
  explicit InputReader(const RunFolder& folder);

  const Progress& progress() const { return passes_.front().log.progress(); }
  // Nothing at the end. Throws RunError.
  std::optional<Input> next();

 private:
  // A marker may be logged at any time after its tick's seal. So each pass through the log takes the inputs
  // that lag by so much, and the later ones go ahead: the samples in between need not wait in memory.
  enum class Lag : std::uint8_t { kLittle, kSome, kUsual, kAny };
  struct Pass {
    Lag lag;
    LogReader log;
    std::vector<Tick> sealed;
    Tick saved = 0;         // before the last Save, which a marker's leader may not have applied yet
    std::int64_t late = 0;  // markers so far, of any lag
    bool done = false;

    Tick oldest(Lag of, Tick seal) const;
    // It has read all of its inputs before this tick.
    Tick complete() const;
  };
  using Place = std::tuple<Tick, std::uint64_t, std::uint64_t>;

  // Only so many values of the passes that go ahead are kept. The others are read again when they are due.
  struct Waiting {
    Input input;
    std::int64_t entry = 0;
    std::size_t index = 0;     // among its accepted or its late ones
    std::size_t budgeted = 0;  // its values, if they count as such
  };

  void read(Pass& pass);
  void read_left_out(Tick due);

  std::shared_ptr<const Setup> setup_;
  std::vector<Pass> passes_;
  Repeats repeats_{setup_->model};
  std::vector<std::multimap<Place, Waiting>> waiting_;  // by sensor
  std::multimap<Tick, Waiting*> left_out_;
  std::size_t values_ahead_ = 0;
};

}  // namespace myelin
