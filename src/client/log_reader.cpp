#include "client/log_reader.h"

#include <algorithm>

#include "base/errors.h"
#include "model/intervention.h"

namespace myelin {

LogReader::LogReader(const RunFolder& folder, bool follow)
    : reader_(folder, follow), stream_(reader_.open({kLogStream, 0, follow ? kNoEnd : progress().entries})) {}

LogReader::LogReader(StreamReader reader, std::int64_t from)
    : reader_(std::move(reader)),
      stream_(reader_.open({kLogStream, from, progress().entries})),
      position_(from) {}

std::optional<Entry> LogReader::next() {
  if (index_ == piece_.items.size()) {
    std::optional<ItemRange> piece = reader_.next(stream_);
    if (!piece) return std::nullopt;
    piece_ = std::move(*piece);
    index_ = 0;
  }
  ++position_;
  Entry entry = decode_entry(piece_.items[index_++]);
  if (const auto* save = std::get_if<entry::Save>(&entry)) saved_before_ = save->from;
  return entry;
}

void Repeats::fill_in(Input& input) {
  const Sensor& sensor = model_.sensors[input.sensor];
  if (!sensor.holds()) return;
  std::vector<float>& last = last_[input.sensor];
  last.resize(sensor.channels);
  if (input.sample.values.empty()) {
    input.sample.values = last;
  } else if (!input.late) {
    last = input.sample.values;
  }
}

InputReader::InputReader(const RunFolder& folder)
    : setup_(folder.setup()),
      log_(folder, false),
      sealed_(initial_progress(*folder.setup()).sealed),
      waiting_(sealed_.size()) {}

// False at the log's end.
bool InputReader::read(LogReader& log) {
  const bool scouting = &log != &log_;
  if (scout_ && !scouting && scout_->position() == log.position()) scout_.reset();
  std::optional<Entry> entry = log.next();
  auto* seal = entry ? std::get_if<entry::Seal>(&*entry) : nullptr;
  if (seal == nullptr) return entry.has_value();
  MYELIN_WELL_FORMED(seal->sensor < sealed_.size());
  if (!scouting) sealed_[seal->sensor] = seal->to;
  for (const bool late : {false, true}) {
    for (Sample& sample : late ? seal->late : seal->accepted) {
      const bool for_scout = scout_ && late && sample.tick < seal->to - msg::kMaxTicksBehind;
      if (for_scout != scouting) continue;
      const bool stamped = setup_->model.sensors[seal->sensor].takes_interventions();
      const std::pair place(sample.tick, stamped ? stamp_of(sample.values) : 0);
      waiting_[seal->sensor].emplace(place, Input{seal->sensor, std::move(sample), late});
    }
  }
  return true;
}

// If not, it goes a step further.
bool InputReader::scouted_past(Tick tick) {
  if (tick < log_.marked()) return true;
  if (!scout_) scout_ = log_.branch();
  return tick < scout_->marked() || !read(*scout_);
}

std::optional<Input> InputReader::next() {
  if (waiting_.empty()) return std::nullopt;
  // A marker may wait for its seal in the leader's memory, so it can lie a little further back.
  constexpr Tick kWindow = msg::kMaxTicksBehind + 2 * msg::kMaxTicksAhead;
  const auto first_tick = [](const auto& inputs) {
    return inputs.empty() ? kNoEnd : inputs.begin()->first.first;
  };
  for (;;) {
    auto& earliest = *std::ranges::min_element(waiting_, {}, first_tick);
    if (!earliest.empty() && (read_all_ || first_tick(earliest) < std::ranges::min(sealed_) - kWindow)) {
      if (!read_all_ && !scouted_past(first_tick(earliest))) continue;
      Input input = std::move(earliest.extract(earliest.begin()).mapped());
      repeats_.fill_in(input);
      return input;
    }
    if (read_all_) return std::nullopt;
    read_all_ = !read(log_);
  }
}

}  // namespace myelin
