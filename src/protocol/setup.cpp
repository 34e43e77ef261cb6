#include "protocol/setup.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/codec.h"
#include "model/limits.h"
#include "model/list_pieces.h"
#include "model/load.h"
#include "platform/host.h"
#include "platform/record_file.h"
#include "protocol/batch.h"
#include "protocol/checks.h"

namespace myelin {
namespace {

constexpr std::size_t kEnvelopeBytes = 1024;  // the file's framing and the message's

void check_options(const RunOptions& options, std::size_t sensors) {
  MYELIN_WELL_FORMED(options.first_tick >= 0 && options.first_tick % kChunkTicks == 0);
  MYELIN_WELL_FORMED(options.end >= options.first_tick && options.end <= kMaxTick);
  MYELIN_WELL_FORMED(options.copies == 1 || options.copies == 2);
  MYELIN_WELL_FORMED(options.fan_out >= 1 && !(options.lockstep && options.paced));
  for (const Nanos time : {options.lead, options.link_delay, options.link_jitter, options.random_moves})
    MYELIN_WELL_FORMED(time >= 0 && time <= kMaxOptionTime);
  MYELIN_WELL_FORMED(options.link_loss >= 0 && options.link_loss <= kMaxLinkLoss);
  MYELIN_WELL_FORMED(std::ranges::is_sorted(options.snapshots));
  for (const Tick tick : options.snapshots)
    MYELIN_WELL_FORMED(tick > options.first_tick && tick <= kMaxTick && tick % kBlockTicks == 0);
  MYELIN_WELL_FORMED(options.page_bytes > 0 && options.sweep_step > 0 && options.sweep_step <= kChunkTicks &&
                     options.sweep_step % kBlockTicks == 0);
  MYELIN_WELL_FORMED(options.arms.period >= 0 && options.arms.period <= kMaxTick);
  MYELIN_WELL_FORMED(options.keep >= 0 && options.keep <= kMaxTick &&
                     (options.keep == 0 || options.archive.empty()));
  MYELIN_WELL_FORMED(options.sensor_modes.size() == sensors);
  for (const SensorMode mode : options.sensor_modes) MYELIN_WELL_FORMED(mode <= SensorMode::kReplay);
}

void check_fit(const Setup& setup) {
  const std::size_t modules = setup.model.part_count();
  MYELIN_WELL_FORMED(setup.id != 0 && setup.plan.homes.size() == modules &&
                     setup.plan.work.size() == modules);
  MYELIN_WELL_FORMED(setup.plan.bytes.empty() || setup.plan.bytes.size() == modules);
  MYELIN_WELL_FORMED(std::isfinite(setup.plan.one_way_ms));
  MYELIN_WELL_FORMED(setup.plan.departures >= 1 && setup.plan.departures <= kTimetableTicks);
  for (const NodeSpec& node : setup.nodes) {
    // A name is also a folder of a local run.
    MYELIN_WELL_FORMED(limits::is_valid_name(node.name) && node.threads >= 1 && node.threads <= kMaxThreads);
    MYELIN_WELL_FORMED(node.speed > 0 && std::isfinite(node.speed));
    for (const auto figure : Conditions::kFigures)
      MYELIN_WELL_FORMED(node.conditions.*figure >= 0 && std::isfinite(node.conditions.*figure));
  }
  for (const Projection& projection : setup.model.projections.plain)
    MYELIN_WELL_FORMED(setup.lists_apart || projection.rows_apart == 0);
  check_members(setup, setup.plan.members);
  for (const Homes& homes : setup.plan.homes) {
    MYELIN_WELL_FORMED(homes.size() == 2 && std::ranges::max(homes) < setup.nodes.size());
    // Nodes may have been moved together since, and the module then stays away from one of them.
    MYELIN_WELL_FORMED(setup.generation != 0 ||
                       setup.nodes[homes[0]].machine != setup.nodes[homes[1]].machine);
  }
  check_options(setup.options, setup.model.sensors.size());
}

}  // namespace

Founding inherited(std::span<const Founding> foundings, std::uint32_t from, std::uint32_t to) {
  // Not an ancestor, and only its own foundings say where the two parted.
  if (from != 0 && from < to && std::ranges::count(foundings, from, &Founding::generation) == 0)
    return {to, 0, 0, true};
  Founding least;
  for (const auto& [generation, entries, saved, lossy, sealed, overruled] : foundings) {
    if (generation <= from || generation > to) continue;
    least = {generation, std::min(least.entries, entries), std::min(least.saved, saved), least.lossy || lossy,
             std::move(least.sealed)};
    least.sealed.resize(std::max(least.sealed.size(), sealed.size()), kMaxTick);
    for (std::size_t sensor = 0; sensor < sealed.size(); ++sensor)
      least.sealed[sensor] = std::clamp<Tick>(sealed[sensor], 0, least.sealed[sensor]);
  }
  return least;
}

Setup without_lists(Setup setup) {
  if (!setup.lists_apart) return setup;
  for_each_list(setup.model, [](std::uint32_t /*key*/, ModuleId /*module*/, auto& owner) {
    owner.rows_apart += std::exchange(owner.list, {}).size();
  });
  return setup;
}

void check_packed_size(const Setup& setup) {
  // Each list takes a little more room in pieces, and they may all go to one node.
  constexpr std::size_t kBytesForPiece = 96;
  const std::size_t pieces = setup.lists_apart
                                 ? setup.model.projections.plain.size() + setup.model.modules.size() +
                                       kMaxMessageBytes / sizeof(ListedSynapse) / kRowsInPiece
                                 : 0;
  if (encoded_size(setup) + pieces * kBytesForPiece > kMaxMessageBytes - kEnvelopeBytes)
    throw InputError("the model takes over 1 GiB once packed: it needs fewer listed synapses or values");
}

Bytes setup_file(const Setup& setup) {
  if (!setup.stored_nodes.empty()) {
    Setup own = setup;
    own.nodes = std::exchange(own.stored_nodes, {});
    return setup_file(own);
  }
  if (setup.model.projections.should_pack()) {
    Setup packed = setup;
    packed.model.projections.pack();
    return setup_file(packed);
  }
  check_packed_size(setup);
  Bytes encoded;
  encoded.reserve(encoded_size(setup));  // or large arrays are copied each time that it grows
  append_encoded(encoded, setup);
  return single_record_file(FileKind::kSetup, encoded, 0);
}

Setup read_setup_file(ByteView file) {
  const auto record = single_record(file, FileKind::kSetup, 0);
  if (!record) throw DecodeError("the run's setup file is damaged");
  auto setup = decode<Setup>(*record);
  check_decoded(setup.model);
  check_fit(setup);
  return setup;
}

}  // namespace myelin
