#include "client/steps/last_step.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "client/log_reader.h"

namespace myelin {
namespace {

// Null if it has none.
const std::vector<float>* sample_of(const StepCall& call, const std::string& sensor, Tick offset) {
  if (const auto same = call.samples.find(sensor); same != call.samples.end()) return &same->second;
  const auto each = call.series.find(sensor);
  if (each == call.series.end()) return nullptr;
  const auto& values = each->second.at(offset);
  return values ? &*values : nullptr;
}

}  // namespace

bool LastStep::is_repeated_by(const StepCall& call) {
  const std::lock_guard lock(mutex_);
  if (failed_ && call_ == digest_of(call)) return true;
  call_.reset();
  cut_.reset();
  failed_ = repeated_ = false;
  return false;
}

std::optional<CutStep> LastStep::cut() {
  const std::lock_guard lock(mutex_);
  return cut_;
}

void LastStep::set_cut(std::optional<CutStep> cut) {
  const std::lock_guard lock(mutex_);
  cut_ = cut;
}

Digest LastStep::digest_of(const StepCall& call) {
  Digest digest = call.ticks;
  const auto add = [&](const auto& items) {
    const auto bytes = std::as_bytes(std::span(items));
    digest = hash({reinterpret_cast<const ByteView::value_type*>(bytes.data()), bytes.size()}, digest);
  };
  for (const auto& [sensor, values] : call.samples) {
    add(sensor);
    add(values);
  }
  for (const auto& [sensor, each] : call.series) {
    add("series of " + sensor);
    for (const auto& values : each) values ? add(*values) : add("no");
  }
  for (const std::string& sensor : std::set(call.elsewhere.begin(), call.elsewhere.end())) add(sensor);
  return digest;
}

void LastStep::began(Digest call, bool repeated) {
  const std::lock_guard lock(mutex_);
  call_ = call;
  repeated_ = repeated;
  failed_ = false;
}

void LastStep::ended(Ending ending) {
  const std::lock_guard lock(mutex_);
  // A repetition that is refused, as for passing the run's end, may be tried again.
  failed_ = ending == Ending::kFailed || (ending == Ending::kRefused && repeated_);
}

bool log_has_rest(const RunFolder& folder, const StepCall& call, const CutStep& cut) {
  const std::vector<Sensor>& sensors = folder.setup()->model.sensors;
  const Tick from = std::max(cut.begin, cut.logged_to);
  const Tick end = cut.begin + call.ticks;
  std::int64_t missing = std::ssize(call.samples) * (end - from);
  for (const auto& [sensor, each] : call.series)
    missing += std::count_if(each.begin() + (from - cut.begin), each.end(), [](auto& one) { return !!one; });
  InputReader reader(folder);
  for (auto input = reader.next(); input && input->sample.tick < end; input = reader.next()) {
    if (input->late || input->sample.tick < from) continue;
    const auto* own = sample_of(call, sensors[input->sensor].name, input->sample.tick - cut.begin);
    if (own != nullptr && *own == input->sample.values) --missing;
  }
  return missing == 0;
}

}  // namespace myelin
