#include "engine/plasticity/own/own_synapses.h"

#include <ranges>

#include "engine/plasticity/own/lane_kernels.h"

namespace myelin::engine {
namespace {

constexpr Tick kBeforeAnyTick = -1;

// Of the two, as SplitMix64 makes its numbers.
std::uint64_t scrambled(std::uint64_t bits, std::uint64_t count) {
  bits += (count + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30U) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27U) * 0x94d049bb133111eb;
  return bits ^ bits >> 31U;
}

}  // namespace

OwnSynapses::OwnSynapses(const RuleContext& context, const OwnRule& rule, Buffer<double> weights)
    : models_seed_(context.model.seed), steps_(context.model.steps_of(context.projection.to)) {
  const std::uint32_t count = context.synapses.size();
  columns.push_back(std::move(weights));
  // They are written, or the first ticks would wait for all their pages.
  while (columns.size() < rule.layout.width(Side::kSynapse))
    std::fill_n(columns.emplace_back(count).data(), count, 0);
  const auto has_draws = [](const RuleProgram& program) {
    return program.reads(RuleInput::Kind::kDraw, Side::kSynapse);
  };
  const SidePrograms& programs = rule.programs().of(Side::kSynapse);
  const bool draws_later = has_draws(programs.on_pre) || has_draws(programs.on_post);
  if (draws_later || has_draws(programs.initial)) identify(context);
  programs.initial.run(
      count,
      [&](const RuleInput& input, NeuronRange places, double* to) {
        for (std::uint32_t place = places.first; place < places.last; ++place) {
          *to++ = input.kind == RuleInput::Kind::kValue ? columns[input.index][place]
                                                        : draw(place, kBeforeAnyTick, input.index, 0);
        }
      },
      [&](std::uint32_t column, NeuronRange places, const double* from) {
        if (!inspect({from, places.size()}).is_finite) rule.note_fault(Side::kSynapse, column);
        std::copy_n(from, places.size(), &columns[column][places.first]);
      });
  if (!draws_later) identities_ = {};
  for (const auto [tick, seed] : std::views::reverse(context.model.reseedings))
    salts_.emplace_back(tick * steps_, salt_of(seed));
}

void OwnSynapses::reseed(const NoiseSeeds& seeds) {
  if (seeds.from_start) salts_ = {{0, salt_of(*seeds.from_start)}};
  reset_salt_.reset();
  if (seeds.reset) reset_salt_.emplace(seeds.reset->tick * steps_, salt_of(seeds.reset->seed));
}

// The model's own seed gives its original draws.
std::uint64_t OwnSynapses::salt_of(std::uint64_t seed) const {
  return seed == models_seed_ ? 0 : scrambled(seed, 0);
}

void OwnSynapses::identify(const RuleContext& context) {
  const Quad root = weight_key(context.model, &context.projection - context.model.projections.data(),
                               Purpose::kSynapseParameter)
                        .draw({});
  identities_ = Buffer<std::uint64_t>(context.synapses.size());
  context.synapses.for_each_with_twins([&](std::uint32_t place, std::uint32_t row, NeuronId target,
                                           std::uint32_t preceding) {
    identities_[place] = scrambled(
        scrambled(std::uint64_t{root[0]} << 32U | root[1], std::uint64_t{row} << 32U | target), preceding);
  });
}

double OwnSynapses::draw(std::uint32_t place, Tick tick, std::uint32_t index, std::uint32_t repeat) const {
  const auto salt = std::ranges::find_if(salts_, [&](const auto& each) { return each.first <= tick; });
  std::uint64_t identity = identities_[place];
  if (reset_salt_ && (salt == salts_.end() || salt->first <= reset_salt_->first)) {
    identity ^= reset_salt_->second;
    tick -= reset_salt_->first;
  } else if (salt != salts_.end()) {
    identity ^= salt->second;
  }
  const std::uint64_t bits = scrambled(scrambled(identity, tick), std::uint64_t{repeat} << 32U | index);
  return (static_cast<double>(static_cast<std::int64_t>(bits >> 12U)) + 0.5) * 0x1p-52;
}

}  // namespace myelin::engine
