#include "model/npy_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <tao/pegtl.hpp>

#include "base/errors.h"
#include "model/wording.h"

namespace myelin {
namespace {
namespace npy {

namespace peg = tao::pegtl;

// The magic string, a version and a length are followed by a Python dict, which a line break ends.
template <char kSign>
struct Sign : peg::pad<peg::one<kSign>, peg::blank> {};
template <class Text>
struct Quoted : peg::seq<peg::one<'\'', '"'>, Text, peg::one<'\'', '"'>> {};
template <class Key, class Value>
struct Entry : peg::seq<Quoted<Key>, Sign<':'>, Value> {};
struct Type : peg::plus<peg::not_one<'\'', '"'>> {};
struct ByColumns : TAO_PEGTL_STRING("True") {};
struct Extent : peg::rep_min_max<1, 18, peg::digit> {};
struct Shape : peg::seq<Sign<'('>, peg::opt<peg::list_tail<Extent, Sign<','>>>, Sign<')'>> {};
struct AnyEntry
    : peg::sor<Entry<TAO_PEGTL_STRING("descr"), Quoted<Type>>, Entry<TAO_PEGTL_STRING("shape"), Shape>,
               Entry<TAO_PEGTL_STRING("fortran_order"), peg::sor<ByColumns, TAO_PEGTL_STRING("False")>>> {};
struct Dict : peg::seq<Sign<'{'>, peg::list_tail<AnyEntry, Sign<','>>, Sign<'}'>, peg::eol, peg::eof> {};

template <class Rule>
struct Note {
  static void apply(const auto& text, NpyFile::Header& header) {
    if constexpr (std::is_same_v<Rule, Type>) header.type = text.string();
    if constexpr (std::is_same_v<Rule, ByColumns>) header.by_columns = true;
    if constexpr (std::is_same_v<Rule, Extent>) header.shape.push_back(std::stoull(text.string()));
  }
};

constexpr std::string_view kMagic = "\x93NUMPY";

struct NumberType {
  std::string_view name;
  std::size_t bytes;
  double (*load)(const char*);
};

template <class Number>
constexpr NumberType type_named(std::string_view name) {
  return {name, sizeof(Number), [](const char* bytes) {
            Number number{};
            std::memcpy(&number, bytes, sizeof(number));
            return static_cast<double>(number);
          }};
}

NumberType number_type(const std::string& type) {
  for (const NumberType& known :
       {type_named<double>("f8"), type_named<float>("f4"), type_named<std::int64_t>("i8"),
        type_named<std::int32_t>("i4"), type_named<std::int16_t>("i2"), type_named<std::int8_t>("i1"),
        type_named<std::uint64_t>("u8"), type_named<std::uint32_t>("u4"), type_named<std::uint16_t>("u2"),
        type_named<std::uint8_t>("u1")}) {
    if (type.find_first_of(known.bytes == 1 ? "<>|" : "<>") == 0 && type.substr(1) == known.name)
      return known;
  }
  throw InputError(
      fmt::format("has the NumPy type {}, but must hold float64, float32 or integers", in_quotes(type)));
}

void read_exactly(std::istream& in, void* bytes, std::size_t count) {
  if (!in.read(static_cast<char*>(bytes), static_cast<std::streamsize>(count)))
    throw InputError(in.eof() ? "was cut short"
                              : "cannot be read: " + std::generic_category().message(errno));
}

NpyFile::Header read_header(std::istream& in) {
  std::string start(kMagic.size() + 2, 0);
  read_exactly(in, start.data(), start.size());
  if (!start.starts_with(kMagic)) {
    throw InputError(fmt::format(
        "is {}: write it with numpy.save",
        start.starts_with("PK") ? "an archive" : "not a .npy file, so the type of its numbers is unknown"));
  }
  std::uint32_t length = 0;
  read_exactly(in, &length, start[kMagic.size()] == 1 ? 2 : 4);
  std::string text(std::min(length, 1U << 16U), 0);
  read_exactly(in, text.data(), text.size());
  NpyFile::Header header;
  if (!peg::parse<Dict, Note>(peg::memory_input(text, ""), header))
    throw InputError("has named fields or a damaged header, but must be a plain array of numbers");
  return header;
}

}  // namespace npy
}  // namespace

NpyFile::NpyFile(std::filesystem::path path) : path_(std::move(path)) {
  std::error_code error;
  const std::uintmax_t file_bytes = std::filesystem::file_size(path_, error);
  if (error) throw InputError("cannot be read: " + error.message());
  std::ifstream in(path_, std::ios::binary);
  header_ = npy::read_header(in);
  data_offset_ = in.tellg();
  auto bytes = static_cast<double>(npy::number_type(header_.type).bytes);  // a double cannot wrap around
  for (const std::size_t extent : header_.shape) {
    size_ *= extent;
    bytes *= static_cast<double>(extent);
  }
  const auto present = static_cast<double>(file_bytes - data_offset_);
  if (bytes != present) throw InputError(bytes < present ? "goes on after its first array" : "was cut short");
}

void NpyFile::read(std::size_t first, std::span<double> numbers) const {
  const npy::NumberType type = npy::number_type(header_.type);
  std::vector<char> bytes(numbers.size() * type.bytes);
  std::ifstream in(path_, std::ios::binary);
  in.seekg(static_cast<std::streamoff>(data_offset_ + first * type.bytes));
  npy::read_exactly(in, bytes.data(), bytes.size());
  for (char* next = bytes.data(); double& number : numbers) {
    if (header_.type.front() == '>') std::reverse(next, next + type.bytes);
    number = type.load(next);
    next += type.bytes;
  }
}

std::string npy_header(std::size_t doubles) {
  constexpr char kLength = 118;  // the numbers then begin at a multiple of 64 bytes
  const std::string dict =
      fmt::format("{{'descr': '<f8', 'fortran_order': False, 'shape': ({},), }}", doubles);
  return fmt::format("{}{}{:{}}\n", npy::kMagic, std::string{1, 0, kLength, 0}, dict, kLength - 1);
}

}  // namespace myelin
