#include "cli/split_option.h"

#include "cli/number_option.h"
#include "client/names.h"
#include "model/parts.h"

namespace myelin {
namespace {

// Such as "4", or "dg=4,ca1=1,auto".
SplitRequest read_request(const Model& model, const std::vector<std::string>& items) {
  SplitRequest request;
  const auto count = [](std::string_view text) {
    return number_within("the number of parts in --split", text, std::size_t{1}, kMostParts);
  };
  for (const std::string& item : items) {
    if (const std::size_t sign = item.find('='); sign != std::string::npos) {
      request.parts[index_by_name(model.modules, "module", item.substr(0, sign))] =
          count(item.substr(sign + 1));
    } else {
      request.others = item == "auto" ? std::nullopt : std::optional(item == "off" ? 1 : count(item));
    }
  }
  return request;
}

}  // namespace

bool keeps_parts(const Model& model, const MachineOptions& options) {
  if (options.split.empty()) return true;
  const SplitRequest request = read_request(model, options.split);
  for (ModuleId module = 0; module < model.modules.size(); ++module) {
    const auto asked = request.of(module);
    if (asked && *asked != parts_of(model, module).size()) return false;
  }
  return true;
}

Splitting split_modules(Model& model, const Costs& costs, const SplitConditions& conditions,
                        const MachineOptions& options) {
  SplitRequest request = read_request(model, options.split);
  request.exactly = options.parts;
  Splitting splitting = choose_parts(model, costs, conditions, request);
  model.parts = splitting.parts;
  return splitting;
}

}  // namespace myelin
