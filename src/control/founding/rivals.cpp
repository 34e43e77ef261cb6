#include "control/founding/rivals.h"

namespace myelin {
namespace {

// An outcome may know of more than the log beside it.
bool has_own_marks(const ReplicaState& log) {
  return log.has_log() && log.generation == log.founded && log.clock != 0 && log.entries <= log.end();
}

}  // namespace

Founding shared_history(std::span<const Founding> one, std::span<const Founding> other) {
  std::vector<Founding> partings;
  std::ranges::set_symmetric_difference(one, other, std::back_inserter(partings), {}, &Founding::generation,
                                        &Founding::generation);
  return inherited(partings, 0, UINT32_MAX);
}

bool has_rival_history(const ReplicaState& node, std::span<const Founding> other) {
  // Beside an older log, its marks may be those of the generation that went on instead.
  if (node.generation != node.founded) return false;
  const auto is_rival = [&](const Founding& own) {
    return node.entries > own.entries && std::ranges::none_of(other, [&](const Founding& known) {
             return known.generation == own.generation ||
                    std::ranges::count(known.overruled, own.generation) > 0;
           });
  };
  return std::ranges::any_of(node.foundings, is_rival) &&
         node.saved > shared_history(node.foundings, other).saved;
}

bool have_parted(const ReplicaState& one, const ReplicaState& other) {
  return has_own_marks(one) && has_own_marks(other) && one.clock != other.clock &&
         std::max(one.hold, other.hold) < std::min(one.saved, other.saved);
}

bool may_have_parted(const ReplicaState& ended, const ReplicaState& later) {
  return has_own_marks(ended) && has_own_marks(later) && ended.generation == later.generation &&
         ended.over_at_end && ended.clock != later.clock && later.hold > ended.saved_at_end;
}

}  // namespace myelin
