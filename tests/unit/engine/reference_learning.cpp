#include "unit/engine/reference_learning.h"

#include <algorithm>
#include <cmath>

namespace myelin {
namespace {

double left_by_a_tick(double tau) { return tau == 0 ? 0 : std::exp(-1 / tau); }

// Weights are sizes here.
class PlainSynapse {
 public:
  PlainSynapse(const Plasticity& rule, double weight)
      : rule_(rule), least_(std::abs(rule.w_min)), most_(std::abs(rule.w_max)), weight_(weight) {
    if (rule.changes_weights()) add(0);
  }

  double weight() const { return weight_; }
  void set_level(double level) { level_ = level; }

  void modulate(Tick tick) {
    if (rule_.rule == Plasticity::Rule::kDopamine) return void(level_ += 1 / rule_.tau_n);
    for (const Tick input : inputs_) {
      const double z = (tick - input - rule_.onset) / (rule_.peak - rule_.onset);
      if (z > 0) add(-rule_.a_minus * most_ * z * std::exp(1 - z));
    }
  }
  void post() {
    if (rule_.rule == Plasticity::Rule::kDopamine) eligibility_ += rule_.a_plus * pre_trace_;
    if (rule_.rule == Plasticity::Rule::kStdp)
      add(rule_.a_plus * most_ * std::pow((most_ - weight_) / most_, rule_.mu_plus) * pre_trace_);
  }
  // Returns what it sends.
  double pre(Tick tick) {
    switch (rule_.rule) {
      case Plasticity::Rule::kStdp:
        add(-rule_.a_minus * most_ * std::pow((weight_ - least_) / most_, rule_.mu_minus) * post_trace_);
        break;
      case Plasticity::Rule::kDopamine:
        eligibility_ -= rule_.a_minus * post_trace_;
        break;
      case Plasticity::Rule::kTeacher:
        inputs_.push_back(tick);
        add(rule_.a_plus * most_);
        break;
      case Plasticity::Rule::kTsodyks:
        use_ += rule_.u * (1 - use_);
        const double released = use_ * (1 - active_ - inactive_);
        (rule_.tau_psc == 0 ? inactive_ : active_) += released;
        return weight_ * released;
    }
    return weight_;
  }
  // To the next tick. A tick's own spikes enter the traces only now, so a coincident pair does nothing.
  void age(bool had_pre, bool had_post) {
    pre_trace_ = (pre_trace_ + (had_pre ? 1 : 0)) * left_by_a_tick(rule_.tau_plus);
    post_trace_ = (post_trace_ + (had_post ? 1 : 0)) * left_by_a_tick(rule_.tau_minus);
    if (rule_.rule == Plasticity::Rule::kDopamine) follow_dopamine();
    if (rule_.rule == Plasticity::Rule::kTsodyks) recover();
  }

 private:
  void add(double change) { weight_ = std::clamp(weight_ + change, least_, most_); }
  void follow_dopamine() {
    const double fading = rule_.modulating_spikes() != nullptr ? 1 / rule_.tau_n : 0;
    const double rate = 1 / rule_.tau_c + fading;
    add(eligibility_ *
        (rule_.b * rule_.tau_c * std::expm1(-1 / rule_.tau_c) - level_ * std::expm1(-rate) / rate));
    eligibility_ *= left_by_a_tick(rule_.tau_c);
    level_ *= std::exp(-fading);
  }
  void recover() {
    const double of_active = left_by_a_tick(rule_.tau_psc);
    const double of_inactive = left_by_a_tick(rule_.tau_rec);
    inactive_ = inactive_ * of_inactive +
                active_ * (of_inactive - of_active) * rule_.tau_rec / (rule_.tau_rec - rule_.tau_psc);
    active_ *= of_active;
    use_ *= left_by_a_tick(rule_.tau_facil);
  }

  const Plasticity& rule_;
  double least_;
  double most_;
  double weight_;
  double pre_trace_ = 0;
  double post_trace_ = 0;
  double eligibility_ = 0;
  double level_ = 0;
  std::vector<Tick> inputs_;
  double active_ = 0;
  double inactive_ = 0;
  double use_ = 0;
};

}  // namespace

SynapseFate fate_of(const Plasticity& rule, double weight, const SynapseEvents& events, Tick first,
                    Tick last) {
  const double sign = (rule.changes_weights() ? rule.w_max : weight) < 0 ? -1 : 1;
  const Tick dendrite = rule.delay_is == Plasticity::DelayIs::kDendritic ? events.delay : 0;
  PlainSynapse synapse(rule, std::abs(weight));
  SynapseFate fate;
  for (Tick tick = first; tick < last; ++tick) {
    if (events.levels.contains(tick)) synapse.set_level(events.levels.at(tick));
    const std::size_t spikes = rule.modulator ? events.modulator.count(tick - rule.modulator->delay) : 0;
    for (std::size_t spike = 0; spike < spikes; ++spike) synapse.modulate(tick);
    const bool has_post = events.post.contains(tick - dendrite);
    const bool has_pre = events.pre.contains(tick + dendrite - events.delay) && tick + dendrite < last;
    if (has_post) synapse.post();
    if (has_pre) fate.sent[tick + dendrite] = sign * synapse.pre(tick);
    synapse.age(has_pre, has_post);
  }
  fate.weight = sign * synapse.weight();
  return fate;
}

}  // namespace myelin
