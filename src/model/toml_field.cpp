#include "model/toml_field.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>

#include "base/errors.h"
#include "base/printable.h"
#include "model/whole_ticks.h"
#include "model/wording.h"

namespace myelin {
namespace {

[[noreturn]] void fail_at(const toml::source_region& where, std::string_view cause) {
  if (!where.path && where.begin.line == 0) throw InputError(std::string(cause));  // it is from no file
  throw InputError(
      fmt::format("{}:{}: {}", where.path ? *where.path : "", std::max(where.begin.line, 1U), cause));
}

std::string described(const toml::node& node) {
  if (const auto* text = node.as_string()) return in_quotes(text->get());
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* real = node.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* boolean = node.as_boolean()) return fmt::to_string(boolean->get());
  if (const auto* array = node.as_array()) return fmt::format("an array of {}", array->size());
  return node.is_table() ? "a table" : "a date or time";
}

// What follows the bare or quoted name that `text` starts with, if there is one.
std::string_view after_key_part(std::string_view text) {
  const auto skip_blanks = [&] { text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size())); };
  skip_blanks();
  std::size_t end = 0;
  if (text.starts_with('"') || text.starts_with('\'')) {
    for (end = 1; end < text.size() && text[end] != text[0]; ++end) {
      if (text[0] == '"' && text[end] == '\\') ++end;
    }
    ++end;
  } else {
    end = text.find_first_of(". \t\n\"'=,#[]{}");
  }
  if (end == 0 || end >= text.size()) return {};
  text.remove_prefix(end);
  skip_blanks();
  return text;
}

// toml++ limits the nesting of values but not of keys, and recurses once for each part of one. Only the
// = or ] after them tells the last parts of a key from a comment or text that has many dots.
void check_key_depth(std::string_view text, const std::filesystem::path& file) {
  for (std::size_t dot = text.find('.'); dot != std::string_view::npos; dot = text.find('.', dot + 1)) {
    std::string_view rest = text.substr(dot);
    std::size_t parts = 1;
    for (; parts <= limits::kKeyParts && rest.starts_with('.'); ++parts)
      rest = after_key_part(rest.substr(1));
    if (parts <= limits::kKeyParts || !(rest.starts_with('=') || rest.starts_with(']'))) continue;
    throw InputError(fmt::format("{}:{}: {}", file.string(),
                                 1 + std::ranges::count(text.substr(0, dot), '\n'),
                                 past_limit(limits::kKeyParts, "parts in a dotted key")));
  }
}

}  // namespace

std::string read_toml_text(const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  std::string text;
  std::array<char, 65'536> block{};
  while (in && text.size() <= limits::kModelFileBytes) {
    in.read(block.data(), block.size());
    text.append(block.data(), in.gcount());
  }
  if (!in && !in.eof()) {
    throw InputError(
        fmt::format("{}: cannot be read: {}", file.string(), std::generic_category().message(errno)));
  }
  return text;
}

toml::table parse_toml(std::string_view text, const std::filesystem::path& file) {
  if (text.size() > limits::kModelFileBytes) {
    throw InputError(
        fmt::format("{}: larger than the limit of {} MiB; long lists of synapses belong in CSV files, and "
                    "those of values or spikes in array files",
                    file.string(), limits::kModelFileBytes >> 20U));
  }
  if (text.substr(0, 4).find('\0') != std::string_view::npos) {
    throw InputError(fmt::format("{}:1: {}", file.string(), kNotUtf8));
  }
  check_key_depth(text, file);
  try {
    return toml::parse(text, file.string());
  } catch (const toml::parse_error& error) {
    fail_at(error.source(), error.description());
  }
}

void Field::fail(std::string_view cause) const { fail_at(node_->source(), cause); }

void Field::fail_in_line(std::size_t line, std::string_view cause) const {
  // From the end, since a line break after the opening quotes is no part of the text.
  const auto later = static_cast<toml::source_index>(std::ranges::count(text(), '\n') - line);
  toml::source_region where = node_->source();
  if (where.end.line >= where.begin.line + later) where.begin.line = where.end.line - later;
  fail_at(where, cause);
}

void Field::must_be(std::string_view wanted) const {
  fail(fmt::format("{} must be {}, not {}", printable(label_), wanted, described(*node_)));
}

bool Field::boolean() const {
  if (!node_->is_boolean()) must_be("true or false");
  return node_->as_boolean()->get();
}

const std::string& Field::text() const {
  if (!is_text()) must_be("text in quotes");
  return node_->as_string()->get();
}

const std::string& Field::name() const {
  if (!limits::is_valid_name(text()))
    must_be(fmt::format("1 to {} letters, digits, _ and -", limits::kNameLength));
  return text();
}

std::filesystem::path Field::path() const {
  const toml::source_path_ptr& file = node_->source().path;
  return std::filesystem::path(file ? *file : "").parent_path() / text();
}

double Field::number() const {
  if (const auto* integer = node_->as_integer()) return static_cast<double>(integer->get());
  const auto* real = node_->as_floating_point();
  if (real == nullptr || !std::isfinite(real->get())) must_be("a finite number");
  return real->get();
}

double Field::number(limits::Bounds bounds) const {
  if (bounds.or_infinity && node_->value_exact<double>() == limits::kInfinity) return limits::kInfinity;
  const double value = number();
  if (!bounds.hold(value)) must_be(fmt::format("from {:g} to {:g}", bounds.least, bounds.most));
  return value;
}

std::int64_t Field::whole(std::int64_t least, std::int64_t most) const {
  std::optional<std::int64_t> value = node_->value_exact<std::int64_t>();
  if (const auto real = node_->value_exact<double>();
      real && std::abs(*real) < 0x1p63 && snapped(*real) == std::round(*real)) {
    value = std::llround(*real);
  }
  if (!value || *value < least || *value > most)
    must_be(fmt::format("a whole number from {} to {}", least, most));
  return *value;
}

std::size_t Field::index_among(std::span<const std::string_view> names, std::string_view what) const {
  const auto found = std::ranges::find(names, text());
  if (found != names.end() && !found->empty()) return found - names.begin();
  std::vector<std::string_view> known(names.begin(), names.end());
  std::erase(known, "");
  fail(unknown_name(what, text(), known));
}

std::vector<Field> Field::items(std::string_view shape) const {
  const toml::array* array = node_->as_array();
  if (array == nullptr) must_be(shape);
  std::vector<Field> fields;
  fields.reserve(array->size());
  for (const toml::node& item : *array) fields.emplace_back(item, label_);
  return fields;
}

std::vector<Field> Field::items(std::string_view shape, std::size_t count) const {
  std::vector<Field> fields = items(shape);
  if (fields.size() != count) must_be(shape);
  return fields;
}

const toml::table& Field::table() const {
  if (!is_table()) must_be("a table");
  return *node_->as_table();
}

void Field::allow_only(const std::vector<std::string_view>& keys, std::string_view what) const {
  for (const auto& [key, value] : table()) {
    if (std::ranges::count(keys, key.str()) == 0) fail_at(key.source(), unknown_name(what, key.str(), keys));
  }
}

std::vector<Field> Field::entries() const {
  std::vector<Field> fields;
  for (const auto& [key, value] : table()) fields.emplace_back(value, key.str());
  return fields;
}

std::optional<Field> Field::find(std::string_view key) const {
  const auto entry = table().find(key);
  if (entry == table().end()) return std::nullopt;
  return Field(entry->second, entry->first.str());
}

Field Field::at(std::string_view key) const {
  const std::optional<Field> field = find(key);
  if (!field) fail(fmt::format("{} is missing \"{}\"", label_, key));
  return *field;
}

Field Field::choice(const std::vector<std::string_view>& keys, std::string_view what) const {
  allow_only(keys, what);
  if (table().size() != 1) fail(fmt::format("{} takes exactly one of {}", label_, fmt::join(keys, ", ")));
  return at(table().begin()->first.str());
}

std::vector<Field> Field::tables(std::string_view key) const {
  const std::optional<Field> field = find(key);
  if (!field) return {};
  return field->items("an array of tables, each headed in [[double brackets]]");
}

}  // namespace myelin
