#include "archive/inventory.h"

namespace myelin::archive {

FileId RepairUnit::file() const {
  if (kind == Kind::kList) return {FileId::Kind::kList, stream, position};
  if (kind == Kind::kSnapshot) return {FileId::Kind::kSnapshot, stream, position};
  return {kind == Kind::kPage ? FileId::Kind::kPage : FileId::Kind::kKeptPage, stream, position, digest};
}

bool Holding::has_whole_snapshot(std::uint32_t number) const {
  return std::ranges::binary_search(snapshots, number) &&
         !std::ranges::binary_search(partial_snapshots, number, {}, &PartialSnapshot::number);
}

void Holding::add_chunk(std::int64_t start) {
  if (chunks.empty() || chunks.back().to < start) chunks.push_back({start});
  chunks.back().to = start + kChunkPositions;
}

bool Holding::has_chunk(std::int64_t position) const {
  const auto span = std::ranges::upper_bound(chunks, position, {}, &Span::to);
  return span != chunks.end() && span->from <= position;
}

bool Holding::has_page(const RepairUnit& page) const {
  return std::ranges::binary_search(page.kind == RepairUnit::Kind::kPage ? pages : kept_pages, page.position);
}

bool Archived::holds(const RepairUnit& unit) const {
  const auto found = std::ranges::lower_bound(holdings, unit.stream, {}, &Holding::stream);
  if (found == holdings.end() || found->stream != unit.stream) return false;
  if (unit.kind == RepairUnit::Kind::kChunk) return found->has_chunk(unit.position);
  return unit.kind == RepairUnit::Kind::kSnapshot &&
         std::ranges::binary_search(found->snapshots, unit.position);
}

bool is_archived(std::span<const Inventory* const> inventories, const RepairUnit& unit) {
  const auto has_it = [&](const Inventory* one) { return one->archived.holds(unit); };
  const auto doubts_it = [&](const Inventory* one) {
    return std::ranges::count(one->archived.damaged, unit) > 0;
  };
  return std::ranges::any_of(inventories, has_it) && std::ranges::none_of(inventories, doubts_it);
}

const Holding& Inventory::holding(StreamId stream) const {
  static const Holding nothing;
  const auto found = std::ranges::lower_bound(holdings, stream, {}, &Holding::stream);
  return found != holdings.end() && found->stream == stream ? *found : nothing;
}

bool Inventory::holds(const RepairUnit& unit) const {
  const auto reaches = [&](StreamId stream) { return holding(stream).reach >= unit.position; };
  switch (unit.kind) {
    case RepairUnit::Kind::kSetup:
      return setup > unit.position ||
             (setup == unit.position && (nodes.empty() || nodes.size() >= unit.nodes));
    case RepairUnit::Kind::kOutcome:
      return outcome >= unit.position;
    case RepairUnit::Kind::kInputLog:
      return reaches(kLogStream);
    case RepairUnit::Kind::kTails:
      return std::ranges::all_of(unit.modules, [&](ModuleId module) {
        return reaches(module) && holding(module).state.from <= unit.base;
      });
    case RepairUnit::Kind::kFragments:
      return false;  // only the two disks together can tell
    case RepairUnit::Kind::kChunk:
      return holding(unit.stream).has_chunk(unit.position);
    case RepairUnit::Kind::kList:
      return std::ranges::binary_search(holding(unit.stream).lists, unit.position);
    case RepairUnit::Kind::kSnapshot:
      return std::ranges::binary_search(holding(unit.stream).snapshots, unit.position);
    case RepairUnit::Kind::kPage:
    case RepairUnit::Kind::kKeptPage:
      return holding(unit.stream).has_page(unit);
  }
  return false;
}

bool Inventory::has_lists(ModuleId module) const {
  return module < list_pieces.size() && holding(module).lists.size() >= list_pieces[module];
}

}  // namespace myelin::archive
