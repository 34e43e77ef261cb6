#include "model/synapse_file.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <deque>
#include <exception>
#include <future>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "model/limits.h"
#include "model/synapse_header.h"
#include "model/synapse_lines.h"
#include "model/wording.h"

namespace myelin {
namespace {

enum Column : std::uint8_t { kSource, kTarget, kWeight, kDelay, kOther };
constexpr std::size_t kFieldBytes = 1U << 16U;
constexpr std::size_t kPieceBytes = 1U << 20U;  // also the longest row
constexpr std::size_t kPiecesAtOnce = 16;
constexpr std::size_t kMostColumns = 1024;

std::string_view trimmed(std::string_view text, char also = ' ') {
  const auto pads = [&](char letter) { return letter == ' ' || letter == '\t' || letter == also; };
  while (!text.empty() && pads(text.front())) text.remove_prefix(1);
  while (!text.empty() && pads(text.back())) text.remove_suffix(1);
  return text;
}

std::string lower_case(std::string_view text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return lower;
}

// NaN if it is not one.
double number_in(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  std::uint32_t whole = 0;
  if (const auto result = std::from_chars(text.begin(), text.end(), whole);
      result.ec == std::errc() && result.ptr == text.end()) {
    return whole;
  }
  double value = 0;
  const auto result = std::from_chars(text.begin(), text.end(), value);
  return result.ec == std::errc() && result.ptr == text.end() ? value : NAN;
}

// Something that may be read in two ways. It is refused if the file is not all alike in that respect,
// unless some row settles it.
struct Doubt {
  const char* cause;
  std::optional<std::size_t> line;  // where it first stands
  bool uneven = false;
  bool settled = false;
};

// Turns fields and line ends into synapses.
class Rows {
 public:
  Rows(const std::string& name, const ListBounds& bounds)
      : name_(name),
        rows_left_(bounds.rows),
        bounds_{{{0, bounds.sources - 1.0},
                 {0, bounds.targets - 1.0},
                 limits::kAmplitude,
                 {1.0 * bounds.delays.least(), 1.0 * bounds.delays.most()}}},
        delays_(bounds.delays) {}

  [[noreturn]] void fail(std::string_view cause) const {
    throw InputError(fmt::format("{}:{}: {}", name_, line_, cause));
  }

  void adopt(const Dialect& dialect) {
    delimiter_ = dialect.delimiter;
    named_ = dialect.has_header;
    if (dialect.may_number_columns)
      fail("the row 0 1 2 3 may be a header or a synapse: begin the file with source target weight delay");
    if (dialect.may_have_index)
      fail("the first column may be an index without a name: write the file without it, or with commas");
    if (named_) return;
    columns_ = {kSource, kTarget, kWeight, kDelay};
    header_read_ = true;
  }

  void field(std::string_view text) {
    // One that a spreadsheet has put in quotation marks. In a column that is ignored, it is a label.
    comment_ |=
        header_read_ && fields_ == 0 && columns_[0] != kOther && (text == "#" || text.starts_with("# "));
    if (comment_ || (delimiter_ == ' ' && text.empty())) return;
    const std::size_t position = fields_++;
    if (position == kMostColumns) fail(past_limit(kMostColumns, "columns"));
    // A file that keeps a place for an empty last cell has no room to spare for a decimal comma.
    doubts_[kSpareColumn].settled |= text.empty() && !blank_ && fields_ == columns_.size();
    if (text.empty()) return;
    blank_ = false;
    if (!header_read_) return name_column(position, text);
    if (position >= columns_.size())
      fail(fmt::format("the row has more fields than the header's {}{}", columns_.size(),
                       named_ ? "" : "; without a header they are source, target, weight and delay"));
    if (columns_[position] != kOther) return set(columns_[position], text);
    if (position == 0) read_label(text);
    if (position == projection_column_) read_projection(number_in(text));
    if (std::exchange(whole_weight_, false) && delimiter_ == ',') suspect_decimal_comma(text);
    line_ += std::ranges::count(text, '\n');
  }

  void end_line(int terminator) {
    if (!blank_) header_read_ ? end_row() : end_header();
    // A CRLF comes as two line ends, the second without fields.
    const bool ends_crlf = terminator == '\n' && last_terminator_ == '\r' && fields_ == 0 && !comment_;
    if (!ends_crlf) ++line_;
    last_terminator_ = terminator;
    fields_ = 0;
    given_ = {};
    blank_ = true;
    comment_ = whole_weight_ = labelled_with_hash_ = false;
  }

  void check_doubts() {
    for (const Doubt& doubt : doubts_) {
      if (!doubt.line || !doubt.uneven || doubt.settled) continue;
      line_ = *doubt.line;
      fail(doubt.cause);
    }
  }

  bool header_read() const { return header_read_; }
  std::vector<ListedRow> take() {
    rows_left_ -= rows_.size();
    return std::exchange(rows_, {});
  }

  // For reading a later piece before the earlier ones are done.
  Rows fork() const {
    Rows later = *this;
    later.line_ = 0;
    later.last_terminator_ = 0;
    for (Doubt& doubt : later.doubts_) doubt.line.reset();
    return later;
  }
  // Goes on from where a fork ended, unless it has too many rows, or another projection's.
  bool join(Rows& later) {
    if (later.rows_.size() > rows_left_) return false;
    if (projection_ && later.projection_ && projection_ != later.projection_) return false;
    if (!projection_) projection_ = later.projection_;
    for (std::size_t kind = 0; const Doubt& found : later.doubts_) {
      Doubt& doubt = doubts_[kind++];
      if (found.line && !doubt.line) doubt.line = line_ + *found.line;
      doubt.uneven |= found.uneven;
      doubt.settled |= found.settled;
    }
    line_ += later.line_;
    rows_ = std::move(later.rows_);
    return true;
  }

 private:
  void note(std::size_t kind) { doubts_[kind].line = doubts_[kind].line.value_or(line_); }

  // One in the weight or the delay would have pushed a number into this, the next column that is ignored.
  void suspect_decimal_comma(std::string_view text) {
    if (std::isnan(number_in(text))) return;
    note(kDecimalComma);
    if (columns_.back() == kOther) note(kSpareColumn);
    doubts_[kSpareColumn].settled |= text.find('.') != std::string_view::npos;
  }

  void read_label(std::string_view text) {
    labelled_with_hash_ = text.starts_with('#');
    if (!std::isnan(number_in(text))) {
      doubts_[kSummary].uneven = true;
    } else if (indexed_ || lower_case(text) == "total") {
      note(kSummary);
    }
  }

  // `myelin export` numbers them, and the indices of each count within its own groups.
  void read_projection(double number) {
    if (!std::isnan(number) && std::exchange(projection_, number).value_or(number) != number)
      fail("the rows are of several projections: keep those of one, or remove the column \"projection\"");
  }

  void name_column(std::size_t position, std::string_view text) {
    const std::string name = lower_case(trimmed(text, '#'));  // NumPy puts "# " before a header
    if (position == 0) indexed_ = name == "index";
    if (name == "projection") projection_column_ = position;
    const auto column = static_cast<Column>(std::ranges::find(kColumnNames, name) - kColumnNames.begin());
    columns_.resize(position, kOther);
    columns_.push_back(column);
    if (column != kOther && std::exchange(given_[column], true))
      fail(fmt::format("the header names \"{}\" twice", name));
  }

  void end_header() {
    if (const auto missing = first_missing(); !missing.empty()) {
      fail(fmt::format(
          "the header has no \"{}\" column; the first row must name source, target, weight and delay, "
          "separated by commas, semicolons, tabs or spaces",
          missing));
    }
    header_fields_ = fields_;
    header_read_ = true;
  }

  void set(Column column, std::string_view text) {
    const double value =
        column == kDelay ? whole_steps(number_in(text), delays_.n).value_or(0) : number_in(text);
    const limits::Bounds bounds = bounds_[column];
    if (!bounds.hold(value) || (column != kWeight && value != static_cast<std::uint32_t>(value))) {
      const bool comma = text.find(',') != std::string_view::npos;
      const std::string wanted =
          column == kDelay ? delays_.wanted()
                           : fmt::format("a {}number from {} to {}", column == kWeight ? "" : "whole ",
                                         bounds.least, bounds.most);
      fail(fmt::format("{} must be {}, not {}{}", kColumnNames[column], wanted, in_quotes(text),
                       comma ? "; write numbers with a decimal point and no commas" : ""));
    }
    const bool has_point = text.find('.') != std::string_view::npos;
    if (column == kWeight) whole_weight_ = text.find_first_of(".eE") == std::string_view::npos;
    doubts_[kSpareColumn].settled |= has_point;
    if (column <= kTarget && (delimiter_ == ';' || delimiter_ == '\t')) {
      if (text.ends_with(".000") && value > 0) note(kThousands);
      doubts_[kThousands].uneven |= !has_point;
    }
    values_[column] = value;
    given_[column] = true;
  }

  void end_row() {
    if (const auto missing = first_missing(); !missing.empty())
      fail(fmt::format("the row has no {}", missing));
    // Spaces do not show which one is missing.
    if (delimiter_ == ' ' && fields_ < columns_.size())
      fail(fmt::format("the row has {} fields, and the header {}", fields_, columns_.size()));
    doubts_[kDecimalComma].uneven |= fields_ != header_fields_;
    labelled_with_hash_ ? note(kHash) : void(doubts_[kHash].uneven = true);
    if (rows_.size() == rows_left_) fail(past_limit(limits::kListedSynapses, "listed synapses in a model"));
    rows_.emplace_back(values_[kSource], values_[kTarget], values_[kWeight], values_[kDelay]);
  }

  std::string_view first_missing() const {
    const auto* missing = std::ranges::find(given_, false);
    return missing == given_.end() ? "" : kColumnNames[missing - given_.begin()];
  }

  const std::string& name_;
  std::size_t rows_left_;
  std::array<limits::Bounds, 4> bounds_;  // that of delays is in steps
  DelayBounds delays_;
  std::vector<Column> columns_;
  bool header_read_ = false;
  bool named_ = true;
  char delimiter_ = ',';
  std::size_t header_fields_ = 0;
  bool indexed_ = true;  // the first column is pandas' index, which seldom has a name
  std::optional<std::size_t> projection_column_;
  std::optional<double> projection_;
  enum : std::uint8_t { kDecimalComma, kSpareColumn, kThousands, kHash, kSummary };
  std::array<Doubt, 5> doubts_{
      {{"the weight may have a decimal comma: write a decimal point, or give every row as many fields as the "
        "header"},
       {.cause = "the row may have a decimal comma, which has pushed a number into a column that is ignored: "
                 "write the weights with a decimal point, or remove that column",
        .uneven = true},
       {"an index may have a point between its thousands: write it without"},
       {"the row may be a comment: write those with a space after the #, and other rows without a #"},
       {"the row may be a summary, such as a total: remove it, or number it as the others are"}}};
  std::size_t line_ = 1;
  int last_terminator_ = 0;
  std::vector<ListedRow> rows_;

  // Of the current line.
  std::size_t fields_ = 0;
  bool blank_ = true;
  bool comment_ = false;
  bool whole_weight_ = false;
  bool labelled_with_hash_ = false;
  std::array<bool, 4> given_{};
  std::array<double, 4> values_{};
};

// libcsv, with exceptions carried around its C frames.
class Splitter {
 public:
  Splitter(Rows& rows, char delimiter) : rows_(rows) {
    csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
    csv_set_delim(&parser_, delimiter);
    csv_set_realloc_func(&parser_, [](void* old, std::size_t size) {
      return size > kFieldBytes ? nullptr : std::realloc(old, size);  // NOLINT(*-no-malloc, *-owning-memory)
    });
  }
  Splitter(const Splitter&) = delete;
  Splitter& operator=(const Splitter&) = delete;
  ~Splitter() { csv_free(&parser_); }

  void feed(std::string_view text) {
    check(csv_parse(&parser_, text.data(), text.size(), on_field, on_line_end, this) == text.size());
  }
  void finish() { check(csv_fini(&parser_, on_field, on_line_end, this) == 0); }

 private:
  template <class Call>
  static void guarded(void* splitter, const Call& call) {
    auto& self = *static_cast<Splitter*>(splitter);
    try {
      if (!self.failure_) call(self.rows_);
    } catch (...) {
      self.failure_ = std::current_exception();
    }
  }

  static void on_field(void* text, std::size_t size, void* splitter) {
    guarded(splitter, [&](Rows& rows) { rows.field(trimmed({static_cast<const char*>(text), size})); });
  }

  static void on_line_end(int terminator, void* splitter) {
    guarded(splitter, [&](Rows& rows) { rows.end_line(terminator); });
  }

  void check(bool parsed) {
    if (failure_) std::rethrow_exception(failure_);
    if (parsed) return;
    rows_.fail(csv_error(&parser_) == CSV_EPARSE
                   ? "a quotation mark is misplaced or never closed"
                   : "a field is over 64 KiB long, or its quotation mark is never closed");
  }

  Rows& rows_;
  csv_parser parser_{};
  std::exception_ptr failure_;
};

// Whole rows, unless one is too long.
struct RowText {
  std::string text;
  bool cut_short = false;
};

// `rest` carries the start of a row from one piece to the next.
RowText next_piece(std::istream& in, std::string& rest) {
  std::string text = std::exchange(rest, {});
  std::array<char, 1U << 14U> block;
  while (in && text.size() < kPieceBytes)
    text.append(block.data(), in.read(block.data(), block.size()).gcount());
  const std::size_t end = in ? last_row_end(text) : text.size();
  if (in && end == 0) return {std::move(text), true};
  rest = text.substr(end);
  text.resize(end);
  return {std::move(text)};
}

void parse(RowText piece, const Dialect& dialect, Rows& rows) {
  const char delimiter = dialect.delimiter;
  const std::size_t other_header = find_other_header(piece.text, dialect);
  if (other_header != std::string::npos) piece.text.resize(other_header);
  if (delimiter == ' ') std::ranges::replace(piece.text, '\t', ' ');
  blank_comments(piece.text);
  Splitter splitter(rows, delimiter);
  splitter.feed(piece.text);
  if (other_header != std::string::npos) rows.fail("a second header differs from the first");
  piece.cut_short ? rows.fail(past_limit(kPieceBytes >> 20U, "MiB in a row")) : splitter.finish();
}

// A piece that another thread parses.
class Ahead {
 public:
  Ahead(RowText piece, const Dialect& dialect, const Rows& rows)
      : piece_(std::move(piece)),
        dialect_(dialect),
        fork_(rows.fork()),
        parsed_(std::async([this] { parse(piece_, dialect_, fork_); })) {}

  void join(Rows& rows) {
    try {
      parsed_.get();
      if (rows.join(fork_)) return;
    } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): it comes again below
    }
    // Only now is it known which line to blame.
    parse(piece_, dialect_, rows);
  }

 private:
  RowText piece_;
  const Dialect& dialect_;
  Rows fork_;
  std::future<void> parsed_;
};

}  // namespace

SynapseList read_synapse_file(std::istream& in, const std::string& name, const ListBounds& bounds,
                              std::optional<PynnRemark>* remark) {
  Rows rows(name, bounds);
  std::string rest;
  RowText first = next_piece(in, rest);
  if (first.text.substr(0, 4).find('\0') != std::string::npos) rows.fail(kNotUtf8);
  if (first.text.starts_with("\xEF\xBB\xBF")) first.text.erase(0, 3);
  const Dialect dialect = normalize_header(first.text);
  rows.adopt(dialect);
  if (remark != nullptr) *remark = dialect.remark;
  if (!in.bad()) parse(std::move(first), dialect, rows);
  while (in && !rows.header_read()) parse(next_piece(in, rest), dialect, rows);

  std::vector<std::vector<ListedRow>> pieces{rows.take()};
  for (std::deque<Ahead> ahead; !in.bad() && (in || !ahead.empty());) {
    if (in && ahead.size() < kPiecesAtOnce) {
      ahead.emplace_back(next_piece(in, rest), dialect, rows);
      continue;
    }
    ahead.front().join(rows);
    ahead.pop_front();
    pieces.push_back(rows.take());
  }
  if (in.bad()) rows.fail("the file cannot be read");
  if (!rows.header_read())
    throw InputError(name + ":1: the file is empty; it needs the header source,target,weight,delay");
  rows.check_doubts();
  return sort_by_source(std::move(pieces));
}

}  // namespace myelin
