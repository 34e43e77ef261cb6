#include "protocol/arms.h"

#include <array>

#include "base/hash.h"

namespace myelin {

std::span<const std::string_view> levers() {
  static constexpr auto kLevers = std::to_array<std::string_view>({
      "nothing",
      // The controller's. See docs/internals/controller.md.
      "stay_put",  // no move begins for a machine's sake
      // The tick path's.
      "relays",  // long links go through relays if the plan says that they do not, and the other way round
      "sides",   // likewise, a node hears only its own side
  });
  return kLevers;
}

bool Arms::is_on(Tick tick) const {
  const Tick number = std::max<Tick>(tick, 0) / period;
  const Tick pair = number / 2;
  return ((hash({reinterpret_cast<const std::uint8_t*>(&pair), sizeof pair}, seed) ^
           static_cast<Digest>(number)) &
          1U) != 0;
}

std::optional<bool> Arms::counted_for(Tick first, Tick last) const {
  if (period <= 0 || first < 0 || first % period < settling || first / period != last / period)
    return std::nullopt;
  return is_on(first);
}

}  // namespace myelin
