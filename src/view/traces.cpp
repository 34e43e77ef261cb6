#include "view/traces.h"

#include <fmt/core.h>

#include "base/errors.h"
#include "model/probe_values.h"

namespace myelin {
namespace {

constexpr std::size_t kMostLinesOfAKind = 256;
constexpr std::size_t kMostLinesOfATrace = 8;

std::string neuron_name(const Model& model, const Group& group, std::size_t index) {
  auto range = group.ranges.begin();
  for (; index >= range->size(); ++range) index -= range->size();
  const Population& population = population_of(model.modules[group.module], range->first);
  return fmt::format("{}[{}]", population.name, range->first + index - population.neurons.first);
}

}  // namespace

Traces::Traces(const Model& model) : model_(model), columns_(model.part_count()) {
  for (const auto kind : {ValueReader::Kind::kActuators, ValueReader::Kind::kProbes}) {
    ValueReader::Sources sources = ValueReader::sources_of(model, kind, {});
    std::ranges::sort(sources, {}, &ValueReader::Source::index);
    sources.resize(std::min(sources.size(), kMostLinesOfAKind));
    for (const ValueReader::Source& source : sources)
      add(kind, source, std::min(kMostLinesOfAKind / sources.size(), kMostLinesOfATrace));
  }
}

void Traces::add(ValueReader::Kind kind, const ValueReader::Source& source, std::size_t most_lines) {
  const Probe* probe = kind == ValueReader::Kind::kProbes ? &model_.probes[source.index] : nullptr;
  Trace& trace = traces_.emplace_back(
      probe ? Trace{fmt::format("{}: {} in {}", source.index, probe->variable,
                                model_.modules[probe->of.module].name),
                    probe, probe->columns()}
            : Trace{model_.actuators[source.index].name, nullptr, model_.actuators[source.index].channels});
  if (probe != nullptr) {
    trace.columns = probe->is_by_neuron() ? "neurons" : "values";
  } else {
    const std::string& variable = model_.actuators[source.index].variable;
    trace.columns = variable.empty() ? "channels, in Hz" : "channels of " + variable;
  }
  const std::size_t count = std::min(most_lines, trace.width);
  for (std::size_t line = 0; line < count; ++line) {
    const std::size_t index = line * trace.width / count;
    Line& added = trace.lines.emplace_back();
    const auto pick = [&](const ValueReader::Share& share, std::size_t within) {
      added.inputs.push_back({share.part, columns_[share.part].size()});
      columns_[share.part].push_back({probe, share.offset + within, share.width});
    };
    if (probe != nullptr && !probe->is_by_neuron()) {
      added.name = column_name(*probe, index);
      for (const ValueReader::Share& share : source.shares) {
        for (std::size_t value = 0; value < share.width / trace.width; ++value) pick(share, index + value);
      }
      continue;
    }
    auto share = source.shares.begin();
    std::size_t within = index;
    for (; within >= share->width; ++share) within -= share->width;
    added.name = probe ? neuron_name(model_, probe->of, index) : fmt::format("channel {}", index);
    pick(*share, within);
  }
}

std::size_t Traces::lines() const {
  std::size_t count = 0;
  for (const std::vector<Column>& columns : columns_) count += columns.size();
  return count;
}

// A probe with `every` has several samples in a tick, or none.
std::optional<std::uint32_t> Traces::last_row(const Probe* probe, Tick tick) const {
  if (probe == nullptr) return 0;
  const std::uint32_t steps = model_.steps_of(probe->of);
  for (std::uint32_t row = probe->rows(steps); row-- > 0;) {
    if (probe->sampled_step(tick, row, steps)) return row;
  }
  return std::nullopt;
}

std::vector<float> Traces::pick(ModuleId part, Tick first, const RecordBlock& block) const {
  std::vector<float> picked;
  picked.reserve(columns_[part].size() * kBlockTicks);
  for (const Column& column : columns_[part]) {
    const std::vector<float>& all = column.probe ? block.probes : block.actuators;
    const std::size_t stride = all.size() / kBlockTicks;
    for (Tick tick = 0; tick < kBlockTicks; ++tick) {
      const std::size_t offset =
          column.offset + last_row(column.probe, first + tick).value_or(0) * column.row_width;
      MYELIN_WELL_FORMED(offset < stride);
      picked.push_back(all[tick * stride + offset]);
    }
  }
  return picked;
}

nlohmann::ordered_json Traces::describe() const {
  auto described = nlohmann::ordered_json::array();
  for (const Trace& trace : traces_) {
    std::vector<std::string> names;
    std::ranges::transform(trace.lines, std::back_inserter(names), &Line::name);
    const std::uint32_t steps = trace.probe ? model_.steps_of(trace.probe->of) : 1;
    described.push_back(
        {{"kind", trace.probe ? "probe" : "actuator"},
         {"name", trace.name},
         {"columns", trace.columns},
         {"width", trace.width},
         {"every", trace.probe ? static_cast<double>(trace.probe->interval(steps)) / steps : 1},
         {"lines", names}});
  }
  return described;
}

nlohmann::ordered_json Traces::window(std::size_t trace, Tick from, Tick to, const Find& find) const {
  const std::vector<Line>& lines = traces_.at(trace).lines;
  std::vector<Tick> ticks;
  std::vector<std::vector<float>> values(lines.size());
  std::vector<Input> inputs;
  for (const Line& line : lines) inputs.insert(inputs.end(), line.inputs.begin(), line.inputs.end());
  std::vector<Picked> picked(inputs.size());
  std::vector<float> recorded;
  const Probe* const probe = traces_[trace].probe;
  for (Tick first = from; first < to; first += kBlockTicks) {
    std::ranges::transform(inputs, picked.begin(),
                           [&](const Input& input) { return find(input.part, first); });
    const Tick known = std::min(std::ranges::min(picked, {}, &Picked::ticks).ticks, to - first);
    for (Tick tick = 0; tick < known; ++tick) {
      if (!last_row(probe, first + tick)) continue;
      ticks.push_back(first + tick - from);
      auto next = picked.begin();
      for (std::size_t line = 0; line < lines.size(); ++line) {
        recorded.clear();
        for (const Input& input : lines[line].inputs)
          recorded.push_back((next++)->values[input.column * kBlockTicks + tick]);
        values[line].push_back(probe == nullptr || probe->is_by_neuron() ? recorded[0]
                                                                         : join_column(*probe, recorded));
      }
    }
  }
  return {{"trace", trace}, {"ticks", ticks}, {"lines", values}};
}

}  // namespace myelin
