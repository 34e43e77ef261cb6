#include "client/reading/open_ticks.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "client/connection.h"

namespace myelin {

bool await_seals(const RunFolder& run, const Progress& seen, Tick end) {
  constexpr Nanos kPatience = 60 * kSecond;
  const Tick stop = std::min(end, seen.saved);
  const auto is_sealed = [&](const Progress& progress) {
    return std::ranges::all_of(progress.sealed, [&](Tick sealed) { return sealed >= stop; });
  };
  if (is_sealed(seen) || seen.over()) return false;
  bool has_moved = false;
  const auto settled = [&](const ClusterView& view) {
    const std::vector<Tick>& sealed = view.progress().sealed;
    has_moved = !std::ranges::equal(sealed, seen.sealed, std::less_equal());
    return is_sealed(view.progress()) || view.ended() || view.halted() || view.shelved();
  };
  if (Connection(run).wait_until(settled, kPatience)) return has_moved;
  throw RunError(fmt::format("{} still waits for samples for ticks before {}", run.path().string(), stop));
}

}  // namespace myelin
