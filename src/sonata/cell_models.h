// The cells of NEST and PyNN that a node's model_template may name, as Myelin's cells.
#pragma once

#include <map>

#include "model/model.h"
#include "sonata/value.h"

namespace myelin::sonata {

// A parameter, or the initial value of a variable.
struct Conversion {
  std::string theirs;
  double standard;  // their default
  std::string ours;
  double divisor = 1;
};

struct CellModel {
  std::string name;  // such as "nest:iaf_psc_alpha"
  Cell cell;
  // One to `g_leak` stands for tau_m, which is `cm` over it.
  std::vector<Conversion> conversions{};
  double weight_divisor = 1;
  double current_divisor = 1;
  // Parameters that Myelin lacks, with the value at which that makes no difference. NaN stands for any.
  std::map<std::string, double> harmless{};
};

// Null if there is none.
const CellModel* find_cell_model(const Value& model_template);
// That of virtual nodes, which only fire their inputs.
const CellModel& virtual_model();

}  // namespace myelin::sonata
