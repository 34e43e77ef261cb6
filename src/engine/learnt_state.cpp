#include "engine/learnt_state.h"

#include <algorithm>

#include "base/errors.h"
#include "base/hash.h"

namespace myelin::engine {

void LearntState::add(std::size_t synapses, std::vector<Column> columns) {
  tables_.push_back({synapses, std::move(columns)});
}

std::vector<std::span<std::uint8_t>> LearntState::runs_of(Page page) const {
  MYELIN_CHECK(page.index < page.count);
  std::vector<std::span<std::uint8_t>> runs;
  for (const auto& [synapses, columns] : tables_) {
    const std::size_t first = synapses * page.index / page.count;
    const std::size_t last = synapses * (page.index + 1) / page.count;
    for (const auto& [data, width] : columns)
      runs.emplace_back(static_cast<std::uint8_t*>(data) + first * width, (last - first) * width);
  }
  return runs;
}

std::size_t LearntState::bytes(Page page) const {
  std::size_t bytes = 0;
  for (const ByteView run : runs_of(page)) bytes += run.size();
  return bytes;
}

void LearntState::append_to(Bytes& bytes, Page page) const {
  for (const ByteView run : runs_of(page)) append(bytes, run);
}

void LearntState::load(ByteView bytes, Page page) {
  MYELIN_WELL_FORMED(bytes.size() == this->bytes(page));
  for (const std::span<std::uint8_t> run : runs_of(page)) {
    std::ranges::copy(bytes.first(run.size()), run.begin());
    bytes = bytes.subspan(run.size());
  }
}

Digest LearntState::digest(Page page, Digest seed) const {
  for (const ByteView run : runs_of(page)) seed = hash(run, seed);
  return seed;
}

}  // namespace myelin::engine
