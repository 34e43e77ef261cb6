#include "sonata/config.h"

#include <climits>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/errors.h"

namespace myelin::sonata {

struct Setting::File {
  std::filesystem::path path;
  nlohmann::json json;
};

Setting Setting::read(const std::filesystem::path& file) {
  const auto refusal = [&](std::string_view cause) {
    return InputError(fmt::format("{}: {}", file.string(), cause));
  };
  if (is_directory(file)) throw refusal("is a folder, where a JSON file belongs");
  std::ifstream in(file);
  if (!in) throw refusal("cannot be read: " + std::generic_category().message(errno));
  try {
    const auto whole = std::make_shared<const File>(file, nlohmann::json::parse(in));
    if (!whole->json.is_object()) throw refusal("must hold a JSON object");
    return {whole, whole->json, ""};
  } catch (const nlohmann::json::exception& error) {
    const std::string_view cause = error.what();
    throw refusal(fmt::format("is not JSON:{}", cause.substr(cause.find(']') + 1)));
  }
}

void Setting::fail(std::string_view cause) const {
  throw InputError(
      fmt::format("{}: {} {}", file_->path.string(), key_.empty() ? "the file" : in_quotes(key_), cause));
}

bool Setting::is_list() const { return json_->is_array(); }

bool Setting::is_object() const { return json_->is_object(); }

Value Setting::value() const {
  if (json_->is_null()) return {};
  if (json_->is_boolean()) return json_->get<bool>() ? 1.0 : 0.0;
  if (json_->is_number()) return number();
  return json_->is_string() ? text() : json_->type_name();
}

double Setting::number() const {
  if (!json_->is_number()) fail("must be a number");
  return json_->get<double>();
}

std::string Setting::text() const {
  if (!json_->is_string()) fail("must be text");
  return json_->get<std::string>();
}

std::filesystem::path Setting::path() const {
  static const std::regex variable(R"(\$(?:\{(\w+)\}|(\w+)))");
  constexpr int kMostVariables = 100;
  const std::filesystem::path folder = file_->path.parent_path();
  std::string path = text();
  for (int filled = 0; filled < kMostVariables && path.size() < PATH_MAX; ++filled) {
    std::smatch found;
    if (!std::regex_search(path, found, variable)) return folder / path;
    const std::string name = "$" + found.str(1) + found.str(2);
    const std::optional<Setting> meaning = Setting(file_, file_->json, "").find("manifest", name);
    if (!meaning && name != "$configdir") fail(fmt::format("has {}, which the manifest lacks", name));
    path.replace(found.position(), found.length(),
                 meaning ? meaning->text() : absolute(file_->path).parent_path().string());
  }
  fail("is too long for a path, or has a variable that stands for itself");
}

std::vector<Setting> Setting::items() const {
  std::vector<Setting> items;
  for (const auto& item : json_->items())
    items.push_back({file_, item.value(), is_object() ? item.key() : key_});
  return items;
}

std::optional<Setting> Setting::find(const std::string& key) const {
  if (!is_object()) fail("must be an object");
  const auto found = json_->find(key);
  if (found == json_->end() || found->is_null()) return std::nullopt;
  return Setting(file_, *found, key);
}

std::optional<Setting> Setting::find(const std::string& section, const std::string& key) const {
  const std::optional<Setting> outer = find(section);
  return outer ? outer->find(key) : std::nullopt;
}

Setting Setting::at(const std::string& key) const {
  const std::optional<Setting> found = find(key);
  if (!found) fail("has no " + in_quotes(key));
  return *found;
}

std::vector<Setting> Setting::enabled(const std::string& key) const {
  std::vector<Setting> items = find(key) ? at(key).items() : std::vector<Setting>();
  std::erase_if(items, [](const Setting& item) {
    return item.find("enabled") && item.at("enabled").value().number_or(1) == 0;
  });
  return items;
}

Config read_config(const std::filesystem::path& file) {
  const Setting given = Setting::read(file);
  const Setting simulation = given.find("simulation") ? Setting::read(given.at("simulation").path()) : given;
  for (const Setting& each : {given, simulation}) {
    if (each.find("networks")) return {simulation, each};
    if (const auto circuit = each.find("network")) return {simulation, Setting::read(circuit->path())};
  }
  given.fail(R"(has neither "networks" nor "network": give the file that names the circuit)");
}

}  // namespace myelin::sonata
