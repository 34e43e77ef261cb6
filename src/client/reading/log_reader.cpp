#include "client/log_reader.h"

#include <algorithm>
#include <deque>
#include <future>
#include <utility>

#include "base/errors.h"
#include "client/reading/log_search.h"
#include "model/intervention.h"

namespace myelin {
namespace {

constexpr std::size_t kMostValuesAhead = 4 << 20;
constexpr std::size_t kFewValues = 32;  // they take less room than their place does
constexpr Tick kShortWindow = 16'384;

std::vector<Entry> decode_without_values(const ItemRange& piece) {
  std::vector<Entry> entries;
  entries.reserve(piece.items.size());
  for (const Bytes& item : piece.items) {
    auto* seal = std::get_if<entry::Seal>(&entries.emplace_back(decode_entry(item)));
    if (seal == nullptr) continue;
    for (auto* samples : {&seal->accepted, &seal->late}) {
      for (PackedSample& sample : *samples) sample.values = {};
    }
  }
  return entries;
}

}  // namespace

LogReader::LogReader(const RunFolder& folder, bool follow)
    : reader_(folder, follow),
      first_tick_(folder.setup()->options.first_tick),
      end_(follow ? kNoEnd : progress().recorded()) {}

LogReader LogReader::with_upkeep(const RunFolder& folder) {
  LogReader log(folder, false);
  log.end_ = log.progress().entries;
  return log;
}

LogReader::LogReader(StreamReader reader, Tick first_tick, EntrySpan entries)
    : reader_(std::move(reader)), first_tick_(first_tick), position_(entries.from), end_(entries.to) {}

LogReader LogReader::branch() const {
  LogReader other = branch({position_, progress().recorded()});
  other.window_ = window_;
  return other;
}

void LogReader::narrow_to_saves(Tick from) { window_ = {.from = position_before(*this, from)}; }

void LogReader::narrow_to_inputs(Tick from, Tick to) {
  const InputIndex& index = progress().inputs;
  if (!progress().is_indexed()) return;
  window_ = {position_before(*this, from - index.lead), std::min(to, kMaxTick) + index.lag};
  for (const InputIndex::Outliers& outliers : index.outliers) {
    if (outliers.from < to && outliers.to > from) window_.others.push_back(outliers.entries);
  }
  window_.others.push_back({progress().recorded(), kNoEnd});
}

bool LogReader::seek() {
  std::int64_t wanted = window_.from;
  for (const EntrySpan& span : window_.others) {
    if (span.to > position_) wanted = std::min(wanted, span.from);
  }
  wanted = std::max(wanted, position_);
  if (wanted >= end_) return false;
  index_ += wanted - std::exchange(position_, wanted);
  // A stream reads a whole chunk ahead, which a window that ends sooner would hold for nothing.
  const bool by_chunks = end_ != kNoEnd && window_.last_mark < kMaxTick;
  const bool chunk_is_read = index_ > 0 && index_ == piece_.items.size() && position_ % kChunkPositions == 0;
  if (!stream_ || index_ > piece_.items.size() || (by_chunks && chunk_is_read)) {
    const std::int64_t to = by_chunks ? std::min(end_, round_up(position_ + 1, kChunkPositions)) : end_;
    stream_ = reader_.open({kLogStream, position_, to});
    piece_ = {};
    index_ = 0;
  }
  return true;
}

bool LogReader::wait(Nanos timeout) {
  return !seek() || index_ < piece_.items.size() || reader_.wait(stream_, timeout);
}

std::optional<Entry> LogReader::next() {
  if (!seek()) return std::nullopt;
  if (index_ == piece_.items.size()) {
    std::optional<ItemRange> piece = reader_.next(stream_);
    if (!piece) return std::nullopt;
    piece_ = std::move(*piece);
    index_ = 0;
  }
  ++position_;
  Entry entry = decode_entry(piece_.items[index_++]);
  const auto* save = std::get_if<entry::Save>(&entry);
  if (save != nullptr && save->to > window_.last_mark) window_.from = kNoEnd;
  return entry;
}

void LogReader::visit_without_values(const std::function<void(const Entry&)>& visit) {
  constexpr std::size_t kPiecesAhead = 2;
  std::deque<std::future<std::vector<Entry>>> decoding;
  const auto visit_all_but = [&](std::size_t left) {
    for (; decoding.size() > left; decoding.pop_front()) std::ranges::for_each(decoding.front().get(), visit);
  };
  const StreamReader::Handle stream = reader_.open({kLogStream, 0, end_});
  while (std::optional<ItemRange> piece = reader_.next(stream)) {
    decoding.push_back(std::async(std::launch::async, decode_without_values, std::move(*piece)));
    visit_all_but(kPiecesAhead);
  }
  visit_all_but(0);
}

void Repeats::fill_in(Input& input, const LogReader& log, std::int64_t entry, Tick tick) {
  const Sensor& sensor = model_.sensors[input.sensor];
  if (!sensor.holds()) return;
  std::vector<float>& last = last_[input.sensor];
  if (input.sample.values.empty()) {
    if (last.empty()) last = last_values(log, input.sensor, entry + 1, tick);
    last.resize(sensor.channels);
    input.sample.values = last;
  } else if (!input.late) {
    last = input.sample.values;
  }
}

InputReader::InputReader(const RunFolder& folder, Tick from, Tick to, Tick required)
    : setup_(folder.setup()), from_(from), to_(to), waiting_(setup_->model.sensors.size()) {
  const std::vector<Tick> sealed = initial_progress(*setup_).sealed;
  passes_.push_back({Lag::kLittle, LogReader(folder, false), sealed});
  passes_[0].log.require_inputs(required);
  passes_[0].log.narrow_to_inputs(from, to);
  // All of its inputs can wait in memory, so one pass will do.
  if (progress().is_indexed() && to - kShortWindow <= from) {
    passes_[0].lag = Lag::kAny;
    return;
  }
  if (progress().totals.inputs_late > 0) {
    for (const Lag lag : {Lag::kSome, Lag::kUsual}) passes_.push_back({lag, passes_[0].log.branch(), sealed});
  }
  if (progress().totals.stragglers > 0) passes_.push_back({Lag::kAny, passes_[0].log.branch(), sealed});
}

// The first tick with no more than that lag, in an entry that goes on from that seal.
Tick InputReader::Pass::oldest(Lag of, Tick seal) const {
  constexpr Tick kLittle = 256;
  constexpr Tick kSome = 4096;
  // Older runs have no count of stragglers. Their markers could wait this long in the leader's memory.
  constexpr Tick kMargin = 2 * msg::kMaxTicksAhead;
  if (of == Lag::kLittle) return seal - kLittle;
  if (of == Lag::kSome) return seal - kSome;
  return of == Lag::kUsual ? msg::oldest_usual_marker(seal - kMargin, saved) : INT64_MIN;
}

Tick InputReader::Pass::complete() const { return oldest(lag, std::ranges::min(sealed)); }

void InputReader::read(Pass& pass) {
  std::optional<Entry> entry = pass.log.next();
  if (!entry) return void(pass.done = true);
  if (const auto* save = std::get_if<entry::Save>(&*entry)) pass.saved = save->from;
  auto* seal = std::get_if<entry::Seal>(&*entry);
  if (seal == nullptr) return;
  for (const std::uint32_t sensor : seal->sensors(waiting_.size())) pass.sealed[sensor] = seal->to;
  pass.late += std::ssize(seal->late);
  pass.done = &pass != &passes_.front() && pass.late == progress().totals.inputs_late;
  const bool stamped = setup_->model.sensors[seal->sensor].takes_interventions();
  for (const bool late : {false, true}) {
    const std::vector<PackedSample>& samples = late ? seal->late : seal->accepted;
    for (std::size_t index = 0; index < samples.size(); ++index) {
      const Tick tick = samples[index].tick;
      if (tick < from_ || tick >= to_) continue;
      const auto taker = std::ranges::find_if(passes_.begin(), passes_.end() - 1, [&](const Pass& each) {
        return tick >= pass.oldest(each.lag, seal->from);
      });
      if (taker->lag != pass.lag) continue;
      Sample sample = unpacked_sample(samples[index]);
      const Place place(sample.tick, sample.turn, stamped ? stamp_of(sample.values) : 0);
      const std::size_t budgeted =
          pass.lag != Lag::kLittle && sample.values.size() > kFewValues ? sample.values.size() : 0;
      Waiting input{{seal->sensor, std::move(sample), late}, pass.log.position() - 1, index, budgeted};
      Waiting& waiting = waiting_[seal->sensor].emplace(place, std::move(input))->second;
      if (budgeted == 0 || values_ahead_ < kMostValuesAhead) {
        values_ahead_ += budgeted;
      } else {
        waiting.input.sample.values = std::vector<float>();
        left_out_.emplace(waiting.input.sample.tick, &waiting);
      }
    }
  }
}

// Those of that tick, and as many of the next as the budget has room for.
void InputReader::read_left_out(Tick due) {
  std::vector<Waiting*> batch;
  std::size_t values = 0;
  while (!left_out_.empty() && (left_out_.begin()->first <= due || values < kMostValuesAhead))
    values += batch.emplace_back(left_out_.extract(left_out_.begin()).mapped())->budgeted;
  values_ahead_ += values;
  std::ranges::sort(batch, {}, &Waiting::entry);
  std::optional<LogReader> log;
  std::optional<Entry> entry;
  for (Waiting* waiting : batch) {
    if (!log || waiting->entry > log->position() + kChunkPositions)
      log.emplace(passes_.front().log.branch({waiting->entry, batch.back()->entry + 1}));
    while (log->position() <= waiting->entry) {
      entry = log->next();
      MYELIN_WELL_FORMED(entry.has_value());
    }
    const auto& seal = std::get<entry::Seal>(entry.value());
    waiting->input.sample =
        unpacked_sample((waiting->input.late ? seal.late : seal.accepted).at(waiting->index));
  }
}

std::optional<Input> InputReader::next() {
  if (waiting_.empty()) return std::nullopt;
  const auto first_tick = [](const auto& inputs) {
    return inputs.empty() ? kNoEnd : std::get<0>(inputs.begin()->first);
  };
  for (;;) {
    auto& earliest = *std::ranges::min_element(waiting_, {}, first_tick);
    const auto behind = std::ranges::find_if(
        passes_, [&](const Pass& pass) { return !pass.done && pass.complete() <= first_tick(earliest); });
    if (behind != passes_.end()) {
      read(*behind);
      continue;
    }
    if (earliest.empty()) return std::nullopt;
    if (!left_out_.empty() && left_out_.begin()->first <= first_tick(earliest))
      read_left_out(first_tick(earliest));
    Waiting due = std::move(earliest.extract(earliest.begin()).mapped());
    values_ahead_ -= due.budgeted;
    repeats_.fill_in(due.input, passes_.front().log, due.entry, due.input.sample.tick);
    return std::move(due.input);
  }
}

}  // namespace myelin
