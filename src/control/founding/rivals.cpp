#include "control/founding/rivals.h"

#include "base/hash.h"
#include "base/text.h"
#include "control/input_log/ledger.h"

namespace myelin {
namespace {

// An outcome may know of more than the log beside it.
bool has_own_marks(const ReplicaState& log) {
  return log.has_log() && log.generation == log.founded && log.clock != 0 && log.entries <= log.end();
}

// Among the entries that both know, `one` is under a clock that `other` is not.
bool has_a_clock_of_its_own(const ClockHistory& one, const ClockHistory& other) {
  return std::ranges::any_of(one.starts, [&](const ClockHistory::Start& start) {
    const auto next = std::ranges::upper_bound(other.starts, start.entry, {}, &ClockHistory::Start::entry);
    return next != other.starts.begin() && start.entry < std::min(one.entries, other.entries) &&
           std::prev(next)->clock != start.clock;
  });
}

bool has_a_note_of_its_own(const ClockHistory& one, const ClockHistory& other) {
  return std::ranges::any_of(one.notes, [&](const auto& note) {
    return note.first >= other.notes_from && note.first < std::min(one.entries, other.entries) &&
           !std::ranges::binary_search(other.notes, note);
  });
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

bool has_undone(const ReplicaState& node, std::span<const Founding> other) {
  return std::ranges::any_of(other, [&](const Founding& founding) {
    return std::ranges::count(node.undone, founding.generation) > 0 && node.saved > founding.saved &&
           std::ranges::count(node.foundings, founding.generation, &Founding::generation) == 0;
  });
}

ClockHistory history_of(const Setup& setup, const Ledger& ledger, std::int64_t applied_from) {
  constexpr std::uint32_t kFirstSigningNumerics = 4;  // those came with the same release
  ClockHistory history = ledger.clocks();
  if (setup.numerics >= kFirstSigningNumerics) return history;
  // The oldest snapshots have no notes.
  const std::vector<msg::LoggedNote>& notes = ledger.notes();
  history.notes_from = notes.empty() ? applied_from : notes.front().entry;
  if (notes.size() < kMostNotes) history.notes_from = std::min(history.notes_from, applied_from);
  for (const msg::LoggedNote& note : notes)
    history.notes.emplace_back(note.entry, hash(bytes_of(note.text), note.saved));
  return history;
}

std::optional<std::size_t> find_stray(std::span<const ClockHistory> members) {
  for (const ClockHistory& later : members) {
    const auto ends_unseen = [&](const ClockHistory& other) {
      const auto next =
          std::ranges::lower_bound(other.starts, other.entries, {}, &ClockHistory::Start::entry);
      return next != other.starts.begin() && !later.starts.empty() &&
             later.starts.front().entry >= other.entries &&
             later.starts.front().clock != std::prev(next)->clock;
    };
    if (std::ranges::count_if(members, ends_unseen) >= 2) return &later - members.data();
  }
  return std::nullopt;
}

bool have_parted(const ClockHistory& one, const ClockHistory& other) {
  return has_a_clock_of_its_own(one, other) || has_a_clock_of_its_own(other, one) ||
         has_a_note_of_its_own(one, other) || has_a_note_of_its_own(other, one);
}

bool have_parted(const ReplicaState& one, const ReplicaState& other) {
  if (have_parted(one.clocks, other.clocks)) return true;
  // Earlier releases kept only the last clock.
  return has_own_marks(one) && has_own_marks(other) && one.clock != other.clock &&
         std::max(one.hold, other.hold) < std::min(one.saved, other.saved);
}

bool may_have_parted(const ReplicaState& ended, const ReplicaState& later) {
  return has_own_marks(ended) && has_own_marks(later) && ended.generation == later.generation &&
         ended.over_at_end && ended.clock != later.clock && later.hold > ended.saved_at_end;
}

}  // namespace myelin
