#include "model/group_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "model/wiring.h"
#include "model/wording.h"

namespace myelin {
namespace {

// One end of a slice, which may be left out.
std::optional<std::uint64_t> slice_end(std::string_view text, std::uint64_t if_empty) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  if (text.empty()) return if_empty;
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

void add_neuron(std::vector<NeuronRange>& ranges, NeuronId neuron) {
  if (ranges.empty() || ranges.back().last != neuron) ranges.push_back({neuron, neuron});
  ++ranges.back().last;
}

// `indices` has commas or spaces between them.
std::vector<NeuronRange> listed_neurons(const Field& field, NeuronRange whole, std::string_view indices) {
  std::vector<NeuronRange> ranges;
  while (!indices.empty()) {
    const std::string_view item = indices.substr(0, indices.find_first_of(", "));
    indices.remove_prefix(std::min(item.size() + 1, indices.size()));
    if (item.empty()) continue;
    const std::optional<std::uint64_t> index = slice_end(item, 0);
    if (!index || *index >= whole.size())
      field.fail(fmt::format("a list of neurons has indices from 0 to {}, not {}", whole.size() - 1,
                             in_quotes(item)));
    if (!ranges.empty() && whole.first + *index < ranges.back().last)
      field.fail(fmt::format("a list of neurons must ascend, with each once, but {} comes too late", *index));
    add_neuron(ranges, whole.first + *index);
  }
  if (ranges.empty()) field.fail("the list of neurons is empty");
  return ranges;
}

// `slice` starts at its opening bracket.
NeuronRange sliced(const Field& field, NeuronRange whole, std::string_view slice) {
  const std::size_t colon = slice.find(':');
  const bool shaped = colon != std::string_view::npos && slice.ends_with(']');
  const auto first = shaped ? slice_end(slice.substr(1, colon - 1), 0) : std::nullopt;
  const auto last =
      shaped ? slice_end(slice.substr(colon + 1, slice.size() - colon - 2), whole.size()) : std::nullopt;
  if (!first || !last) field.must_be("a group whose slice is [first:last], counting from 0");
  if (std::max(*first, *last) > whole.size()) {
    field.fail(fmt::format("the slice {} is out of range: the population has {} neurons",
                           in_quotes(field.text()), whole.size()));
  }
  if (*first >= *last) field.fail(fmt::format("the slice {} is empty", in_quotes(field.text())));
  return {whole.first + static_cast<NeuronId>(*first), whole.first + static_cast<NeuronId>(*last)};
}

std::vector<NeuronRange> chosen(const Field& field, NeuronRange whole, std::string_view text) {
  if (text.starts_with("[[") && text.ends_with("]]"))
    return listed_neurons(field, whole, text.substr(2, text.size() - 4));
  if (std::ranges::count(text, ':') != 2 || !text.ends_with(']')) return {sliced(field, whole, text)};
  const std::size_t colon = text.rfind(':');
  const std::optional<std::uint64_t> stride = slice_end(text.substr(colon + 1, text.size() - colon - 2), 1);
  if (!stride || *stride == 0) field.must_be("a group whose stride is 1 or more, as in [0:10:2]");
  const NeuronRange span = sliced(field, whole, std::string(text.substr(0, colon)) + ']');
  std::vector<NeuronRange> ranges;
  for (std::uint64_t neuron = span.first; neuron < span.last;
       neuron += std::min<std::uint64_t>(*stride, span.last))
    add_neuron(ranges, neuron);
  return ranges;
}

std::string unknown_group(const std::vector<ModuleSpec>& modules, std::string_view name) {
  const std::size_t dot = name.find('.');
  const auto module = std::ranges::find(modules, name.substr(0, dot), &ModuleSpec::name);
  if (module == modules.end()) return unknown_name("module", name.substr(0, dot), names_of(modules));
  return fmt::format("in module \"{}\": {}", module->name,
                     unknown_name("population", name.substr(dot + 1), names_of(module->populations)));
}

}  // namespace

GroupReader::GroupReader(const std::vector<ModuleSpec>& modules) : modules_(modules) {
  for (ModuleId id = 0; id < modules.size(); ++id) {
    Group all{id};
    for (const Population& population : modules[id].populations) {
      by_name_.emplace(modules[id].name + "." + population.name, Group{id, {population.neurons}});
      all.ranges.push_back(population.neurons);
    }
    by_name_.emplace(modules[id].name, std::move(all));
  }
}

Group GroupReader::read(const Field& field) {
  const std::string_view text = field.text();
  const std::string name(text.substr(0, text.find('[')));
  const auto found = by_name_.find(name);
  if (found == by_name_.end()) field.fail(unknown_group(modules_, name));
  Group group = found->second;
  if (name.size() < text.size()) {
    if (name == modules_[group.module].name)
      field.must_be("a slice of a population, as in module.population[0:10]");
    group.ranges = chosen(field, group.ranges[0], text.substr(name.size()));
    group.scattered = group.ranges.size() > 1;
  }
  ranges_read_ += group.ranges.size();
  if (ranges_read_ > limits::kGroupRanges) {
    field.fail(past_limit(limits::kGroupRanges, "populations in all of a model's groups together") +
               (group.scattered ? ", where each run of scattered neurons counts" : ""));
  }
  return group;
}

Group GroupReader::read_targets(const Field& field) {
  Group group = read(field);
  std::erase_if(group.ranges, [&](const NeuronRange& range) {
    return is_source(population_of(modules_[group.module], range.first).cell);
  });
  if (group.ranges.empty()) {
    field.fail(fmt::format("{} has only spike sources, which take no input", in_quotes(field.text())));
  }
  return group;
}

}  // namespace myelin
