// Encodes a plain struct as its fields, in the order in which they are declared. The declaration is the
// format, so writer and reader cannot disagree.
//
//   integer, enum, duration   a varint
//   array of bytes            the bytes
//   optional                  0, or 1 and the value
//   variant                   the index, and the value
//   string, vector, set, map  the count, and the elements
//
// Every element takes at least a byte, so reading costs time and memory in proportion to the input.
#pragma once

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <optional>
#include <ranges>
#include <variant>

#include "base/codec.h"
#include "base/shared_bytes.h"
#include "base/time.h"

namespace tallyrun {

template <typename Value>
concept ByteArray = std::same_as<Value, std::array<std::uint8_t, sizeof(Value)>>;
template <typename Value>
concept ByteString =
    std::same_as<Value, Bytes> || std::same_as<Value, SharedBytes> || std::same_as<Value, std::string>;

template <typename Value>
void write_struct(Writer& writer, const Value& value) {
  const auto write = [&](const auto& part) { write_struct(writer, part); };
  if constexpr (std::unsigned_integral<Value> || std::is_enum_v<Value>) {
    writer.varint(static_cast<std::uint64_t>(value));
  } else if constexpr (std::same_as<Value, Duration>) {
    writer.varint(value.count());
  } else if constexpr (ByteArray<Value>) {
    writer.bytes(value);
  } else if constexpr (ByteString<Value>) {
    writer.sized_bytes({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  } else if constexpr (requires { value.has_value(); }) {
    write(value.has_value());
    if (value) write(*value);
  } else if constexpr (requires { value.index(); }) {
    write(value.index());
    std::visit(write, value);
  } else if constexpr (requires { typename Value::mapped_type; }) {
    write(value.size());
    for (const auto& [key, mapped] : value) write(key), write(mapped);
  } else if constexpr (std::ranges::range<Value>) {
    write(value.size());
    std::ranges::for_each(value, write);
  } else {
    boost::pfr::for_each_field(value, write);
  }
}

template <typename Value>
Value read_struct(Reader& reader);

template <typename... Alternatives>
void read_variant(Reader& reader, std::variant<Alternatives...>& value) {
  std::uint64_t left = reader.varint(sizeof...(Alternatives) - 1);
  std::ignore = ((left-- == 0 && (value = read_struct<Alternatives>(reader), true)) || ...);
}

template <typename Value>
Value read_struct(Reader& reader) {
  Value value{};
  if constexpr (std::unsigned_integral<Value>) {
    value = static_cast<Value>(reader.varint(std::numeric_limits<Value>::max()));
  } else if constexpr (std::is_enum_v<Value>) {
    value = static_cast<Value>(reader.varint(std::numeric_limits<std::underlying_type_t<Value>>::max()));
  } else if constexpr (std::same_as<Value, Duration>) {
    value = Duration{reader.varint(INT64_MAX)};
  } else if constexpr (ByteArray<Value>) {
    value = reader.array<sizeof(Value)>();
  } else if constexpr (ByteString<Value>) {
    const ByteView bytes = reader.sized_bytes();
    value.assign(bytes.begin(), bytes.end());
  } else if constexpr (requires { value.has_value(); }) {
    if (read_struct<bool>(reader)) value = read_struct<typename Value::value_type>(reader);
  } else if constexpr (requires { value.index(); }) {
    read_variant(reader, value);
  } else if constexpr (requires { typename Value::mapped_type; }) {
    for (auto left = reader.varint(); left > 0 && reader.ok(); --left) {
      auto& mapped = value[read_struct<typename Value::key_type>(reader)];
      mapped = read_struct<typename Value::mapped_type>(reader);
    }
  } else if constexpr (std::ranges::range<Value>) {
    for (auto left = reader.varint(); left > 0 && reader.ok(); --left)
      value.insert(value.end(), read_struct<typename Value::value_type>(reader));
  } else {
    boost::pfr::for_each_field(value,
                               [&]<typename Field>(Field& field) { field = read_struct<Field>(reader); });
  }
  return value;
}

template <typename Value>
Bytes encode_struct(const Value& value) {
  Bytes bytes;
  Writer writer{bytes};
  write_struct(writer, value);
  return bytes;
}

// Nothing unless the bytes are exactly one value.
template <typename Value>
std::optional<Value> parse_struct(ByteView bytes) {
  Reader reader{bytes};
  Value value = read_struct<Value>(reader);
  return reader.done() ? std::optional{std::move(value)} : std::nullopt;
}

}  // namespace tallyrun
