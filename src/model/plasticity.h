// How a projection's synapses change. docs/guide/model.md has the equations.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "model/distribution.h"
#include "model/equations/own_synapse.h"
#include "model/group.h"
#include "model/limits.h"

namespace myelin {

// The third factor of `dopamine`, `teacher` and own rules: spikes, or the level that a sensor holds.
struct Modulator {
  // The spikes of the c-th of `channels` equal parts of `from` reach the synapses into the c-th equal part of
  // the projection's `to`, `delay` of its steps later. With a sensor, `from` has no ranges.
  Group from;
  std::uint16_t delay = 1;
  std::uint32_t channels = 1;
  // Of kind kLevel. In its own module its `to` includes the projection's, and its channels divide that `to`.
  // In any other they divide the projection's.
  std::optional<std::uint32_t> sensor;
  MYELIN_FIELDS(from, delay, channels, sensor)
};

// A rule's members are those that parameters_of() names, and the others are 0. Times are in ms.
struct Plasticity {
  enum class Rule : std::uint8_t { kStdp, kDopamine, kTeacher, kTsodyks, kOwn };
  // A pair's interval is t_post - (t_pre + d), or t_post + d - t_pre.
  enum class DelayIs : std::uint8_t { kAxonal, kDendritic };

  Rule rule = Rule::kStdp;
  DelayIs delay_is = DelayIs::kAxonal;
  // The rules act on magnitudes: w_max has the projection's sign, and w_min is nearer to 0, or 0. Every
  // initial weight lies between them, except for the tails of normal and lognormal ones, which are clipped.
  double w_min = 0;
  double w_max = 0;
  double a_plus = 0;  // shares of w_max, but for kDopamine in the weight's own unit
  double a_minus = 0;
  double tau_plus = 0;
  double tau_minus = 0;
  double mu_plus = 0;
  double mu_minus = 0;
  double tau_c = 0;
  double tau_n = 0;
  double b = 0;
  double onset = 0;  // of the teacher's kernel, in an input's age since it arrived
  double peak = 0;
  double u = 0;
  double tau_rec = 0;
  double tau_facil = 0;
  double tau_psc = 0;  // never tau_rec; at 0, what a spike used starts to recover at once
  std::optional<Modulator> modulator;
  double pre_offset = 0;  // a share of w_max
  // By parameter: those that are drawn for each synapse. Their members then hold the means.
  std::map<std::string, Distribution> drawn;
  // Of kOwn, whose weights keep their signs and have no bounds. Its only other members are the modulator and
  // that one's tau_n.
  std::shared_ptr<const equations::OwnSynapse> own;
  std::vector<double> parameters;
  static constexpr std::size_t kFixedFields = 20;
  MYELIN_FIELDS(rule, delay_is, w_min, w_max, a_plus, a_minus, tau_plus, tau_minus, mu_plus, mu_minus, tau_c,
                tau_n, b, onset, peak, u, tau_rec, tau_facil, tau_psc, modulator, pre_offset, drawn, own,
                parameters)

  bool changes_weights() const { return rule != Rule::kTsodyks; }
  bool changes_each_synapse() const { return changes_weights() || !drawn.empty(); }
  bool pairs_spikes() const { return rule == Rule::kStdp || rule == Rule::kDopamine; }
  bool is_modulated() const { return rule == Rule::kDopamine || rule == Rule::kTeacher; }
  // The modulator, if it is a group's spikes.
  const Modulator* modulating_spikes() const {
    return modulator && !modulator->sensor ? &*modulator : nullptr;
  }
};

// The built-in ones.
inline constexpr std::array<std::string_view, 4> kPlasticityRules = {"stdp", "dopamine", "teacher",
                                                                     "tsodyks"};
inline constexpr std::array<std::string_view, 2> kDelayKinds = {"axonal", "dendritic"};

struct RuleParameter {
  std::string_view name;
  double Plasticity::* member = nullptr;
  std::optional<double> standard;
  limits::Bounds bounds;
  bool may_be_drawn = false;
};

const std::vector<RuleParameter>& parameters_of(Plasticity::Rule rule);

std::string_view name_of(const Plasticity& plasticity);

// What is wrong between parameters that are each in range.
std::optional<std::string> parameter_conflict(const Plasticity& plasticity);

// Those that an initial weight must keep to.
limits::Bounds weight_bounds(const Plasticity& plasticity);

}  // namespace myelin
