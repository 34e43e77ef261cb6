#include "sonata/config.h"

#include <fmt/ranges.h>

#include <climits>
#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/errors.h"
#include "base/printable.h"

namespace myelin::sonata {

struct Setting::Reach {
  std::filesystem::path folder;  // canonical
  std::set<std::filesystem::path> others;
};

struct Setting::File {
  std::filesystem::path path;
  nlohmann::json json;
  std::shared_ptr<Reach> reach;
  mutable std::set<const nlohmann::json*> asked_for;
};

Setting Setting::read(const std::filesystem::path& file) {
  std::error_code missing;
  return read(file,
              std::make_shared<Reach>(Reach{canonical(absolute(file, missing).parent_path(), missing)}));
}

Setting Setting::read_named(const std::string& name) const { return read(path(name), file_->reach); }

Setting Setting::read(const std::filesystem::path& file, std::shared_ptr<Reach> reach) {
  const auto refusal = [&](std::string_view cause) {
    return InputError(fmt::format("{}: {}", file.string(), cause));
  };
  if (is_directory(file)) throw refusal("is a folder, where a JSON file belongs");
  std::ifstream in(file);
  if (!in) throw refusal("cannot be read: " + std::generic_category().message(errno));
  try {
    const auto whole = std::make_shared<const File>(File{file, nlohmann::json::parse(in), std::move(reach)});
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

std::string Setting::meaning_of(const std::string& variable) const {
  const std::filesystem::path folder = absolute(file_->path).parent_path();
  const std::optional<Setting> meaning = Setting(file_, file_->json, "").find("manifest", variable);
  if (!meaning && variable != "$configdir") fail(fmt::format("has {}, which the manifest lacks", variable));
  if (!meaning) return folder;
  if (variable != "$BASE_DIR") return meaning->text();
  // PyNN writes the file's own folder here, as seen from wherever its script ran.
  const std::filesystem::path base = (std::filesystem::path(meaning->text()) / "").parent_path();
  std::error_code missing;
  const bool is_own = base.is_relative() && !exists(folder / base, missing) &&
                      base.filename() == canonical(folder, missing).filename();
  return is_own ? folder.string() : meaning->text();
}

std::filesystem::path Setting::filled_in() const {
  static const std::regex variable(R"(\$(?:\{(\w+)\}|(\w+)))");
  constexpr int kMostVariables = 100;
  const std::filesystem::path folder = file_->path.parent_path();
  std::string path = text();
  for (int filled = 0; filled < kMostVariables && path.size() < PATH_MAX; ++filled) {
    std::smatch found;
    if (!std::regex_search(path, found, variable)) return folder / path;
    path.replace(found.position(), found.length(), meaning_of("$" + found.str(1) + found.str(2)));
  }
  fail("is too long for a path, or has a variable that stands for itself");
}

std::filesystem::path Setting::path(const std::string& name) const {
  std::filesystem::path path = name.empty() ? filled_in() : filled_in() / name;
  std::error_code missing;
  const std::filesystem::path real = canonical(path, missing);
  if (missing)
    throw InputError(fmt::format("{}: cannot be read: {}", printable(path.string()), missing.message()));
  if (is_other(real))
    fail(fmt::format("leads to {}, which is a pipe, socket or device", printable(real.string())));
  if (*real.lexically_relative(file_->reach->folder).begin() == "..")
    file_->reach->others.insert(real.parent_path());
  return path;
}

bool Setting::names_missing_file() const {
  std::error_code error;
  return status(filled_in(), error).type() == std::filesystem::file_type::not_found;
}

const std::set<std::filesystem::path>& Setting::other_folders() const { return file_->reach->others; }

const std::filesystem::path& Setting::file() const { return file_->path; }

std::vector<Setting> Setting::items() const {
  std::vector<Setting> items;
  for (const auto& item : json_->items()) {
    if (is_object()) file_->asked_for.insert(&item.value());
    items.push_back({file_, item.value(), is_object() ? item.key() : key_});
  }
  return items;
}

std::optional<Setting> Setting::find(const std::string& key) const {
  if (!is_object()) fail("must be an object");
  const auto found = json_->find(key);
  if (found == json_->end() || found->is_null()) return std::nullopt;
  file_->asked_for.insert(&*found);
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

std::optional<std::string> Setting::unused_keys() const {
  std::set<std::string> unused;
  // It goes no deeper than the readers did, and into no list of lists.
  const auto look_into = [&](const auto& self, const nlohmann::json& object,
                             const std::string& prefix) -> void {
    if (!object.is_object() || (object.contains("enabled") && object["enabled"] == false)) return;
    for (const auto& [key, value] : object.items()) {
      if (value.empty() || key == "manifest") continue;
      if (!file_->asked_for.contains(&value)) {
        unused.insert(in_quotes(prefix + key));
      } else if (value.is_array()) {
        for (const nlohmann::json& item : value) self(self, item, prefix + key + ".");
      } else {
        self(self, value, prefix + key + ".");
      }
    }
  };
  look_into(look_into, file_->json, "");
  if (unused.empty()) return std::nullopt;
  return fmt::format("{}: not used: {}", in_quotes(file().filename().string()), fmt::join(unused, ", "));
}

std::optional<Setting> Config::find(const std::string& section) const {
  for (const Setting& file : files) {
    if (auto found = file.find(section)) return found;
  }
  return std::nullopt;
}

std::optional<Setting> Config::find(const std::string& section, const std::string& key) const {
  const std::optional<Setting> outer = find(section);
  return outer ? outer->find(key) : std::nullopt;
}

std::vector<Setting> Config::enabled(const std::string& section) const {
  for (const Setting& file : files) {
    if (file.find(section)) return file.enabled(section);
  }
  return {};
}

Config read_config(const std::filesystem::path& file) {
  Config config{{Setting::read(file)}};
  const auto put_first = [&](const Setting& name) {
    Setting named = name.read_named();
    std::erase_if(config.files, [&](const Setting& other) {
      std::error_code is_pipe;
      return equivalent(other.file(), named.file(), is_pipe);
    });
    config.files.insert(config.files.begin(), named);
    return named;
  };
  const Setting given = config.files.front();
  if (const auto circuit = given.find("network")) put_first(*circuit);
  if (const auto simulation = given.find("simulation")) {
    const std::optional<Setting> circuit = put_first(*simulation).find("network");
    const bool has_other = given.find("network") || given.find("networks");
    if (circuit && !(has_other && circuit->names_missing_file())) put_first(*circuit);
  }
  if (!config.find("networks"))
    given.fail(R"(has neither "networks" nor "network": give the file that names the circuit)");
  return config;
}

}  // namespace myelin::sonata
