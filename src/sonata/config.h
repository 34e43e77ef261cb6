// SONATA's JSON files. Every failure is an InputError that names the file and the key.
#pragma once

#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>

#include "sonata/value.h"

namespace myelin::sonata {

// A value in such a file, and its key.
class Setting {
 public:
  // The file that the user gave.
  static Setting read(const std::filesystem::path& file);
  // The one at path(name).
  Setting read_named(const std::string& name = "") const;

  const std::string& key() const { return key_; }
  [[noreturn]] void fail(std::string_view cause) const;

  bool is_list() const;
  bool is_object() const;
  // A list or an object gives a word for what it is.
  Value value() const;
  double number() const;
  std::string text() const;
  // With the variables of the file's manifest filled in, and found from the file's folder. `name` is that of
  // a file in the folder which this stands for.
  std::filesystem::path path(const std::string& name = "") const;
  bool names_missing_file() const;

  // Of a list or an object. Any other value is its own one item.
  std::vector<Setting> items() const;
  // None if it is missing or null.
  std::optional<Setting> find(const std::string& key) const;
  std::optional<Setting> find(const std::string& section, const std::string& key) const;
  Setting at(const std::string& key) const;
  // The items under a key, if it is there, without those that say `"enabled": false`.
  std::vector<Setting> enabled(const std::string& key) const;

  // A sentence that names the keys of its file which nothing has asked for, or else nothing.
  std::optional<std::string> unused_keys() const;
  // The folders outside that of the user's file to which path() has led, from any file.
  const std::set<std::filesystem::path>& other_folders() const;
  const std::filesystem::path& file() const;

 private:
  struct File;
  struct Reach;
  static Setting read(const std::filesystem::path& file, std::shared_ptr<Reach> reach);
  std::filesystem::path filled_in() const;
  std::string meaning_of(const std::string& variable) const;
  Setting(std::shared_ptr<const File> file, const nlohmann::json& json, std::string key)
      : file_(std::move(file)), json_(&json), key_(std::move(key)) {}

  std::shared_ptr<const File> file_;
  const nlohmann::json* json_;
  std::string key_;
};

// The user's file and those that it names, which count as one.
struct Config {
  // Each section comes whole from the first that has it. That is BMTK's rule: a named file overrides.
  std::vector<Setting> files;

  std::optional<Setting> find(const std::string& section) const;
  std::optional<Setting> find(const std::string& section, const std::string& key) const;
  std::vector<Setting> enabled(const std::string& section) const;
  Setting networks() const { return find("networks").value(); }
};

// Takes a simulation's file, a circuit's, or one that names both.
Config read_config(const std::filesystem::path& file);

}  // namespace myelin::sonata
