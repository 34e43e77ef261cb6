#include "realtime/stepper.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "base/hash.h"
#include "engine/buffer.h"
#include "engine/prefetch.h"
#include "protocol/dense_ticks.h"
#include "protocol/sample_rows.h"

namespace myelin {
namespace {

// It is one record of the module log.
constexpr std::size_t kMostStateBytes = std::size_t{4095} << 20U;

bool checkpoint_due(ModuleId module, Tick tick) {
  return tick % kChunkTicks == checkpoint_phase(module, kChunkTicks);
}

// A paced run is spared the checkpoints that nobody asked for, which all modules would make in the same tick.
bool may_be_forked(const RunOptions& options, Tick tick) {
  if (options.paced) return is_asked_snapshot(options, tick);
  return std::ranges::binary_search(options.snapshots, tick) || tick == round_down(options.end, kBlockTicks);
}

NeuronRange hull_of(std::span<const NeuronRange> ranges) {
  if (ranges.empty()) return {};
  return {std::ranges::min(ranges, {}, &NeuronRange::first).first,
          std::ranges::max(ranges, {}, &NeuronRange::last).last};
}

std::span<const NeuronId> fired_within(std::span<const NeuronId> fired, NeuronRange range) {
  if (fired.empty() || fired.back() < range.first || range.last <= fired.front()) return {};
  return {std::ranges::lower_bound(fired, range.first), std::ranges::lower_bound(fired, range.last)};
}

}  // namespace

Stepper::Stepper(std::shared_ptr<const Blueprint> run, ModuleId module, unsigned threads,
                 std::shared_ptr<const SynapseLists> lists, double share, ClaimMemory claim_memory)
    : run_(std::move(run)),
      module_(module),
      threads_(threads),
      share_(share),
      claim_memory_(std::move(claim_memory)),
      wiring_(run_->wiring.modules[module]),
      width_(spike_width(run_->model.module_of(module))),
      lists_(std::move(lists)) {
  for (const FeedId id : run_->feeds.into(module)) {
    const Feed& feed = run_->feeds[id];
    intake_.push_back({Raster(), &feed, feed.reach, feed.kind == Feed::Kind::kLink, feed.senders.size() > 1,
                       hull_of(feed.senders)});
  }
  const std::uint32_t steps = run_->model.module_of(module).steps;
  for (const LinkId tract : wiring_.tracts) {
    for (const NeuronRange senders : run_->wiring.tracts()[tract].senders)
      tract_ranges_.push_back(spike_range(senders, steps));
  }
  tract_hull_ = hull_of(tract_ranges_);
  for (const Population& population : run_->model.module_of(module).populations) {
    (population.record ? recorded_ranges_ : unrecorded_ranges_)
        .push_back(spike_range(population.neurons, steps));
  }
  NeuronRange hull{width_, 0};
  for (const LinkId link : wiring_.outgoing) {
    const std::vector<NeuronRange>& senders = run_->wiring.links[link].senders;
    hull = {std::min(hull.first, senders.front().first), std::max(hull.last, senders.back().last)};
  }
  if (!wiring_.outgoing.empty()) projecting_ = spike_range(hull, steps);
  actuators.resize(wiring_.actuators.size());
  step_intake_.links.resize(wiring_.incoming.size());
  step_intake_.samples.resize(wiring_.sensors.size());
}

std::string Stepper::failure_of(const std::function<void()>& work) {
  try {
    work();
    return {};
  } catch (const DecodeError& malformed) {
    return fmt::format("its log cannot be used: {}", malformed.what());
  } catch (const RunError& limit) {
    return limit.what();
  }
}

void Stepper::build(Parallel& parallel) {
  if (!first_state_.empty()) return engine_->load(first_state_);
  engine_.reset();
  engine_ = Engine::build(run_->model, run_->wiring, module_,
                          {.first_tick = run_->options.first_tick,
                           .threads = threads_,
                           .lists = lists_.get(),
                           .share = share_,
                           .numerics = run_->numerics,
                           .claim_memory = claim_memory_},
                          parallel);
  // Loading touches all of the state's memory, which the first tick would otherwise wait for.
  const Bytes state = engine_->save_unlearnt({});
  engine_->load(state);
  pages_ = Sweeps::pages_for(run_->options, engine_->learnt().bytes());
  checkpoint_bytes_ = state.size() + (pages_ == 0 ? engine_->learnt().bytes() : 0);
  if (lists_ && !lists_->empty()) first_state_ = engine_->save({});
  lists_.reset();
  // Its threads will take several MB for their sums when the first spikes come.
  constexpr NeuronId kManyNeurons = 50'000;
  if (run_->options.paced && threads_ > 1 && run_->model.part(module_).neurons.size() > kManyNeurons)
    engine::touch_memory_ahead();
}

// Pages that have not come yet hold anything meanwhile. That cannot reach the others, since the spikes are
// known.
void Stepper::absorb(const FileId& id, ByteView file, Parallel& parallel) {
  if (!engine_) build(parallel);
  const auto [head, state, synapses] = open_page_file(file, id);
  if (head.index == 0) {
    engine_->load(state);
  } else {
    MYELIN_WELL_FORMED(head.index == absorbed_);
    take_logged(head.intake, tick() + kBlockTicks);
    const auto relearn = [&](std::span<const NeuronId> fired) {
      prepare_intake(tick());
      engine_->relearn(step_intake_, fired, parallel);
    };
    decode_fired(head.recorded, head.unrecorded, tick(), relearn);
  }
  engine_->learnt().load(synapses, {head.index, head.count});
  absorbed_ = head.index + 1;
  open_block();
}

void Stepper::load(const Checkpoint& from, const PageSource& pages, Parallel& parallel) {
  for (std::size_t index = 0; index < from.pages.size(); ++index)
    absorb(page_of(run_->options, from, index), pages(index), parallel);
  load(from, parallel);
}

void Stepper::load(const Checkpoint& from, Parallel& parallel) {
  MYELIN_WELL_FORMED(from.pages.empty() || (absorbed_ == from.pages.size() && tick() == from.tick));
  absorbed_ = 0;
  has_ordered_room_ = false;
  swept_.clear();
  if (!engine_ || (from.state.empty() && tick() != from.tick)) build(parallel);
  block.reset();
  if (from.tick % kBlockTicks != 0) return load_midway(from);
  if (!from.state.empty()) engine_->load(from.state);
  MYELIN_WELL_FORMED(tick() == from.tick);
  digest_ = from.digest;
  open_block();
}

void Stepper::open_block() {
  open_intake();
  open_record();
}

void Stepper::open_intake() {
  const Tick from = round_down(tick(), kBlockTicks);
  intake_to_ = from + kBlockTicks;
  for (Inflow& inflow : intake_) inflow.ticks.reset(from - inflow.reach);
}

void Stepper::open_record() {
  open_ = {.module = module_, .from = round_down(tick(), kBlockTicks), .previous = digest_};
  makes_checkpoint_ = pages_ == 0 && (checkpoint_due(module_, open_.to()) ||
                                      may_be_forked(run_->options, open_.to() + kLongestReach));
  open_.spikes.reserve(kBlockTicks);
  open_.link_spikes.reserve(kBlockTicks);
  open_.synaptic_events.reserve(kBlockTicks);
  record_.probes.clear();
  record_.actuators.clear();
  recorded_.reset(open_.from);
  unrecorded_.reset(open_.from);
}

void Stepper::take_logged(const Block& logged) {
  MYELIN_CHECK(logged.from == open_.from);
  take_logged(logged.intake, logged.reach());
}

void Stepper::take_logged(const std::vector<Bytes>& intake, Tick to) {
  MYELIN_WELL_FORMED(intake.size() == intake_.size());
  for (std::size_t index = 0; Inflow & inflow : intake_)
    inflow.feed->decode(intake[index++], open_.from - inflow.reach, to - inflow.reach, inflow.ticks);
}

void Stepper::prefetch_intake() const {
  engine::prefetch(intake_.data(), intake_.size());
  engine::prefetch(step_intake_.links.data(), step_intake_.links.size());
  for (const Inflow& inflow : intake_) inflow.ticks.prefetch_end();
}

Tick Stepper::take_intake(std::size_t index, const Track& heard, const Track& own, Tick stop) {
  Inflow& inflow = intake_[index];
  Raster& intake = inflow.ticks;
  for (const Track* track : {&heard, &own}) {
    if (intake.to() >= stop - inflow.reach) break;
    if (track->end_from(intake.to()) == intake.to()) continue;
    // All that the block needs is taken, so that a long link's track is visited once for each frame.
    track->read(intake.to(), intake_to_ - inflow.reach, [&](Track::Values values) {
      if (inflow.is_link && !values.empty()) values = fired_within(unpacked(values, unpacked_), inflow.hull);
      inflow.has_gaps && !values.empty() ? intake.push_within(values, inflow.feed->senders)
                                         : intake.push(values);
      return true;
    });
  }
  return intake.to() + inflow.reach;
}

// Raster::at is the causal check: it refuses a tick that no frame has vouched for.
void Stepper::prepare_intake(Tick tick) {
  LinkSpikes* link = step_intake_.links.data();
  std::vector<float>* sample = step_intake_.samples.data();
  for (const Inflow& inflow : intake_) {
    const Tick sent = tick - inflow.reach;
    if (inflow.is_link) {
      const auto neurons = inflow.ticks.at(sent);
      link->sent = sent;
      link++->neurons.assign(neurons.begin(), neurons.end());
    } else if (inflow.feed->of_samples) {
      unpack_sample(inflow.ticks.at(sent), *sample++);
    } else {
      *sample++ = inflow.ticks.floats_at(sent);
    }
  }
}

void Stepper::run(Tick stop) {
  Serial serial;
  run(stop, serial);
}

void Stepper::run(Tick stop, Parallel& parallel) {
  MYELIN_CHECK(stop <= open_.to());
  projected.reset(tick());
  for (Raster& actuator : actuators) actuator.reset(tick());
  while (tick() < stop) {
    prepare_intake(tick());
    engine_->step(step_intake_, output_, parallel);
    project(output_.fired);
    record();
  }
}

std::optional<std::size_t> Stepper::open(Tick tick, bool overlaps) {
  prepare_intake(tick);
  if (overlaps && !engine_->may_overlap(step_intake_)) return std::nullopt;
  return engine_->open(step_intake_);
}

void Stepper::gather_sent(Tick tick) {
  engine_->gather_sent(tick, sent_);
  projected.reset(tick);
  project(sent_);
}

void Stepper::close() {
  for (Raster& actuator : actuators) actuator.reset(tick());
  engine_->close(output_);
  record();
}

void Stepper::record() {
  recorded_.push_within(output_.fired, recorded_ranges_);
  unrecorded_.push_within(output_.fired, unrecorded_ranges_);
  record_.probes.insert(record_.probes.end(), output_.probes.begin(), output_.probes.end());
  record_.actuators.insert(record_.actuators.end(), output_.actuators.begin(), output_.actuators.end());
  std::span<const float> values = output_.actuators;
  for (std::size_t index = 0; index < actuators.size(); ++index) {
    const std::uint32_t channels = run_->model.actuators[wiring_.actuators[index]].channels;
    actuators[index].add_floats(values.first(channels));
    actuators[index].close_tick();
    values = values.subspan(channels);
  }

  std::uint64_t link_spikes = 0;
  if (const auto leaving = fired_within(output_.fired, tract_hull_); !leaving.empty()) {
    for (const NeuronRange range : tract_ranges_) link_spikes += fired_within(leaving, range).size();
  }
  open_.spikes.push_back(output_.fired.size());
  open_.link_spikes.push_back(link_spikes);
  open_.synaptic_events.push_back(output_.synaptic_events);
  if (!saves_stubs(run_->options)) return;
  Digest digest = open_.tick_digests.empty() ? digest_ : open_.tick_digests.back();
  for (const ByteView part : {bytes_of(output_.fired), bytes_of(output_.probes), bytes_of(output_.actuators)})
    digest = hash(part, digest);
  open_.tick_digests.push_back(digest);
}

void Stepper::project(std::span<const NeuronId> fired) {
  projected.push(packed(fired_within(fired, projecting_), bitmap_));
}

void Stepper::cut_stub() {
  block = std::make_shared<Block>(open_);
  MYELIN_CHECK(open_.from < tick() && tick() < open_.to());
  const auto padded = [&](Raster spikes) {
    while (spikes.to() < open_.to()) spikes.close_tick();
    return encode_spikes(spikes, width_);
  };
  RecordBlock record{open_.tick_digests.empty() ? 0 : open_.tick_digests.back(), padded(recorded_),
                     record_.probes, record_.actuators};
  record.probes.resize(kBlockTicks * wiring_.probe_values);
  record.actuators.resize(kBlockTicks * wiring_.actuator_values);
  block->digest = record.digest;
  block->record = encode_record_block(record);
  block->unrecorded = padded(unrecorded_);
  for (const Inflow& inflow : intake_) {
    Raster taken(inflow.ticks.from());
    taken.extend(inflow.ticks, tick() - inflow.reach);
    block->intake.push_back(inflow.feed->encode(taken));
  }
  block->spikes.resize(kBlockTicks);
  block->link_spikes.resize(kBlockTicks);
  block->synaptic_events.resize(kBlockTicks);
}

void Stepper::close_block() {
  MYELIN_CHECK(tick() == open_.to());
  open_.intake.reserve(intake_.size());
  for (const Inflow& inflow : intake_) open_.intake.push_back(inflow.feed->encode(inflow.ticks));
  encode_record(engine_->digest());
  open_intake();
}

void Stepper::end_block() {
  MYELIN_CHECK(tick() == open_.to() && may_encode_later());
  ended_state_ = engine_->digest();
  ended_intake_.resize(intake_.size());
  for (std::size_t index = 0; Inflow & inflow : intake_) std::swap(inflow.ticks, ended_intake_[index++]);
  open_intake();
}

void Stepper::encode_block() {
  for (std::size_t index = 0; const Inflow& inflow : intake_)
    open_.intake.push_back(inflow.feed->encode(ended_intake_[index++]));
  encode_record(ended_state_);
}

void Stepper::encode_record(Digest state) {
  const std::vector<Digest> states{state};
  record_.spikes = encode_spikes(recorded_, width_);
  open_.unrecorded = encode_spikes(unrecorded_, width_);
  for (const ByteView part : {bytes_of(states), bytes_of(record_.spikes), bytes_of(open_.unrecorded),
                              bytes_of(record_.probes), bytes_of(record_.actuators)}) {
    digest_ = hash(part, digest_);
  }
  open_.digest = record_.digest = digest_;
  open_.record = encode_record_block(record_);
  open_.record.shrink_to_fit();
  block = std::make_shared<Block>(std::move(open_));
  if (makes_checkpoint_) make_checkpoint(engine_->save(take_room(checkpoint_bytes_)), {});
  if (page_due(tick())) cut_page();
  const bool took_room = makes_checkpoint_;
  open_record();
  has_ordered_room_ &= !took_room && checkpoint_is_near();
  if (!has_ordered_room_) rooms.clear();
}

void Stepper::make_checkpoint(Bytes state, std::vector<Digest> pages) {
  checkpoint_bytes_ = state.size();
  if (checkpoint_bytes_ > kMostStateBytes) {
    throw RunError(fmt::format("its state has {} MiB, and a checkpoint holds {}: cut it with --split",
                               checkpoint_bytes_ >> 20U, kMostStateBytes >> 20U));
  }
  checkpoint =
      std::make_shared<Checkpoint>(Checkpoint{module_, tick(), digest_, std::move(state), std::move(pages)});
}

// A sweep that began before the run did is left out.
std::optional<std::size_t> Stepper::page_due(Tick tick) const {
  const auto due = pages_ > 0 ? Sweeps(run_->options, module_, pages_).page_at(tick) : std::nullopt;
  return due == swept_.size() ? due : std::nullopt;
}

void Stepper::cut_page() {
  const Page share{swept_.size(), pages_};
  PageHead head{static_cast<std::uint32_t>(share.index), static_cast<std::uint32_t>(pages_)};
  Bytes state;
  if (share.index == 0) {
    state = engine_->save_unlearnt(take_room(checkpoint_bytes_));
    checkpoint_bytes_ = state.size();
  } else {
    head.recorded = record_.spikes;
    head.unrecorded = block->unrecorded;
    head.intake = block->intake;
  }
  Bytes synapses = take_room(engine_->learnt().bytes(share));
  engine_->learnt().append_to(synapses, share);
  const Sweeps sweeps(run_->options, module_, pages_);
  page = std::make_shared<PageFile>(sweeps.file(sweeps.end_from(tick()), share.index, 0), head,
                                    std::move(state), std::move(synapses));
  swept_.push_back(page->id.digest);
  if (swept_.size() == pages_)
    make_checkpoint(engine_->save_unlearnt(take_room(checkpoint_bytes_)), std::exchange(swept_, {}));
}

// A virtual machine may take 3 ms for each MB that it has not touched, and far longer beside busy compute
// threads.
bool Stepper::checkpoint_is_near() const {
  constexpr std::size_t kBytesInBlock = 1 << 20;
  constexpr std::size_t kMostBlocks = kChunkTicks / kBlockTicks / 2;
  const Tick left =
      (checkpoint_phase(module_, kChunkTicks) + kChunkTicks - open_.to() % kChunkTicks) % kChunkTicks;
  return pages_ == 0 &&
         std::cmp_less_equal(left / kBlockTicks, std::min(checkpoint_bytes_ / kBytesInBlock, kMostBlocks));
}

std::vector<std::size_t> Stepper::upcoming_rooms() {
  if (has_ordered_room_) return {};
  has_ordered_room_ = checkpoint_is_near();
  std::vector<std::size_t> sizes;
  const std::optional<std::size_t> due = page_due(open_.to());
  if (due) sizes.push_back(engine_->learnt().bytes({*due, pages_}));
  if (has_ordered_room_ || makes_checkpoint_ || (due && (*due == 0 || *due + 1 == pages_)))
    sizes.push_back(checkpoint_bytes_ + checkpoint_bytes_ / 8);
  return sizes;
}

// The smallest that is large enough, emptied.
Bytes Stepper::take_room(std::size_t bytes) {
  std::ranges::sort(rooms, {}, &Bytes::capacity);
  const auto found = std::ranges::lower_bound(rooms, bytes, {}, &Bytes::capacity);
  Bytes room = found == rooms.end() ? Bytes() : std::exchange(*found, {});
  room.clear();
  room.reserve(bytes);
  return room;
}

void Stepper::decode_fired(ByteView recorded, ByteView unrecorded, Tick from,
                           const std::function<void(std::span<const NeuronId>)>& take) const {
  std::array<Raster, 2> spikes;
  decode_spikes(recorded, from, from + kBlockTicks, width_, spikes[0]);
  decode_spikes(unrecorded, from, from + kBlockTicks, width_, spikes[1]);
  std::vector<NeuronId> fired;
  for (Tick at = from; at < from + kBlockTicks; ++at) {
    fired.clear();
    std::ranges::merge(spikes[0].at(at), spikes[1].at(at), std::back_inserter(fired));
    take(fired);
  }
}

void Stepper::recall(const std::vector<BlockPtr>& blocks) {
  projected.reset(blocks.empty() ? open_.from : blocks.front()->from);
  for (const BlockPtr& past : blocks) {
    decode_fired(decode_record_block(past->record).spikes, past->unrecorded, past->from,
                 std::bind_front(&Stepper::project, this));
  }
  while (projected.to() < tick()) {
    sent_.clear();
    std::ranges::merge(recorded_.at(projected.to()), unrecorded_.at(projected.to()),
                       std::back_inserter(sent_));
    project(sent_);
  }
  for (Raster& actuator : actuators) actuator.reset(tick());
}

}  // namespace myelin
