#include "model/synapse_lines.h"

#include <algorithm>

namespace myelin {
namespace {

constexpr std::size_t kNotFound = std::string_view::npos;

// Not "#N/A", nor a label.
bool is_comment(std::string_view line) {
  line.remove_prefix(std::min(line.find_first_not_of(' '), line.size()));
  return line == "#" || (line.starts_with('#') && std::string_view(" \t,;").find(line[1]) != kNotFound);
}

// Calls visit(start, end, comment) for each line that ends outside quotation marks.
void for_each_line(std::string_view text, const auto& visit) {
  bool quoted = false;
  for (std::size_t start = 0; start < text.size();) {
    const auto* end =
        std::find_if(text.begin() + start, text.end(), [](char c) { return c == '\n' || c == '\r'; });
    const std::string_view line(text.begin() + start, end);
    const bool comment = !quoted && is_comment(line);
    if (!comment) quoted ^= std::ranges::count(line, '"') % 2 != 0;
    if (!quoted) visit(start, start + line.size(), comment);
    start += line.size() + 1;
  }
}

}  // namespace

std::size_t last_row_end(std::string_view text) {
  if (text.ends_with('\r')) text.remove_suffix(1);
  if (text.find('"') == kNone) return text.find_last_of("\r\n") + 1;
  std::size_t last = 0;
  for_each_line(text, [&](std::size_t /*start*/, std::size_t end, bool /*comment*/) {
    if (end < text.size()) last = end + 1;
  });
  return last;
}

void blank_comments(std::string& text) {
  if (text.find('#') == kNotFound) return;
  for_each_line(text, [&](std::size_t start, std::size_t end, bool comment) {
    if (comment) std::fill(text.data() + start, text.data() + end, ' ');
  });
}

}  // namespace myelin
