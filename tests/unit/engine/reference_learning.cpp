#include "unit/engine/reference_learning.h"

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

using Real = long double;

// Weights are sizes here.
class PlainSynapse {
 public:
  PlainSynapse(const Plasticity& rule, Real weight, Real step)
      : rule_(rule), step_(step), least_(std::abs(rule.w_min)), most_(std::abs(rule.w_max)), weight_(weight) {
    if (rule.changes_weights()) add(0);
  }

  Real weight() const { return weight_; }
  void set_level(Real level) { level_ = level; }
  Real post_trace() const { return post_trace_; }
  void edit(const SynapseEdit& edit) {
    weight_ = std::abs(edit.weight ? *edit.weight : weight_) * edit.scale.value_or(1);
    learns_ = edit.learning.value_or(learns_);
    if (rule_.changes_weights()) add(0);
  }
  // For an input that passed the synapse so long ago.
  void trace_late(Tick age) { pre_trace_ += std::pow(left_of_pre_, age); }

  void modulate(Tick tick) {
    if (rule_.rule == Plasticity::Rule::kDopamine) return void(level_ += 1 / rule_.tau_n);
    for (const Tick input : inputs_) {
      const Real z = ((tick - input) * step_ - rule_.onset) / (rule_.peak - rule_.onset);
      if (z > 0) add(-rule_.a_minus * most_ * z * std::exp(1 - z));
    }
  }
  void post() { pair_with(pre_trace_); }
  void pair_late(Tick interval) { pair_with(std::pow(left_of_pre_, interval)); }
  // Returns what it sends.
  Real pre(Tick tick, Real post_trace) {
    switch (rule_.rule) {
      case Plasticity::Rule::kStdp:
        add(-rule_.a_minus * most_ * std::pow((weight_ - least_) / most_, rule_.mu_minus) * post_trace +
            rule_.pre_offset * most_);
        break;
      case Plasticity::Rule::kDopamine:
        eligibility_ -= rule_.a_minus * post_trace;
        break;
      case Plasticity::Rule::kTeacher:
        inputs_.push_back(tick);
        add(rule_.a_plus * most_);
        break;
      case Plasticity::Rule::kOwn:  // see reference_own_rules.h
        break;
      case Plasticity::Rule::kTsodyks:
        use_ += rule_.u * (1 - use_);
        const Real released = use_ * (1 - active_ - inactive_);
        (rule_.tau_psc == 0 ? inactive_ : active_) += released;
        return weight_ * released;
    }
    return weight_;
  }
  // To the next tick. A tick's own spikes enter the traces only now, so a coincident pair does nothing.
  void age(std::size_t inputs, bool had_post) {
    pre_trace_ = (pre_trace_ + inputs) * left_of_pre_;
    post_trace_ = (post_trace_ + (had_post ? 1 : 0)) * left_of_post_;
    if (rule_.rule == Plasticity::Rule::kDopamine) follow_dopamine();
    if (rule_.rule == Plasticity::Rule::kTsodyks) recover();
  }

 private:
  Real left_by_a_step(Real tau) const { return tau == 0 ? 0 : std::exp(-step_ / tau); }
  void add(Real change) { weight_ = std::clamp(weight_ + (learns_ ? change : 0), least_, most_); }
  void pair_with(Real pre_trace) {
    if (rule_.rule == Plasticity::Rule::kDopamine) eligibility_ += rule_.a_plus * pre_trace;
    if (rule_.rule == Plasticity::Rule::kStdp)
      add(rule_.a_plus * most_ * std::pow((most_ - weight_) / most_, rule_.mu_plus) * pre_trace);
  }
  void follow_dopamine() {
    add(eligibility_ * (level_ * of_level_ - of_baseline_));
    eligibility_ *= left_of_eligibility_;
    level_ *= left_of_level_;
  }
  void recover() {
    inactive_ = inactive_ * left_of_inactive_ + active_ * (left_of_inactive_ - left_of_active_) *
                                                    rule_.tau_rec / (rule_.tau_rec - rule_.tau_psc);
    active_ *= left_of_active_;
    use_ *= left_of_use_;
  }

  const Plasticity& rule_;
  Real step_;
  Real left_of_pre_ = left_by_a_step(rule_.tau_plus);
  Real left_of_post_ = left_by_a_step(rule_.tau_minus);
  Real left_of_eligibility_ = left_by_a_step(rule_.tau_c);
  Real left_of_active_ = left_by_a_step(rule_.tau_psc);
  Real left_of_inactive_ = left_by_a_step(rule_.tau_rec);
  Real left_of_use_ = left_by_a_step(rule_.tau_facil);
  Real fading_ = rule_.modulating_spikes() != nullptr ? Real{1} / rule_.tau_n : 0;
  Real left_of_level_ = std::exp(-fading_ * step_);
  // A step's integrals, for an eligibility of 1.
  Real of_level_ =
      -std::expm1(-(Real{1} / rule_.tau_c + fading_) * step_) / (Real{1} / rule_.tau_c + fading_);
  Real of_baseline_ = -std::expm1(-step_ / rule_.tau_c) * rule_.b * rule_.tau_c;
  bool learns_ = true;
  Real least_;
  Real most_;
  Real weight_;
  Real pre_trace_ = 0;
  Real post_trace_ = 0;
  Real eligibility_ = 0;
  Real level_ = 0;
  std::vector<Tick> inputs_;
  Real active_ = 0;
  Real inactive_ = 0;
  Real use_ = 0;
};

}  // namespace

SynapseFate fate_of(const Plasticity& rule, double weight, const SynapseEvents& events, Tick first,
                    Tick last) {
  const double sign = (rule.changes_weights() ? rule.w_max : weight) < 0 ? -1 : 1;
  const Tick dendrite = rule.delay_is == Plasticity::DelayIs::kDendritic ? events.delay : 0;
  PlainSynapse synapse(rule, std::abs(weight), events.step);
  // An input that is under way at an edit counts after it. By that edit: its tick, and the trace that it
  // found.
  std::map<Tick, std::vector<std::pair<Tick, Real>>> under_way;
  SynapseFate fate;
  for (Tick tick = first; tick < last; ++tick) {
    for (auto [edit, end] = events.edits.equal_range(tick); edit != end; ++edit) synapse.edit(edit->second);
    if (const auto waiting = under_way.extract(tick)) {
      for (const auto& [passed, trace] : waiting.mapped()) {
        synapse.pre(passed, trace);
        for (Tick since = passed + 1; since < tick; ++since) {
          if (events.post.contains(since - dendrite)) synapse.pair_late(since - passed);
        }
        fate.sent[passed + dendrite] += sign * synapse.weight();
        synapse.trace_late(tick - passed);
      }
    }
    if (events.levels.contains(tick)) synapse.set_level(events.levels.at(tick));
    const std::size_t spikes = rule.modulator ? events.modulator.count(tick - rule.modulator->delay) : 0;
    for (std::size_t spike = 0; spike < spikes; ++spike) synapse.modulate(tick);
    const bool has_post = events.post.contains(tick - dendrite);
    std::size_t inputs = tick + dendrite < last ? events.pre.count(tick + dendrite - events.delay) : 0;
    const auto later = events.edits.upper_bound(tick + dendrite);
    for (; inputs > 0 && later != events.edits.upper_bound(tick); --inputs)
      under_way[std::prev(later)->first].emplace_back(tick, synapse.post_trace());
    if (has_post) synapse.post();
    for (std::size_t input = 0; input < inputs; ++input)
      fate.sent[tick + dendrite] += sign * synapse.pre(tick, synapse.post_trace());
    synapse.age(inputs, has_post);
  }
  fate.weight = sign * synapse.weight();
  return fate;
}

}  // namespace myelin
