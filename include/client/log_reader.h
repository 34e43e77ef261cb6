// The input log: entry by entry, or as the inputs that it holds.
#pragma once

#include <functional>
#include <map>

#include "client/stream_reader.h"

namespace myelin {

class LogReader {
 public:
  // With `follow` it goes on until the run ends, and otherwise through progress().recorded().
  LogReader(const RunFolder& folder, bool follow);
  // Through progress().entries, for timings: the last save is published after the run's end.
  static LogReader with_upkeep(const RunFolder& folder);

  // Each of these is for a reader that has not begun. It then leaves out most of the other entries.
  // Those from the Save that reaches that tick on.
  void narrow_to_saves(Tick from);
  // Those with an input for ticks [from, to), and the Saves of those ticks.
  void narrow_to_inputs(Tick from, Tick to);
  // Those that are newer than progress().
  void narrow_to_news() { window_ = {.from = progress().recorded()}; }
  void stop_following() { end_ = progress().recorded(); }

  // Another, which begins at this one's next entry and does not follow.
  LogReader branch() const;
  // Another, for every one of these entries.
  LogReader branch(EntrySpan entries) const { return {reader_, first_tick_, entries}; }

  Tick first_tick() const { return first_tick_; }
  // As it was when the reader was made.
  const Progress& progress() const { return reader_.progress(); }
  void require_inputs(Tick to) const { reader_.require_inputs(to); }
  // No entry before it is still to come.
  std::int64_t position() const { return position_; }
  // Nothing at the end. Throws RunError.
  std::optional<Entry> next();
  // Whether next() would return within that time.
  bool wait(Nanos timeout);
  // In place of next(), for the whole log. Other threads decode it meanwhile, and drop the samples' values.
  void visit_without_values(const std::function<void(const Entry&)>& visit);

 private:
  // The entries from a position until the saved mark has passed a tick, and some others.
  struct Window {
    std::int64_t from = 0;
    Tick last_mark = kNoEnd;
    std::vector<EntrySpan> others;
  };

  LogReader(StreamReader reader, Tick first_tick, EntrySpan entries);
  // Moves to the next entry of the window. False if there is none.
  bool seek();

  StreamReader reader_;
  Tick first_tick_;
  std::int64_t position_ = 0;
  std::int64_t end_;
  Window window_;
  StreamReader::Handle stream_;
  ItemRange piece_;
  std::size_t index_ = 0;
};

struct Input {
  std::uint32_t sensor = 0;
  Sample sample;
  bool late = false;
};

// Gives back their values to the samples that the log stores as repeats. It may begin anywhere in the log,
// and must see all samples from there on, in order.
class Repeats {
 public:
  explicit Repeats(const Model& model) : model_(model), last_(model.sensors.size()) {}
  // The input is in that entry, and comes after those accepted for the ticks before `tick`.
  void fill_in(Input& input, const LogReader& log, std::int64_t entry, Tick tick);
  void begin_anew() { last_.assign(last_.size(), {}); }

 private:
  const Model& model_;
  std::vector<std::vector<float>> last_;  // by sensor; empty while unknown
};

// The accepted samples and late markers by tick, then sensor. A tick has at most one for each sensor,
// but any number of interventions, in the order in which they act.
class InputReader {
 public:
  // Those for ticks [from, to) among all that is sealed now, which may reach past the run's end.
  explicit InputReader(const RunFolder& folder, Tick from = 0, Tick to = kNoEnd)
      : InputReader(folder, from, to, to) {}
  // For one who takes no tick for empty that progress() does not have sealed.
  static InputReader as_far_as_known(const RunFolder& folder) { return {folder, 0, kNoEnd, 0}; }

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

  InputReader(const RunFolder& folder, Tick from, Tick to, Tick required);
  void read(Pass& pass);
  void read_left_out(Tick due);

  std::shared_ptr<const Setup> setup_;
  Tick from_;
  Tick to_;
  std::vector<Pass> passes_;
  Repeats repeats_{setup_->model};
  std::vector<std::multimap<Place, Waiting>> waiting_;  // by sensor
  std::multimap<Tick, Waiting*> left_out_;
  std::size_t values_ahead_ = 0;
};

}  // namespace myelin
