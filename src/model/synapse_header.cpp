#include "model/synapse_header.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

namespace myelin {
namespace {

constexpr std::string_view kSpace = " \t\r\n";
constexpr std::string_view kLineEnds = "\r\n";
constexpr std::size_t kNone = std::string_view::npos;

// From the first letter at or after `from` to the end of its line.
std::string_view next_line(std::string_view text, std::size_t from) {
  text.remove_prefix(std::min(text.find_first_not_of(kSpace, from), text.size()));
  return text.substr(0, text.find_first_of(kLineEnds));
}

std::vector<std::string> words_in(std::string_view line, std::string_view between = " \t,;#\"'=[]()") {
  std::vector<std::string> words;
  for (std::size_t at = line.find_first_not_of(between); at != kNone;) {
    const std::size_t end = line.find_first_of(between, at);
    std::string& word = words.emplace_back(line.substr(at, end - at));
    std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::tolower(letter); });
    at = line.find_first_not_of(between, end);
  }
  return words;
}

bool is_column(std::string_view name) { return std::ranges::count(kColumnNames, name) > 0; }

bool names_all_columns(std::string_view line) {
  const std::vector<std::string> words = words_in(line);
  return std::ranges::all_of(kColumnNames,
                             [&](std::string_view name) { return std::ranges::count(words, name) > 0; });
}

// As in: # columns = ['i', 'j', 'weight', 'delay']
bool is_pynn_header(std::string_view line) {
  const std::size_t equals = line.find('=');
  return line.starts_with('#') && equals != kNone &&
         words_in(line.substr(0, equals)) == std::vector<std::string>{"columns"};
}

// What follows a second #.
std::string_view remark_of(std::string_view header) {
  return header.substr(std::min(header.find('#', header.find('=')), header.size()));
}

std::vector<std::string> pynn_columns(std::string_view line) {
  line.remove_suffix(remark_of(line).size());
  std::vector<std::string> names = words_in(line.substr(line.find('=')));
  std::ranges::replace(names, "i", "source");
  std::ranges::replace(names, "j", "target");
  // PyNN takes the first two columns for them, named or not.
  if (std::ranges::count(names, "source") + std::ranges::count(names, "target") == 0)
    names.insert(names.begin(), {"source", "target"});
  return names;
}

// Prose may name the columns too, so the last with a word for each field, or else just the last.
std::string_view likeliest(const std::vector<std::string_view>& headers, std::string_view row) {
  const auto fits = [&](std::string_view header) {
    return (is_pynn_header(header) ? pynn_columns(header) : words_in(header)).size() == words_in(row).size();
  };
  const auto found = std::find_if(headers.rbegin(), headers.rend(), fits);
  return found != headers.rend() ? *found : headers.back();
}

// As pandas writes it with sep=" ", and nothing that only looks alike, such as columns that are lined up.
bool has_unnamed_index(std::string_view header, std::string_view row) {
  const auto is_plain = [](std::string_view line) {
    return line.find("  ") == kNone && line.find_first_of("\t\",;") == kNone && !line.ends_with(' ');
  };
  return row.starts_with("0 ") && row.data()[-1] != ' ' && is_plain(header) && is_plain(row) &&
         std::ranges::count(row, ' ') == std::ranges::count(header, ' ') + 1;
}

// Whether the row also makes sense as pandas' with an index and an empty cell.
bool may_hide_index(std::string_view header, std::string_view row) {
  if (header.find("  ") != kNone || row.starts_with('#') || row.data()[-1] == ' ') return false;
  const std::vector<std::string> names = words_in(header, " ");
  if (std::ranges::count(row, ' ') != std::ssize(names) || words_in(row, " ").size() != names.size())
    return false;
  return std::ranges::all_of(names, [&](const std::string& name) {
    row.remove_prefix(row.find(' ') + 1);
    std::string_view cell = row.substr(0, row.find(' '));
    if (cell.ends_with(".0")) cell.remove_suffix(2);
    return !is_column(name) ||
           (!cell.empty() &&
            cell.find_first_not_of(name == "weight" ? "0123456789.eE+-" : "0123456789") == kNone);
  });
}

// Such as units, which a header may have beside its names.
bool is_filler(std::string_view word) {
  constexpr std::array<std::string_view, 8> kFillers{"and", "columns:", "ms", "mv", "na", "pa", "ns", "us"};
  return std::ranges::count(kFillers, word) > 0;
}

// Prose that names the columns has more words than a header.
bool names_columns_otherwise(std::string_view comment, std::vector<std::string> names) {
  if (!names_all_columns(comment)) return false;
  std::vector<std::string> words = words_in(comment);
  std::erase_if(words, is_filler);
  std::erase_if(names, is_filler);
  if (words.size() != names.size()) std::erase_if(names, std::not_fn(is_column));
  const auto agree = [](const std::string& one, const std::string& other) {
    return one == other || (!is_column(one) && !is_column(other));
  };
  return words.size() == names.size() && !std::ranges::equal(words, names, agree);
}

char first_delimiter(std::string_view line, std::string_view delimiters) {
  const std::size_t at = line.substr(0, line.find_last_not_of(kSpace) + 1).find_first_of(delimiters);
  return at == kNone ? ' ' : line[at];
}

}  // namespace

Dialect normalize_header(std::string& text) {
  const auto offset_of = [&](std::string_view line) -> std::size_t { return line.data() - text.data(); };
  std::string_view last_comment;
  std::vector<std::string_view> candidates;
  std::string_view row = next_line(text, 0);
  // Excel may begin with the line sep=;
  for (; row.starts_with('#') || (row.starts_with("sep=") && row.size() <= 5);
       row = next_line(text, offset_of(row) + row.size())) {
    last_comment = row;
    if (is_pynn_header(row) || names_all_columns(row)) candidates.push_back(row);
  }
  // Only PyNN gives a meaning to columns without names. A comment may name them in other words and order.
  if (last_comment.empty() && !row.empty() && row.find_first_not_of("0123456789.eE+- \t") == kNone)
    return {.delimiter = ' ',
            .has_header = false,
            .may_number_columns = words_in(row) == std::vector<std::string>{"0", "1", "2", "3"}};
  const bool commented = !last_comment.empty() && !names_all_columns(row);
  const std::string_view header = !commented           ? row
                                  : candidates.empty() ? last_comment
                                                       : likeliest(candidates, row);

  const std::size_t start = offset_of(header);
  // The names hold none of these, so whichever comes first separates them.
  char delimiter = first_delimiter(header, ",;\t");
  const bool pynn = is_pynn_header(header);
  Dialect dialect{.names = pynn ? pynn_columns(header) : words_in(header)};
  if (pynn) {
    dialect.pynn_header = words_in(header);
    const std::string remark = fmt::to_string(fmt::join(words_in(remark_of(header)), " "));
    dialect.remark = remark == "inhibitory"   ? PynnRemark::kInhibitory
                     : remark == "excitatory" ? PynnRemark::kExcitatory
                                              : PynnRemark::kNone;
  }
  if (commented && (pynn || delimiter == ' ' || (!row.empty() && row.find(delimiter) == kNone))) {
    // NumPy writes the header as it was given, whatever separates the numbers.
    const std::array separators{'#', delimiter, delimiter == ' ' ? '\t' : delimiter};
    const auto names = pynn ? pynn_columns(header) : words_in(header, {separators.data(), separators.size()});
    delimiter = first_delimiter(row, ",;\t");
    if (delimiter == '\t') delimiter = ' ';
    text.replace(start, header.size(), fmt::to_string(fmt::join(names, std::string_view(&delimiter, 1))));
  } else if (commented) {
    text[start] = ' ';  // or it would be taken for a comment
  } else if (start == 1 && text[0] == ' ' &&
             has_unnamed_index(header, next_line(text, start + header.size()))) {
    text.insert(start, "index ");  // pandas gives that column no name
  } else if (delimiter == ' ' && start > 0 && start == text.find_last_of(kLineEnds, start) + 2) {
    dialect.may_have_index = may_hide_index(header, next_line(text, start + header.size()));
  }
  const std::size_t comments = text.find_last_of(kLineEnds, start) + 1;
  std::replace_if(
      text.data(), text.data() + comments, [](char letter) { return kLineEnds.find(letter) == kNone; }, ' ');
  dialect.delimiter = delimiter;
  return dialect;
}

std::size_t find_other_header(std::string_view text, const Dialect& dialect) {
  for (std::size_t at = text.find('#'); at != kNone;) {
    const std::string_view line = next_line(text, at);
    const bool begins_line = at == 0 || kLineEnds.find(text[at - 1]) != kNone;
    if (begins_line && (is_pynn_header(line) ? words_in(line) != dialect.pynn_header
                                             : names_columns_otherwise(line, dialect.names)))
      return at;
    at = text.find('#', at + line.size());
  }
  return kNone;
}

}  // namespace myelin
