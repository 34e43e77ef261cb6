// Checked reading of TOML. Every failure is an InputError that says "FILE:LINE: cause".
#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <optional>

#include "model/limits.h"

namespace myelin {

// Reads at most limits::kModelFileBytes, from a pipe too.
std::string read_toml_text(const std::filesystem::path& file);
toml::table parse_toml(std::string_view text, const std::filesystem::path& file);

// A value and what messages call it. The parsed document must outlive it.
class Field {
 public:
  Field(const toml::node& node, std::string_view label) : node_(&node), label_(label) {}

  std::string_view label() const { return label_; }
  const toml::node& node() const { return *node_; }
  Field called(std::string_view label) const { return {*node_, label}; }
  [[noreturn]] void fail(std::string_view cause) const;
  // For a line of a text, counting from 0.
  [[noreturn]] void fail_in_line(std::size_t line, std::string_view cause) const;
  // Fails with "LABEL must be WANTED, not VALUE".
  [[noreturn]] void must_be(std::string_view wanted) const;

  bool is_table() const { return node_->is_table(); }
  bool is_array() const { return node_->is_array(); }
  bool is_text() const { return node_->is_string(); }

  bool boolean() const;
  const std::string& text() const;
  const std::string& name() const;     // text that limits::is_valid_name
  std::filesystem::path path() const;  // text, found from the folder of its file
  double number() const;               // finite
  double number(limits::Bounds bounds) const;
  std::int64_t whole(std::int64_t least, std::int64_t most) const;  // 2.0 counts
  // Which of the names this text is. An empty one is never meant.
  std::size_t index_among(std::span<const std::string_view> names, std::string_view what) const;

  // `shape` describes the array to someone who wrote something else.
  std::vector<Field> items(std::string_view shape) const;
  std::vector<Field> items(std::string_view shape, std::size_t count) const;

  // Of a table.
  void allow_only(const std::vector<std::string_view>& keys, std::string_view what = "key") const;
  // By key, and labelled with it.
  std::vector<Field> entries() const;
  std::optional<Field> find(std::string_view key) const;
  Field at(std::string_view key) const;
  // The one entry of a table such as { uniform = [0, 1] }, labelled with its key.
  Field choice(const std::vector<std::string_view>& keys, std::string_view what) const;
  // The [[key]] tables, of which there may be none.
  std::vector<Field> tables(std::string_view key) const;

 private:
  const toml::table& table() const;

  const toml::node* node_;
  std::string_view label_;
};

}  // namespace myelin
