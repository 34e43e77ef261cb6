#include "engine/inputs/timetable.h"

#include <algorithm>
#include <utility>

namespace myelin::engine {
namespace {

using Entry = Timetable::Entry;

Step note_last_stops(std::span<Entry> tree) {
  if (tree.empty()) return 0;
  const std::size_t middle = tree.size() / 2;
  const Stimulus& root = *tree[middle].stimulus;
  tree[middle].last_stop =
      std::max({root.every == 0 ? root.stop : INT64_MAX, note_last_stops(tree.first(middle)),
                note_last_stops(tree.subspan(middle + 1))});
  return tree[middle].last_stop;
}

void collect(std::span<const Entry> tree, Step step, std::vector<std::uint32_t>& found) {
  while (!tree.empty()) {
    const std::size_t middle = tree.size() / 2;
    const Entry& root = tree[middle];
    if (root.last_stop <= step) return;
    collect(tree.first(middle), step, found);
    if (root.stimulus->start > step) return;
    if (root.stimulus->is_on(step)) found.push_back(root.index);
    tree = tree.subspan(middle + 1);
  }
}

}  // namespace

Timetable::Timetable(std::vector<Entry> entries) : entries_(std::move(entries)) {
  const auto has_window = [](const Entry& entry) {
    return entry.stimulus->start != 0 || entry.stimulus->stop != INT64_MAX;
  };
  if (std::ranges::none_of(entries_, has_window)) {
    for (const Entry& entry : std::exchange(entries_, {})) always_.push_back(entry.index);
    std::ranges::sort(always_);
  }
  std::ranges::stable_sort(entries_, {}, [](const Entry& entry) { return entry.stimulus->start; });
  note_last_stops(entries_);
}

std::span<const std::uint32_t> Timetable::search(Step step) const {
  thread_local std::vector<std::uint32_t> found;
  found.clear();
  collect(entries_, step, found);
  if (!std::ranges::is_sorted(found)) std::ranges::sort(found);
  return found;
}

}  // namespace myelin::engine
