#include "sim/life_cycle/follower.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "client/folder/run_hints.h"

namespace myelin::sim {

Follower::Follower(Host& host, const RunFolder& folder, Given& given, std::function<void(Tick)> ended)
    : host_(host), given_(given), ended_(std::move(ended)), client_(host, folder.setup()) {
  client_.cluster().recall(hints_of(folder));
  streams_[kLogStream] = client_.read({kLogStream});
  for (ModuleId module = 0; module < folder.setup()->model.part_count(); ++module) {
    streams_[module] = client_.read({module});
    reached_[module] = 0;
  }
}

bool Follower::read() {
  bool took = false;
  for (const auto& [id, stream] : streams_) {
    for (; const auto piece = stream->take(); took = true) {
      std::int64_t& reached = id == kLogStream ? entries_ : reached_[id];
      reached = given_.see(id, reached, *piece);
    }
  }
  done_ = std::ranges::all_of(streams_ | std::views::values, &RecordStream::finished);
  if (done_) ended_(std::ranges::min(reached_ | std::views::values));
  return took;
}

void Follower::feed() {
  const ClusterView& view = client_.cluster();
  if (view.setup().model.sensors.empty() || !view.time(host_.now())) return;
  const Tick tick = view.tick(host_.now());
  if (tick < fed_ || tick >= view.progress().end) return;
  fed_ = tick + 5;
  const float value = static_cast<float>(host_.random() % 256) / 256;
  client_.sensor(0).offer({{tick, {value}}}, [this, tick](const std::optional<msg::Answer>& answer) {
    if (answer && answer->outcome == msg::Answer::Outcome::kAccepted) given_.see_receipt(tick);
  });
}

Nanos Follower::poll() {
  if (done_) return kNever;
  feed();
  const Nanos wake = client_.poll();
  try {
    return read() ? host_.now() : wake;
  } catch (const RunError& error) {
    spdlog::info("** the follower fails: {}", error.what());
    done_ = true;
    return kNever;
  }
}

}  // namespace myelin::sim
