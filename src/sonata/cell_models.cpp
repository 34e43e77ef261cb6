#include "sonata/cell_models.h"

#include "model/cells.h"

namespace myelin::sonata {
namespace {

using Conversions = std::vector<Conversion>;

constexpr double kNestUnits = 1000;  // pA, pF and nS in one nA, nF and µS

CellModel nest_model(const std::string& name, Cell cell, std::initializer_list<Conversions> parts,
                     std::map<std::string, double> harmless) {
  Conversions conversions = {{"I_e", 0, "i_offset", kNestUnits}};
  for (const Conversions& part : parts) conversions.insert(conversions.end(), part.begin(), part.end());
  harmless.emplace("tau_minus", NAN);  // only plastic synapses read it
  const double weight_divisor = spec_of(cell).synapse == SynapseKind::kDelta ? 1 : kNestUnits;
  return {"nest:" + name, cell, conversions, weight_divisor, kNestUnits, harmless};
}

std::vector<CellModel> nest_models() {
  const Conversions leaky = {{"C_m", 250, "cm", kNestUnits},
                             {"E_L", -70, "v_rest"},
                             {"V_th", -55, "v_thresh"},
                             {"t_ref", 2, "tau_refrac"},
                             {"V_m", -70, "v"}};
  const Conversions by_current = {{"tau_m", 10, "tau_m"}, {"V_reset", -70, "v_reset"}};
  const Conversions currents = {{"tau_syn_ex", 2, "tau_syn_E"}, {"tau_syn_in", 2, "tau_syn_I"}};
  const Conversions leak = {{"g_L", 16.6667, "g_leak", kNestUnits}};
  const Conversions conductances = {{"tau_syn_ex", 0.2, "tau_syn_E"},
                                    {"tau_syn_in", 2, "tau_syn_I"},
                                    {"E_ex", 0, "e_rev_E"},
                                    {"E_in", -85, "e_rev_I"},
                                    {"V_reset", -60, "v_reset"}};
  const Conversions adaptive = {{"C_m", 281, "cm", kNestUnits},
                                {"g_L", 30, "g_leak", kNestUnits},
                                {"E_L", -70.6, "v_rest"},
                                {"V_th", -50.4, "v_thresh"},
                                {"V_peak", 0, "v_spike"},
                                {"Delta_T", 2, "delta_T"},
                                {"t_ref", 0, "tau_refrac"},
                                {"a", 4, "a"},
                                {"b", 80.5, "b", kNestUnits},
                                {"tau_w", 144, "tau_w"},
                                {"V_m", -70.6, "v"},
                                {"w", 0, "w", kNestUnits}};
  const Conversions izhikevich = {{"a", 0.02, "a"}, {"b", 0.2, "b"},   {"c", -65, "c"},
                                  {"d", 8, "d"},    {"V_m", -65, "v"}, {"U_m", -13, "u"}};
  const std::map<std::string, double> closed = {{"g_ex", 0}, {"g_in", 0}, {"gsl_error_tol", NAN}};
  return {nest_model("iaf_psc_delta", Cell::kIfCurrDelta, {leaky, by_current}, {{"refractory_input", 0}}),
          nest_model("iaf_psc_exp", Cell::kIfCurrExp, {leaky, by_current, currents},
                     {{"delta", 0}, {"rho", NAN}}),
          nest_model("iaf_psc_alpha", Cell::kIfCurrAlpha, {leaky, by_current, currents}, {}),
          nest_model("iaf_cond_exp", Cell::kIfCondExp, {leaky, leak, conductances}, closed),
          nest_model("iaf_cond_alpha", Cell::kIfCondAlpha, {leaky, leak, conductances}, closed),
          nest_model("aeif_cond_exp", Cell::kEifCondExp, {adaptive, conductances}, closed),
          nest_model("izhikevich", Cell::kIzhikevich, {izhikevich},
                     {{"V_th", 30}, {"consistent_integration", 1}})};
}

CellModel pynn_model(Cell cell) {
  const CellSpec& spec = spec_of(cell);
  CellModel model{fmt::format("pynn:{}", spec.name), cell};
  for (const Parameter& parameter : spec.params) {
    const std::string name(parameter.name);
    model.conversions.push_back({name, parameter.standard, name});
    // PyNN starts a cell at the default v_rest, whatever its own is.
    if (name == "v_rest") model.conversions.push_back({"v", parameter.standard, "v"});
  }
  if (cell == Cell::kIzhikevich) model.conversions.push_back({"v", -70, "v"});
  return model;
}

}  // namespace

const CellModel* find_cell_model(const Value& model_template) {
  static const std::vector<CellModel> models = [] {
    std::vector<CellModel> all = nest_models();
    for (const CellModel& model : nest_models()) all.push_back(pynn_model(model.cell));
    return all;
  }();
  const auto found = std::ranges::find_if(
      models, [&](const CellModel& model) { return model_template.is_among({model.name}); });
  return found == models.end() ? nullptr : &*found;
}

const CellModel& virtual_model() {
  static const CellModel model{"virtual", Cell::kArraySource};
  return model;
}

}  // namespace myelin::sonata
