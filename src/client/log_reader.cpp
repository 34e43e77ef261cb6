#include "client/log_reader.h"

#include <algorithm>

#include "base/errors.h"
#include "model/intervention.h"

namespace myelin {

LogReader::LogReader(const RunFolder& folder, bool follow)
    : reader_(folder, follow), stream_(reader_.open({kLogStream, 0, follow ? kNoEnd : progress().entries})) {}

std::optional<Entry> LogReader::next() {
  if (index_ == piece_.items.size()) {
    std::optional<Piece> piece = reader_.next(stream_);
    if (!piece) return std::nullopt;
    piece_ = std::move(*piece);
    index_ = 0;
  }
  return decode_entry(piece_.items[index_++]);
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

void InputReader::take_in(entry::Seal seal) {
  MYELIN_WELL_FORMED(seal.sensor < sealed_.size());
  sealed_[seal.sensor] = seal.to;
  for (const bool late : {false, true}) {
    for (Sample& sample : late ? seal.late : seal.accepted) {
      const bool stamped = setup_->model.sensors[seal.sensor].takes_interventions();
      const std::pair place(sample.tick, stamped ? stamp_of(sample.values) : 0);
      waiting_[seal.sensor].emplace(place, Input{seal.sensor, std::move(sample), late});
    }
  }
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
      Input input = std::move(earliest.extract(earliest.begin()).mapped());
      repeats_.fill_in(input);
      return input;
    }
    if (read_all_) return std::nullopt;
    std::optional<Entry> entry = log_.next();
    read_all_ = !entry;
    if (auto* seal = entry ? std::get_if<entry::Seal>(&*entry) : nullptr) take_in(std::move(*seal));
  }
}

}  // namespace myelin
