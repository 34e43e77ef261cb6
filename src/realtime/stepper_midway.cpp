// A checkpoint within a block, for a copy that is to take the lead in a burst. It is never logged.
#include "base/codec.h"
#include "base/errors.h"
#include "protocol/checks.h"
#include "realtime/stepper.h"

namespace myelin {
namespace {

struct MidwayState {
  Bytes engine;
  Block begun;  // as cut_stub() gives it
  MYELIN_FIELDS(engine, begun)
};

}  // namespace

void Stepper::save_midway() {
  Bytes state = encode(MidwayState{engine_->save({}), std::move(*std::exchange(block, nullptr))});
  checkpoint = std::make_shared<Checkpoint>(Checkpoint{module_, tick(), digest_, std::move(state)});
}

void Stepper::load_midway(const Checkpoint& from) {
  auto state = decode<MidwayState>(from.state);
  block = std::make_shared<Block>(std::move(state.begun));
  check_logged(*run_, BlockPtr(block));
  const auto ticks = static_cast<std::size_t>(from.tick % kBlockTicks);
  MYELIN_WELL_FORMED(block->from == round_down(from.tick, kBlockTicks) && block->previous == from.digest);
  MYELIN_WELL_FORMED(block->tick_digests.size() == (saves_stubs(run_->options) ? ticks : 0));
  engine_->load(state.engine);
  MYELIN_WELL_FORMED(tick() == from.tick);
  digest_ = from.digest;
  open_block();

  const auto so_far = [&](auto values, std::size_t in_a_tick = 1) {
    values.resize(ticks * in_a_tick);
    return values;
  };
  open_.spikes = so_far(block->spikes);
  open_.link_spikes = so_far(block->link_spikes);
  open_.synaptic_events = so_far(block->synaptic_events);
  open_.tick_digests = block->tick_digests;
  const RecordBlock record = decode_record_block(block->record);
  record_.probes = so_far(record.probes, wiring_.probe_values);
  record_.actuators = so_far(record.actuators, wiring_.actuator_values);
  decode_fired(record.spikes, block->unrecorded, open_.from, [&](std::span<const NeuronId> fired) {
    if (recorded_.to() == tick()) return;
    recorded_.push_within(fired, recorded_ranges_);
    unrecorded_.push_within(fired, unrecorded_ranges_);
  });
  take_logged(block->intake, tick());
}

}  // namespace myelin
