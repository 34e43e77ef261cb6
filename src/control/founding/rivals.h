// Two commands that each knew only a part of the cluster can each complete a founding. Their numbers are then
// drawn by chance, and say nothing of which history is the run's.
#pragma once

#include <optional>

#include "protocol/replica_state.h"

namespace myelin {

class Ledger;

// Either side may have foundings that the other does not descend from. The histories part at the first.
Founding shared_history(std::span<const Founding> one, std::span<const Founding> other);
// Whether the node has saved ticks that the other history lacks, under a complete founding which that
// neither descends from nor overrules. No founding of that history can have given them up.
bool has_rival_history(const ReplicaState& node, std::span<const Founding> other);
// Whether the node has saved ticks that one of those foundings gave up, and `reclaim --undo` brought back.
bool has_undone(const ReplicaState& node, std::span<const Founding> other);
// The ledger has applied the entries from that one on, and may know the earlier ones only by a snapshot.
ClockHistory history_of(const Setup& setup, const Ledger& ledger, std::int64_t applied_from);
// An earlier release's snapshot names only its last clock. Gives the member that knows nothing earlier, if
// both others end before that snapshot and under another clock: a resume takes all three, so theirs is the
// run.
std::optional<std::size_t> find_stray(std::span<const ClockHistory> members);
// Of two logs of one generation: whether they went on from a common past in different ways, as when one is
// from a copy of the cluster that was started.
bool have_parted(const ClockHistory& one, const ClockHistory& other);
bool have_parted(const ReplicaState& one, const ReplicaState& other);
// Whether the later one's clock began past the other's end, so that nothing shows that it went on from there.
bool may_have_parted(const ReplicaState& ended, const ReplicaState& later);

}  // namespace myelin
