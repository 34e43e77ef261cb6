// SONATA's JSON files. Every failure is an InputError that names the file and the key.
#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "sonata/value.h"

namespace myelin::sonata {

// A value in such a file, and its key.
class Setting {
 public:
  static Setting read(const std::filesystem::path& file);

  const std::string& key() const { return key_; }
  [[noreturn]] void fail(std::string_view cause) const;

  bool is_list() const;
  bool is_object() const;
  // A list or an object gives a word for what it is.
  Value value() const;
  double number() const;
  std::string text() const;
  // With the variables of the file's manifest filled in, and found from the file's folder.
  std::filesystem::path path() const;

  // Of a list or an object. Any other value is its own one item.
  std::vector<Setting> items() const;
  // None if it is missing or null.
  std::optional<Setting> find(const std::string& key) const;
  std::optional<Setting> find(const std::string& section, const std::string& key) const;
  Setting at(const std::string& key) const;
  // The items under a key, if it is there, without those that say `"enabled": false`.
  std::vector<Setting> enabled(const std::string& key) const;

 private:
  struct File;
  Setting(std::shared_ptr<const File> file, const nlohmann::json& json, std::string key)
      : file_(std::move(file)), json_(&json), key_(std::move(key)) {}

  std::shared_ptr<const File> file_;
  const nlohmann::json* json_;
  std::string key_;
};

// The two may be one file.
struct Config {
  Setting simulation;
  Setting circuit;
};

// Takes a simulation's file, a circuit's, or one that names both.
Config read_config(const std::filesystem::path& file);

}  // namespace myelin::sonata
