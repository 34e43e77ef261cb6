#include "cli/added_probes.h"

#include <fmt/core.h>

#include <sstream>

#include "base/errors.h"
#include "base/text.h"
#include "model/load.h"
#include "model/toml_field.h"
#include "model/wording.h"

namespace myelin {
namespace {

// A slice of a group has a colon too.
toml::table probe_table(const std::string& option) {
  const std::size_t colon = option.find_last_of(":]");
  if (colon == std::string::npos || option[colon] != ':')
    throw InputError("it must be GROUP:VARIABLE, such as v1.exc[0:10]:v");
  const std::size_t at = std::min(option.find('@', colon), option.size());
  const std::string variable = option.substr(colon + 1, at - colon - 1);
  toml::table table{{"of", option.substr(0, colon)}, {"variable", variable}};
  if (const std::size_t open = variable.find('('); open != std::string::npos && variable.ends_with(')')) {
    table.insert("reduce", variable.substr(0, open));
    table.insert_or_assign("variable", variable.substr(open + 1, variable.size() - open - 2));
  }
  if (at == option.size()) return table;
  const std::optional<double> every = parse_number<double>(option.substr(at + 1));
  if (!every) throw InputError("after @ comes the time between samples, in ms");
  table.insert("every", *every);
  return table;
}

// The file may have its probes in an inline array, to which no text can be appended.
std::string with_probe_tables(const std::string& model_text, const toml::array& tables) {
  toml::table document = parse_toml(model_text, "model.toml");
  toml::array* probes = document.emplace<toml::array>("probe").first->second.as_array();
  if (probes == nullptr) return model_text;
  probes->insert(probes->cend(), tables.begin(), tables.end());
  return (std::ostringstream() << document << '\n').str();
}

}  // namespace

void add_probes(const std::vector<std::string>& options, Model& model, std::string& model_text) {
  toml::array tables;
  for (const std::string& option : options) {
    try {
      tables.push_back(probe_table(option));
      add_probe(Field(tables.back(), "the probe"), model);
    } catch (const InputError& error) {
      throw InputError(fmt::format("--probe {}: {}", in_quotes(option), error.what()));
    }
  }
  if (tables.empty() || model_text.empty()) return;
  try {
    model_text = with_probe_tables(model_text, tables);
  } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): a run's copy is only for people to read
  }
}

std::filesystem::path folder_for_probes(const std::filesystem::path& run) {
  const std::string stem = std::filesystem::canonical(run).string() + "-probed";
  std::filesystem::path folder = stem;
  for (int number = 2; exists(folder); ++number) folder = fmt::format("{}-{}", stem, number);
  return folder;
}

}  // namespace myelin
