#include "view/history.h"

#include "base/overloaded.h"

namespace myelin {
namespace {

using Json = nlohmann::ordered_json;

constexpr Tick kMostBins = 1024;
constexpr std::size_t kMostEvents = 200;

// Of the ticks that are counted together with that one.
double mean_spikes(const entry::Save& save, Tick tick) {
  if (save.spikes_by_block.empty())
    return static_cast<double>(save.activity.spikes) / static_cast<double>(save.to - save.from);
  const Tick block = round_down(tick, kBlockTicks);
  const Tick ticks = std::min(block + kBlockTicks, save.to) - std::max(block, save.from);
  return static_cast<double>(save.spikes_by_block.at(tick / kBlockTicks - save.from / kBlockTicks)) /
         static_cast<double>(ticks);
}

}  // namespace

History::History(const Setup& setup, std::int64_t first_entry)
    : next_entry_(first_entry),
      whole_(first_entry == 0),
      first_tick_(setup.options.first_tick),
      saved_(first_tick_),
      timing_(setup) {}

History::Bin& History::bin_of(Tick tick) {
  for (; tick - first_tick_ >= kMostBins * bin_ticks_; bin_ticks_ *= 2) {
    std::vector<Bin> wider((bins_.size() + 1) / 2);
    for (std::size_t index = 0; index < bins_.size(); ++index) {
      Bin& bin = wider[index / 2];
      bin.ticks += bins_[index].ticks;
      bin.spikes += bins_[index].spikes;
      bin.lateness_us = std::max(bin.lateness_us, bins_[index].lateness_us);
    }
    bins_ = std::move(wider);
  }
  const std::size_t index = (tick - first_tick_) / bin_ticks_;
  bins_.resize(std::max(bins_.size(), index + 1));
  return bins_[index];
}

void History::add_save(const entry::Save& save) {
  const Tick ticks = save.to - save.from;
  for (Tick offset = 0; offset < ticks; ++offset) {
    Bin& bin = bin_of(save.from + offset);
    ++bin.ticks;
    bin.spikes += mean_spikes(save, save.from + offset);
    if (offset < std::ssize(save.lateness_us)) {
      bin.lateness_us = std::max(bin.lateness_us, save.lateness_us[offset]);
    }
  }
  saved_ = save.to;
  unsaved_.erase(unsaved_.begin(), unsaved_.lower_bound(saved_));
}

void History::add_seal(const entry::Seal& seal) {
  for (const PackedSample& sample : seal.accepted) ++unsaved_[sample.tick].accepted;
  for (const PackedSample& sample : seal.late) ++unsaved_[sample.tick].late;
  unsaved_.erase(unsaved_.begin(), unsaved_.lower_bound(saved_));
}

InputCounts History::inputs_of_saved_ticks(const Totals& totals) const {
  InputCounts counts{totals.inputs_accepted, totals.inputs_late};
  for (const auto& [tick, unsaved] : unsaved_) {
    counts.accepted -= unsaved.accepted;
    counts.late -= unsaved.late;
  }
  return counts;
}

void History::note(std::string text) {
  events_.push_back({saved_, std::move(text)});
  if (events_.size() > kMostEvents) events_.pop_front();
}

void History::add(const Entry& entry) {
  ++next_entry_;
  timing_.add(entry);
  std::visit(Overloaded{[&](const entry::Save& save) { add_save(save); },
                        [&](const entry::Seal& seal) { add_seal(seal); },
                        [&](const entry::Start&) { note("the run's clock started"); },
                        [&](const entry::Stop&) { note("the run was stopped"); },
                        [&](const entry::Fail& fail) { note("the run failed: " + fail.cause); },
                        [&](const entry::Note& logged) { note(logged.text); }, [](const auto&) {}},
             entry);
}

Json History::describe() const {
  Json rates = Json::array();
  Json lateness = Json::array();
  for (const Bin& bin : bins_) {
    rates.push_back(bin.ticks == 0 ? Json() : Json(std::llround(1000 * bin.spikes / bin.ticks)));
    lateness.push_back(bin.lateness_us == kUntimed ? Json() : Json(bin.lateness_us));
  }
  Json events = Json::array();
  for (const Event& event : events_) events.push_back({{"tick", event.tick}, {"text", event.text}});
  return {{"whole", whole_},
          {"bin_ticks", bin_ticks_},
          {"spikes_per_second", std::move(rates)},
          {"lateness_us", std::move(lateness)},
          {"lateness_ms", timing_.lateness().summary()},
          {"overruns", timing_.overruns()},
          {"events", std::move(events)}};
}

}  // namespace myelin
