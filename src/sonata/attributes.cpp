#include "sonata/attributes.h"

#include <numeric>
#include <set>

namespace myelin::sonata {
namespace {

// As PyNN does, so that all its rows from 32,767 on have that index.
bool counts_in_16_bits(const std::vector<std::uint32_t>& indices) {
  for (std::size_t row = 0; row < indices.size(); ++row) {
    if (indices[row] != std::min<std::size_t>(row, INT16_MAX)) return false;
  }
  return true;
}

}  // namespace

Value Attributes::Column::operator[](std::size_t row) const {
  if (!by_group_.empty()) {
    const auto& [numbers, texts] = by_group_[rows_->group_of_[row]];
    const std::uint32_t index = rows_->index_in_group_[row];
    if (!texts.empty()) return texts[numbers.empty() ? index : static_cast<std::size_t>(numbers[index])];
    if (!numbers.empty()) return numbers[index];
  }
  return by_type_[rows_->type_of_[row]];
}

bool Attributes::Column::is_own(std::size_t row) const {
  if (by_group_.empty()) return false;
  const auto& [numbers, texts] = by_group_[rows_->group_of_[row]];
  return !numbers.empty() || !texts.empty();
}

Attributes::Attributes(const Hdf5Object& population, const std::string& kind, const Setting& files)
    : population_(population), asked_for_{kind + "_type_id", "population", "dynamics_params", "@library"} {
  read_types(kind + "_type_id", files.find(kind + "_types_file"));
  read_groups(kind);
}

void Attributes::read_types(const std::string& id_name, const std::optional<Setting>& file) {
  // Circuits without types have an empty name for the file, and -1 for each type.
  if (!file || file->text().empty()) {
    types_.emplace_back();
    type_of_.resize(population_.at(id_name).numbers().size());
    return;
  }
  type_of_ = population_.at(id_name).ids();
  std::map<double, std::uint32_t> places;
  read_records(file->path(), {id_name}, [&](Record type) {
    if (type.contains("population") && !type["population"].is_among({population_.name()})) return;
    if (!places.emplace(type[id_name].number_or(0), types_.size()).second)
      file->fail(fmt::format("has the {} {} twice", id_name, type[id_name].shown()));
    types_.push_back(std::move(type));
  });
  for (std::uint32_t& type : type_of_) {
    const auto place = places.find(type);
    if (place == places.end())
      population_.fail(fmt::format("has the {} {}, which {} lacks", id_name, type, file->path().string()));
    type = place->second;
  }
}

void Attributes::read_groups(const std::string& kind) {
  if (population_.find(kind + "_group_id")) {
    group_of_ = ids(kind + "_group_id");
    index_in_group_ = ids(kind + "_group_index");
    if (counts_in_16_bits(index_in_group_)) std::iota(index_in_group_.begin(), index_in_group_.end(), 0);
  } else if (population_.find("0")) {
    group_of_.resize(size());
    index_in_group_.resize(size());
    std::iota(index_in_group_.begin(), index_in_group_.end(), 0);
  }
  std::map<std::uint32_t, std::uint32_t> places;
  for (std::size_t row = 0; row < group_of_.size(); ++row) {
    const auto [place, is_new] = places.try_emplace(group_of_[row], groups_.size());
    if (is_new) groups_.push_back({population_.at(std::to_string(place->first))});
    group_of_[row] = place->second;
    std::size_t& used = groups_[place->second].rows_used;
    used = std::max(used, std::size_t{index_in_group_[row]} + 1);
  }
}

std::vector<std::uint32_t> Attributes::ids(const std::string& name) const {
  const Hdf5Object dataset = population_.at(name);
  if (dataset.size() != size())
    dataset.fail(fmt::format("has {} values for {} rows", dataset.size(), size()));
  return dataset.ids();
}

Attributes::Column::Stored Attributes::stored(const Group& group, const std::string& name) {
  const std::optional<Hdf5Object> dataset = group.object.find(name);
  if (!dataset) return {};
  if (dataset->size() < group.rows_used)
    dataset->fail(fmt::format("has {} values for {} rows", dataset->size(), group.rows_used));
  if (dataset->has_text()) return {.texts = dataset->texts(group.rows_used)};
  Column::Stored values{dataset->numbers(group.rows_used)};
  if (const auto library = group.object.find("@library/" + name)) {
    const std::size_t last = std::ranges::max(dataset->ids(group.rows_used));
    values.texts = library->texts(last + 1);
    if (last >= values.texts.size()) dataset->fail("has a number that its @library lacks");
  }
  return values;
}

Attributes::Column Attributes::column(const std::string& name) const {
  asked_for_.insert(name);
  Column column;
  column.rows_ = this;
  for (const Group& group : groups_) column.by_group_.push_back(stored(group, name));
  for (const Record& type : types_) column.by_type_.push_back(type.contains(name) ? type.at(name) : Value());
  return column;
}

std::map<std::string, Attributes::Column> Attributes::parameters(
    const std::optional<Setting>& folder, const std::function<bool(std::size_t)>& wanted) {
  const std::string key = "dynamics_params";
  const std::string prefix = key + "/";
  std::set<std::string> names;
  std::vector<bool> seen(types_.size());
  for (std::size_t row = 0; row < size(); ++row) {
    if (seen[type_of_[row]] || !wanted(row)) continue;
    seen[type_of_[row]] = true;
    Record& type = types_[type_of_[row]];
    if (!type.contains(key)) continue;
    const std::string* file = std::get_if<std::string>(&type[key]);
    if (file == nullptr || !folder)
      population_.fail(fmt::format("has the {} {}, which no folder among the circuit's components holds", key,
                                   type[key].shown()));
    for (const Setting& parameter : folder->read_named(*file).items()) {
      names.insert(parameter.key());
      type[prefix + parameter.key()] = parameter.value();
    }
  }
  for (const Group& group : groups_) {
    if (const auto own = group.object.find(key))
      std::ranges::move(own->names(), std::inserter(names, names.end()));
  }
  std::map<std::string, Column> columns;
  for (const std::string& name : names) columns.emplace(name, column(prefix + name));
  return columns;
}

std::set<std::string> Attributes::unused() const {
  std::set<std::string> names;
  const auto add = [&](const std::string& name) {
    if (!asked_for_.contains(name)) names.insert(in_quotes(name));
  };
  for (const Record& type : types_) {
    for (const auto& [name, value] : type) {
      if (value.given()) add(name);
    }
  }
  for (const Group& group : groups_) std::ranges::for_each(group.object.names(), add);
  return names;
}

std::optional<Setting> own_setting(const Setting& files, const std::string& population,
                                   const std::string& key) {
  const std::optional<Setting> populations = files.find("populations");
  return populations && populations->is_object() ? populations->find(population, key) : std::nullopt;
}

std::optional<Setting> models_folder(const Config& config, const Setting& files,
                                     const std::string& population, const std::string& key) {
  const std::optional<Setting> own = own_setting(files, population, key);
  return own ? own : config.find("components", key);
}

}  // namespace myelin::sonata
