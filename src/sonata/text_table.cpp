#include "sonata/text_table.h"

#include <csv.h>

#include <charconv>
#include <fstream>
#include <optional>

#include "base/errors.h"

namespace myelin::sonata {
namespace {

// None if a quotation mark is misplaced.
std::optional<std::vector<std::string>> fields_of(std::string_view line) {
  std::vector<std::string> fields;
  const auto add = [](void* text, std::size_t size, void* list) {
    static_cast<std::vector<std::string>*>(list)->emplace_back(static_cast<const char*>(text), size);
  };
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI);
  csv_set_delim(&parser, ' ');
  const bool parsed = csv_parse(&parser, line.data(), line.size(), add, nullptr, &fields) == line.size() &&
                      csv_fini(&parser, add, nullptr, &fields) == 0;
  csv_free(&parser);
  return parsed ? std::optional(std::move(fields)) : std::nullopt;
}

Record record_of(const std::vector<std::string>& names, const std::vector<std::string>& fields) {
  Record record;
  for (std::size_t column = 0; const std::string_view text : fields) {
    double number = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    const Value value = error == std::errc() && end == text.end() ? Value(number) : Value(std::string(text));
    if (!value.is_among({"", "NULL", "NONE", "None"})) record[names[column]] = value;
    ++column;
  }
  return record;
}

}  // namespace

void read_records(const std::filesystem::path& file, const std::vector<std::string>& required,
                  const std::function<void(Record)>& take) {
  std::size_t number = 0;
  const auto refusal = [&](std::string_view cause) {
    return InputError(fmt::format("{}:{}: {}", file.string(), number, cause));
  };
  std::ifstream in(file);
  std::vector<std::string> names;
  for (std::string line; std::getline(in, line);) {
    if (++number == 1 && line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
    if (line.find('\0') != std::string::npos) throw refusal(kNotUtf8);
    auto fields = fields_of(line);
    if (!fields) throw refusal("a quotation mark is misplaced or never closed");
    // Two spaces stand around an empty field only if the row then has as many as the header.
    if (fields->size() != names.size()) std::erase(*fields, "");
    if (fields->empty()) continue;
    if (names.empty()) {
      names = *fields;
      for (const std::string& name : required) {
        if (std::ranges::count(names, name) == 0)
          throw refusal(fmt::format("the header has no \"{}\" among names that spaces separate", name));
      }
      continue;
    }
    if (fields->size() != names.size())
      throw refusal(fmt::format("the row has {} fields, and the header {}", fields->size(), names.size()));
    Record record = record_of(names, *fields);
    for (const std::string& name : required) {
      if (std::isnan(record[name].number_or(NAN)))
        throw refusal(fmt::format("{} must be a number, not {}", name, record[name].shown()));
    }
    take(std::move(record));
  }
  if (!in.eof())
    throw InputError(
        fmt::format("{}: cannot be read: {}", file.string(), std::generic_category().message(errno)));
}

}  // namespace myelin::sonata
