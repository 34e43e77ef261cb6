// MessagePack for structs that list their members with MYELIN_FIELDS. Slow to compile: keep it out of
// headers.
//
// A struct is an array of its members; members missing from the end keep their defaults, and unknown ones
// are refused. A variant is [index, value], an enum its number, and a vector of numbers their little-endian
// bytes. A struct with a `kFixedFields` leaves out the trailing members past that many which have their
// defaults, so that a new member changes no bytes that stored runs have hashed.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <memory>
#include <msgpack.hpp>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "base/errors.h"
#include "base/mostly_narrow.h"
#include "base/packed_floats.h"
#include "base/types.h"

namespace myelin {
namespace codec {

static_assert(std::endian::native == std::endian::little);

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Struct = requires(T value) { value.fields(); };
template <class T>
concept Numbers = kIs<T, std::vector> && std::is_arithmetic_v<typename T::value_type>;

struct Sink {
  Bytes& bytes;
  void write(const char* data, std::size_t size) {
    // Without room to spare, whatever follows a large array would have it copied.
    if (bytes.size() + size > bytes.capacity()) bytes.reserve(2 * bytes.size() + size + size / 2);
    append(bytes, {reinterpret_cast<const std::uint8_t*>(data), size});
  }
};

struct Counter {
  std::size_t bytes = 0;
  void write(const char* /*data*/, std::size_t size) { bytes += size; }
};

template <class Stream, class T>
void write(msgpack::packer<Stream>& out, const T& value);

template <class T>
bool is_default(const T& value, const T& standard) {
  if constexpr (std::is_scalar_v<T>) {
    return value == standard;
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    return !value && !standard;
  } else if constexpr (Struct<T>) {
    const auto bytes = [](const T& one) {
      Bytes encoded;
      Sink sink{encoded};
      msgpack::packer<Sink> out(sink);
      write(out, one);
      return encoded;
    };
    return bytes(value) == bytes(standard);
  } else {
    return value.empty() && standard.empty();
  }
}

template <class T>
std::size_t fields_to_write(const T& value) {
  static const T standard{};
  const auto given = value.fields();
  const auto defaults = standard.fields();
  std::size_t count = T::kFixedFields;
  [&]<std::size_t... I>(std::index_sequence<I...>) {
    constexpr std::size_t kFirst = T::kFixedFields;
    ((count = is_default(get<kFirst + I>(given), get<kFirst + I>(defaults)) ? count : kFirst + I + 1), ...);
  }(std::make_index_sequence<std::tuple_size_v<decltype(given)> - T::kFixedFields>());
  return count;
}

template <class Stream, class T>
void write(msgpack::packer<Stream>& out, const T& value) {
  if constexpr (requires { T::kFixedFields; }) {
    const std::size_t count = fields_to_write(value);
    out.pack_array(count);
    std::size_t next = 0;
    std::apply([&](const auto&... members) { ((next++ < count ? write(out, members) : void()), ...); },
               value.fields());
  } else if constexpr (Struct<T>) {
    write(out, value.fields());
  } else if constexpr (kIs<T, std::tuple> || kIs<T, std::pair>) {
    out.pack_array(std::tuple_size_v<T>);
    std::apply([&](const auto&... members) { (write(out, members), ...); }, value);
  } else if constexpr (Numbers<T>) {
    write(out, bytes_of(value));
  } else if constexpr (std::is_same_v<T, ByteView>) {
    MYELIN_CHECK(value.size() <= UINT32_MAX);
    out.pack_bin(value.size()).pack_bin_body(reinterpret_cast<const char*>(value.data()), value.size());
  } else if constexpr (std::is_same_v<T, MostlyNarrow>) {
    const std::vector<std::int32_t> narrow(value.begin(), value.end());
    if (std::ranges::equal(narrow, value)) return write(out, narrow);
    out.pack_array(value.size());
    for (const std::int64_t number : value) out.pack(number);
  } else if constexpr (std::is_same_v<T, PackedFloats>) {
    value.is_whole() ? write(out, std::pair(value.size(), value.bytes())) : write(out, value.bytes());
  } else if constexpr (kIs<T, std::vector> || kIs<T, std::map>) {
    out.pack_array(value.size());
    for (const auto& element : value) write(out, element);
  } else if constexpr (kIs<T, std::optional> || kIs<T, std::shared_ptr>) {
    value ? write(out, *value) : void(out.pack_nil());
  } else if constexpr (kIs<T, std::variant>) {
    out.pack_array(2).pack(value.index());
    std::visit([&](const auto& alternative) { write(out, alternative); }, value);
  } else if constexpr (std::is_same_v<T, std::monostate>) {
    out.pack_nil();
  } else if constexpr (std::is_enum_v<T>) {
    out.pack(static_cast<std::underlying_type_t<T>>(value));
  } else {
    out.pack(value);
  }
}

inline std::span<const msgpack::object> elements(const msgpack::object& in) {
  MYELIN_WELL_FORMED(in.type == msgpack::type::ARRAY);
  return {in.via.array.ptr, in.via.array.size};
}

template <class T>
void read(const msgpack::object& in, T& value) {
  if constexpr (Struct<T>) {
    auto members = value.fields();
    read(in, members);
  } else if constexpr (kIs<T, std::tuple> || kIs<T, std::pair>) {
    const auto given = elements(in);
    // Without them the rest could mean something else, as a projection does without its plasticity.
    if (given.size() > std::tuple_size_v<T>) throw DecodeError("the data has fields of a later release");
    [[maybe_unused]] std::size_t next = 0;
    std::apply(
        [&](auto&... members) { ((next < given.size() ? read(given[next++], members) : void()), ...); },
        value);
  } else if constexpr (Numbers<T>) {
    MYELIN_WELL_FORMED(in.type == msgpack::type::BIN && in.via.bin.size % sizeof(value[0]) == 0);
    if constexpr (std::is_same_v<T, Bytes>) {
      const auto* const bytes = reinterpret_cast<const std::uint8_t*>(in.via.bin.ptr);
      value.assign(bytes, bytes + in.via.bin.size);
    } else {
      value.resize(in.via.bin.size / sizeof(value[0]));
      if (!value.empty()) std::memcpy(value.data(), in.via.bin.ptr, in.via.bin.size);
    }
  } else if constexpr (std::is_same_v<T, MostlyNarrow>) {
    std::vector<std::int32_t> narrow;
    if (in.type == msgpack::type::BIN) read(in, narrow);
    value.assign(narrow.begin(), narrow.end());
    if (in.type == msgpack::type::BIN) return;
    for (const auto& element : elements(in)) value.push_back(element.as<std::int64_t>());
    MYELIN_WELL_FORMED(std::ranges::all_of(value, MostlyNarrow::can_hold));
  } else if constexpr (std::is_same_v<T, PackedFloats>) {
    std::vector<float> plain;
    std::pair<std::size_t, Bytes> whole;
    in.type == msgpack::type::BIN ? read(in, plain) : read(in, whole);
    value = in.type == msgpack::type::BIN ? T::plain(std::move(plain))
                                          : T::whole(std::move(whole.second), whole.first);
  } else if constexpr (kIs<T, std::vector>) {
    value.clear();
    value.reserve(elements(in).size());
    for (const auto& element : elements(in)) read(element, value.emplace_back());
  } else if constexpr (kIs<T, std::map>) {
    value.clear();
    for (const auto& element : elements(in)) {
      std::pair<typename T::key_type, typename T::mapped_type> entry;
      read(element, entry);
      value.insert(std::move(entry));
    }
  } else if constexpr (kIs<T, std::optional>) {
    in.is_nil() ? value.reset() : read(in, value.emplace());
  } else if constexpr (kIs<T, std::shared_ptr>) {
    auto pointee = in.is_nil() ? nullptr : std::make_shared<std::remove_const_t<typename T::element_type>>();
    if (pointee) read(in, *pointee);
    value = std::move(pointee);
  } else if constexpr (kIs<T, std::variant>) {
    const auto pair = elements(in);
    MYELIN_WELL_FORMED(pair.size() == 2 && pair[0].as<std::size_t>() < std::variant_size_v<T>);
    const auto index = pair[0].as<std::size_t>();
    [&]<std::size_t... I>(std::index_sequence<I...>) {
      ((I == index ? read(pair[1], value.template emplace<I>()) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>());
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(in.as<std::underlying_type_t<T>>());
  } else if constexpr (!std::is_same_v<T, std::monostate>) {
    in.convert(value);
  }
}

// The result points into `bytes`. Throws DecodeError.
msgpack::object_handle parse(ByteView bytes);
// Throws DecodeError if all the arrays together have more elements than that, without building them.
void limit_elements(ByteView bytes, std::size_t most);

}  // namespace codec

template <class T>
void append_encoded(Bytes& bytes, const T& value) {
  codec::Sink sink{bytes};
  msgpack::packer<codec::Sink> out(sink);
  codec::write(out, value);
}

template <class T>
Bytes encode(const T& value) {
  Bytes bytes;
  bytes.reserve(256);
  append_encoded(bytes, value);
  return bytes;
}

template <class T>
std::size_t encoded_size(const T& value) {
  codec::Counter counter;
  msgpack::packer<codec::Counter> out(counter);
  codec::write(out, value);
  return counter.bytes;
}

// Throws DecodeError.
template <class T>
T decode(ByteView bytes) {
  T value{};
  try {
    codec::read(codec::parse(bytes).get(), value);
  } catch (const msgpack::type_error&) {
    throw DecodeError("malformed data: a value has the wrong type");
  }
  return value;
}

}  // namespace myelin
