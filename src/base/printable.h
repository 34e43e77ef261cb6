#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace myelin {

// Somebody else's text with its control characters spelt out, so that it cannot steer a terminal. Unlike
// fmt's {:?} it adds no quotes and leaves all else alone, so it may be applied to a whole message, and twice.
inline std::string printable(std::string_view text, std::string_view allowed = "") {
  std::string shown;
  for (std::size_t at = 0; at < text.size(); ++at) {
    const unsigned char byte = text[at];
    const unsigned char next = at + 1 < text.size() ? text[at + 1] : 0;
    if (byte == 0xc2 && next >= 0x80 && next < 0xa0) {  // UTF-8 for the second block of them
      shown += fmt::format("\\x{:02x}", next);
      ++at;
    } else if ((byte < ' ' || byte == 0x7f) && allowed.find(text[at]) == std::string_view::npos) {
      shown += fmt::format("\\x{:02x}", byte);
    } else {
      shown += text[at];
    }
  }
  return shown;
}

// For a message that may have several lines.
inline std::string printable_lines(std::string_view text) { return printable(text, "\n\t"); }

}  // namespace myelin
