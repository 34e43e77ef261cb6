// The lines of a synapse file, as far as they must be known before it is split into fields.
#pragma once

#include <string>

namespace myelin {

// Just after the last line end that is outside quotation marks and not half of a CRLF, or 0.
std::size_t last_row_end(std::string_view text);

// Puts spaces in their place. They may hold anything, such as a row or a lone quotation mark.
void blank_comments(std::string& text);

}  // namespace myelin
