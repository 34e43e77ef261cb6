#include "client/value_reader.h"

#include <set>

#include "base/errors.h"
#include "model/probe_values.h"

namespace myelin {

ValueReader::Sources ValueReader::sources_of(const Model& model, Kind kind, const Selection& selection) {
  const bool probes = kind == Kind::kProbes;
  std::vector<Sources> by_module(model.modules.size());
  std::vector<std::size_t> recorded(model.part_count());
  for (std::uint32_t index = 0; index < (probes ? model.probes.size() : model.actuators.size()); ++index) {
    const Group& group = probes ? model.probes[index].of : model.actuators[index].from;
    Source& source = by_module[group.module].emplace_back(Source{index});
    for (const auto& [part, neurons] : shares_of(model, group)) {
      const std::size_t width =
          probes ? recorded_values(model.probes[index], neurons.size()) : model.actuators[index].channels;
      source.shares.push_back({part, recorded[part], width});
      recorded[part] += width * (probes ? model.probes[index].rows(model.steps_of(group)) : 1);
    }
  }
  Sources sources;
  for (const ModuleId module : select_modules(model, selection.modules))
    std::ranges::move(by_module[module], std::back_inserter(sources));
  return sources;
}

std::vector<ModuleId> ValueReader::parts_holding(const Sources& sources) {
  std::set<ModuleId> parts;
  for (const Source& source : sources) {
    for (const Share& share : source.shares) parts.insert(share.part);
  }
  return {parts.begin(), parts.end()};
}

ValueReader::ValueReader(const RunFolder& folder, Kind kind, const Selection& selection)
    : setup_(folder.setup()),
      kind_(kind),
      sources_(sources_of(folder.setup()->model, kind, selection)),
      blocks_(folder, parts_holding(sources_), selection) {}

std::span<const float> ValueReader::values_of(const Share& share, Tick tick, std::uint32_t row) const {
  const std::vector<ModuleId>& parts = blocks_.modules();
  const RecordBlock& block = row_.blocks[std::ranges::lower_bound(parts, share.part) - parts.begin()];
  const std::span<const float> all = kind_ == Kind::kProbes ? block.probes : block.actuators;
  const std::size_t stride = all.size() / kBlockTicks;
  const std::size_t offset = share.offset + row * share.width;
  MYELIN_WELL_FORMED(offset + share.width <= stride);
  return all.subspan((tick - row_.first()) * stride + offset, share.width);
}

bool ValueReader::has_row(const Source& source, Tick tick, std::uint32_t row) const {
  if (kind_ == Kind::kActuators) return row == 0;
  const Probe& probe = setup_->model.probes[source.index];
  return probe.sampled_step(tick, row, setup_->model.steps_of(probe.of)).has_value();
}

std::size_t ValueReader::width(std::uint32_t index) const {
  const Model& model = setup_->model;
  return kind_ == Kind::kProbes ? model.probes[index].columns() : model.actuators[index].channels;
}

bool ValueReader::visit_next(const Visit& visit) {
  return blocks_.use_next(row_, [&] {
    std::vector<std::span<const float>> shares;
    for (Tick tick = row_.from; tick < row_.to; ++tick) {
      for (const Source& source : sources_) {
        joined_.clear();
        for (std::uint32_t row = 0; has_row(source, tick, row); ++row) {
          shares.clear();
          for (const Share& share : source.shares) shares.push_back(values_of(share, tick, row));
          kind_ == Kind::kProbes ? join_row(setup_->model.probes[source.index], shares, joined_)
                                 : joined_.assign(shares[0].begin(), shares[0].end());
        }
        visit(tick, source.index, joined_);
      }
    }
  });
}

}  // namespace myelin
