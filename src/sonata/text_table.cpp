#include "sonata/text_table.h"

#include <csv.h>
#include <strings.h>

#include <array>
#include <fstream>
#include <optional>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/printable.h"

namespace myelin::sonata {
namespace {

constexpr std::size_t kLongestLine = 1 << 20;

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

// Such a column would pass for a label, and its default would be taken in silence.
bool has_stray_capitals(const std::string& name) {
  constexpr std::array kOptional = {"population",      "delay",          "nsyns",           "receptor_type",
                                    "dynamics_params", "model_template", "weight_function", "v_init"};
  return std::ranges::any_of(
      kOptional, [&](const char* known) { return name != known && strcasecmp(name.c_str(), known) == 0; });
}

// pandas saves its index in the first columns, and gives those no names.
std::size_t index_columns(const std::vector<std::string>& header) {
  const auto first_name = std::ranges::find_if_not(header, &std::string::empty);
  return std::count(first_name, header.end(), "") == 0 ? first_name - header.begin() : 0;
}

enum class Index : std::uint8_t { kNone, kInEveryRow, kUnclear };

// pandas gives every row its index. Without that, the header merely begins with spaces.
Index index_in_rows(const std::filesystem::path& file, std::size_t columns, std::size_t unnamed) {
  std::ifstream in(file);
  bool past_header = false;
  Index index = Index::kNone;
  for (std::string buffer(kLongestLine, '\0'); in.getline(buffer.data(), kLongestLine);) {
    const auto fields = fields_of(std::string_view(buffer).substr(0, buffer.find('\0')));
    if (!fields || std::ranges::all_of(*fields, &std::string::empty)) continue;
    if (!std::exchange(past_header, true)) continue;
    if (fields->size() != columns || fields->front().empty()) return Index::kNone;
    // Its empty fields may be spare spaces, after which the first is a value.
    if (std::cmp_not_equal(std::ranges::count(*fields, ""), unnamed)) index = Index::kInEveryRow;
    if (index == Index::kNone) index = Index::kUnclear;
  }
  return index;
}

Record record_of(const std::vector<std::string>& names, const std::vector<std::string>& fields) {
  Record record;
  for (std::size_t column = 0; const std::string_view text : fields) {
    const Value value = names[column] == "population" ? Value(std::string(text)) : Value::from_text(text);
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
    return InputError(fmt::format("{}:{}: {}", printable(file.string()), number, cause));
  };
  std::ifstream in(file);
  std::vector<std::string> names;
  std::size_t unnamed = 0;
  for (std::string buffer(kLongestLine, '\0'); in.getline(buffer.data(), kLongestLine);) {
    std::string_view line(buffer.data(), in.gcount() - (in.eof() ? 0 : 1));
    if (++number == 1 && line.starts_with("\xEF\xBB\xBF")) line.remove_prefix(3);
    if (line.find('\0') != std::string::npos) throw refusal(kNotUtf8);
    if (line.find_first_not_of('\r', line.find('\r')) != std::string::npos)
      throw refusal("its lines end in a carriage return alone: save it with line feeds");
    auto fields = fields_of(line);
    if (!fields) throw refusal("a quotation mark is misplaced or never closed");
    if (names.empty()) {
      unnamed = index_columns(*fields);
      const Index index = unnamed > 0 ? index_in_rows(file, fields->size(), unnamed) : Index::kNone;
      if (index == Index::kUnclear) {
        throw refusal(
            "the first column may be an index without a name, or the spaces may be spare ones: save it "
            "with index=False, or remove them");
      }
      if (index == Index::kNone) unnamed = 0;
    } else if (fields->size() == unnamed + names.size() && !fields->front().empty()) {
      fields->erase(fields->begin(), fields->begin() + static_cast<std::ptrdiff_t>(unnamed));
    }
    // Two spaces stand around an empty field only if the row then has as many as the header.
    if (fields->size() != names.size()) std::erase(*fields, "");
    if (fields->empty()) continue;
    if (names.empty()) {
      names = *fields;
      for (std::set<std::string_view> seen; const std::string& name : names) {
        if (!seen.insert(name).second) throw refusal(fmt::format("the header has {} twice", in_quotes(name)));
        if (has_stray_capitals(name)) throw refusal(fmt::format("write {} in lower case", in_quotes(name)));
      }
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
  ++number;
  if (in.gcount() == kLongestLine - 1) throw refusal(past_limit(kLongestLine, "bytes in a line"));
  if (!in.eof())
    throw InputError(
        fmt::format("{}: cannot be read: {}", file.string(), std::generic_category().message(errno)));
  if (names.empty()) throw InputError(fmt::format("{}: is empty, and has not even a header", file.string()));
}

}  // namespace myelin::sonata
