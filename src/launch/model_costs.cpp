#include "launch/model_costs.h"

#include <fmt/format.h>
#include <unistd.h>

#include "launch/this_machine.h"
#include "node/speed_probe.h"
#include "trial/cache.h"
#include "trial/trial.h"

namespace myelin {
namespace {

// As many as a usual node has. They show how well a module's tick can be shared.
constexpr unsigned kMostThreads = 8;
constexpr float kMostUnlike = 3;  // in speed, of two machines

class TrialProgress {
 public:
  ~TrialProgress() {
    if (terminal_ && shown_) fmt::print(stderr, "\r\033[K");
  }

  void show(double done) {
    const Nanos now = monotonic_now();
    if (now < next_) return;
    next_ = now + (terminal_ ? 200 * kMillisecond : 3 * kSecond);
    shown_ = true;
    fmt::print(stderr, "{}measuring the model's costs in a trial: {:.0f}%{}", terminal_ ? "\r" : "",
               100 * done, terminal_ ? "" : "\n");
  }

 private:
  bool terminal_ = isatty(STDERR_FILENO) != 0;
  Nanos next_ = monotonic_now() + kSecond;
  bool shown_ = false;
};

Costs try_out(const Model& model) {
  TrialProgress progress;
  TrialOptions options{.threads = std::min(usable_cores(), kMostThreads),
                       .tell = [&](double done) { progress.show(done); }};
  options.most_bytes = std::min(options.most_bytes, memory_limit() / 4);
  return run_trial(model, options);
}

}  // namespace

Costs model_costs(const Model& model, float usual_speed) {
  const CostCache cache(user_cache_folder(), model);
  std::optional<Costs> known = cache.find();
  const bool complete = known && (known->speed > 0 || usual_speed == 0);
  Costs costs = known ? std::move(*known) : try_out(model);
  if (!complete) {
    if (usual_speed > 0) costs.speed = probe_speed(1).speed;
    cache.keep(costs);
  }
  // The probe goes by the wall clock, so a machine that was busy with something else can be far off.
  if (usual_speed > 0) costs.scale(std::clamp(costs.speed / usual_speed, 1 / kMostUnlike, kMostUnlike));
  return costs;
}

}  // namespace myelin
