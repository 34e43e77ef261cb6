#include "launch/model_costs.h"

#include <fmt/format.h>
#include <unistd.h>

#include "launch/this_machine.h"
#include "trial/cache.h"
#include "trial/trial.h"

namespace myelin {
namespace {

constexpr double kMostCores = 8;  // that a trial takes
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

Costs try_out(const Model& model, const TrialMeans& means) {
  TrialProgress progress;
  return run_trial(model, {.threads = std::max(1U, static_cast<unsigned>(means.cores)),
                           .most_bytes = means.bytes,
                           .tell = [&](double done) { progress.show(done); }});
}

}  // namespace

Costs model_costs(const Model& model, float usual_speed) {
  const TrialMeans means{std::min(usable_cores(), kMostCores),
                         std::min(TrialOptions().most_bytes, memory_limit() / 4)};
  const CostCache cache(user_cache_folder(), model, means);
  std::optional<Costs> known = cache.find();
  Costs costs = known ? std::move(*known) : try_out(model, means);
  if (!known) cache.keep(costs);
  // Nodes go by the wall clock, so those that were busy with something else can be far off.
  if (usual_speed > 0) costs.scale(std::clamp(costs.speed / usual_speed, 1 / kMostUnlike, kMostUnlike));
  return costs;
}

}  // namespace myelin
