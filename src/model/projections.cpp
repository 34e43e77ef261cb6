#include "model/projections.h"

#include <bit>
#include <cstring>
#include <unordered_map>

#include "base/codec.h"
#include "model/limits.h"

namespace myelin {
namespace {

enum TableColumn : std::uint8_t { kPatterns, kSources, kTargets, kFirstNumber };

// What differs from pair to pair of a connectome.
auto numbers_of(auto& projection) {
  return std::tie(projection.count, projection.probability, projection.sigma, projection.weight.a,
                  projection.weight.b, projection.min_delay, projection.max_delay);
}

void for_each_number(auto& projection, const auto& visit) {
  std::size_t column = kFirstNumber;
  std::apply([&](auto&... number) { (visit(column++, number), ...); }, numbers_of(projection));
}

constexpr std::size_t kTableColumns =
    kFirstNumber + std::tuple_size_v<decltype(numbers_of(std::declval<Projection&>()))>;

template <class Value>
std::uint64_t place_among(std::vector<Value>& distinct, std::unordered_map<std::string, std::size_t>& places,
                          const Value& value) {
  const Bytes bytes = encode(value);
  const auto [place, is_new] = places.try_emplace({bytes.begin(), bytes.end()}, distinct.size());
  if (is_new) distinct.push_back(value);
  return place->second;
}

}  // namespace

ProjectionTable::Column::Column(const std::vector<std::uint64_t>& rows) {
  constexpr std::size_t kMostValues = 1 << 16;
  std::unordered_map<std::uint64_t, std::uint64_t> code_of;
  for (auto row = rows.begin(); row != rows.end() && values.size() <= kMostValues; ++row) {
    if (code_of.try_emplace(*row, values.size()).second) values.push_back(*row);
  }
  if (values.size() > kMostValues) values.clear();
  for (const std::uint64_t number : rows) {
    const std::uint64_t own = values.empty() ? number : code_of[number];
    append(codes, {reinterpret_cast<const std::uint8_t*>(&own), width()});
  }
}

std::size_t ProjectionTable::Column::width() const { return (std::bit_width(values.size() - 1) + 7) / 8; }

std::size_t ProjectionTable::Column::code(std::size_t row) const {
  std::size_t code = 0;
  for (std::size_t byte = width(); byte-- > 0;) code = code << 8U | codes[row * width() + byte];
  return code;
}

ProjectionTable::ProjectionTable(std::span<const Projection> projections) : size_(projections.size()) {
  std::vector<std::vector<std::uint64_t>> columns(kTableColumns);
  std::unordered_map<std::string, std::size_t> pattern_places;
  std::unordered_map<std::string, std::size_t> group_places;
  for (Projection pattern : projections) {
    columns[kSources].push_back(place_among(groups_, group_places, std::exchange(pattern.from, {})));
    columns[kTargets].push_back(place_among(groups_, group_places, std::exchange(pattern.to, {})));
    for_each_number(pattern, [&](std::size_t column, auto& number) {
      std::memcpy(&columns[column].emplace_back(), &number, sizeof number);
      number = 0;
    });
    columns[kPatterns].push_back(place_among(patterns_, pattern_places, pattern));
  }
  for (const std::vector<std::uint64_t>& rows : columns) columns_.emplace_back(rows);
}

void ProjectionTable::check() const {
  MYELIN_WELL_FORMED(size_ <= limits::kProjections && columns_.size() == kTableColumns);
  for (const Column& column : columns_) {
    MYELIN_WELL_FORMED(column.codes.size() == size_ * column.width());
    for (std::size_t row = 0; row < size_ && !column.values.empty(); ++row)
      MYELIN_WELL_FORMED(column.code(row) < column.values.size());
  }
  for (const Projection& pattern : patterns_)
    MYELIN_WELL_FORMED(pattern.rule != Rule::kList && pattern.rows_apart == 0);
  std::size_t ranges = 0;
  for (std::size_t row = 0; row < size_; ++row) {
    MYELIN_WELL_FORMED(number(kPatterns, row) < patterns_.size());
    for (const TableColumn end : {kSources, kTargets}) {
      MYELIN_WELL_FORMED(number(end, row) < groups_.size());
      ranges += groups_[number(end, row)].ranges.size();
    }
  }
  MYELIN_WELL_FORMED(ranges <= limits::kProjectedRanges);
}

std::uint64_t ProjectionTable::number(std::size_t column, std::size_t row) const {
  const Column& numbers = columns_[column];
  return numbers.values.empty() ? numbers.code(row) : numbers.values[numbers.code(row)];
}

// `projection` has the row's pattern.
void ProjectionTable::fill(std::size_t row, Projection& projection) const {
  projection.from = groups_[number(kSources, row)];
  projection.to = groups_[number(kTargets, row)];
  for_each_number(projection, [&](std::size_t column, auto& member) {
    const std::uint64_t bits = number(column, row);
    std::memcpy(&member, &bits, sizeof member);
  });
}

void ProjectionTable::for_each(const std::function<void(const Projection&)>& visit) const {
  Projection projection;
  for (std::size_t row = 0; row < size_; ++row) {
    if (row == 0 || number(kPatterns, row) != number(kPatterns, row - 1))
      projection = patterns_[number(kPatterns, row)];
    fill(row, projection);
    visit(projection);
  }
}

const Projection& ProjectionTable::at(std::size_t index) const {
  std::call_once(first_use_, [this] { places_ = decltype(places_)(size_); });
  std::atomic<const Kept*>& place = places_.at(index);
  if (const Kept* const kept = place) return *kept;
  const std::scoped_lock lock(mutex_);
  if (place == nullptr) {
    Kept& made = kept_.emplace_back(patterns_[number(kPatterns, index)], index);
    fill(index, made);
    place = &made;
  }
  return *place.load();
}

void Projections::for_each(const std::function<void(const Projection&)>& visit) const {
  if (table) return table->for_each(visit);
  for (const Projection& projection : plain) visit(projection);
}

void Projections::for_each_modulated(const std::function<void(const Projection&)>& visit) const {
  const auto is_modulated = [](const Projection& one) { return one.plasticity && one.plasticity->modulator; };
  if (std::ranges::none_of(patterns(), is_modulated)) return;
  for_each([&](const Projection& projection) {
    if (is_modulated(projection)) visit(projection);
  });
}

std::vector<Projection>& Projections::edit() {
  if (!table) return plain;
  plain.reserve(table->size());
  table->for_each([this](const Projection& projection) { plain.push_back(projection); });
  table.reset();
  return plain;
}

void Projections::check() const {
  MYELIN_WELL_FORMED(table ? plain.empty() : plain.size() <= limits::kProjections);
  if (table) table->check();
}

bool Projections::should_pack() const {
  constexpr std::size_t kMany = 1024;
  return plain.size() >= kMany && std::ranges::count(plain, Rule::kList, &Projection::rule) == 0;
}

void Projections::pack() {
  if (should_pack()) table = std::make_shared<ProjectionTable>(std::exchange(plain, {}));
}

}  // namespace myelin
