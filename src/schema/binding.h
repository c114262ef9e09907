// Encodes a plain struct as its protobuf message, and reads it back, field by field. README.md has the rules.
#pragma once

#include <google/protobuf/arena.h>

#include "base/struct_codec.h"
#include "schema/field.h"
#include "schema/lengths.h"

namespace tallyrun::schema {

template <typename Value>
concept Number = std::unsigned_integral<Value> || std::is_enum_v<Value>;
template <typename Value>
concept Blob = ByteArray<Value> || ByteString<Value>;
template <typename Value>
concept List = std::ranges::range<Value> && !Blob<Value>;
template <typename Value>
concept Optional = std::same_as<Value, std::optional<typename Value::value_type>>;
template <typename Value>
concept Pair = std::same_as<Value, std::pair<typename Value::first_type, typename Value::second_type>>;
template <typename Value>
concept Variant = (std::variant_size<Value>::value > 0);

// Finds the field for the struct's member with that index, of `count`. Null leaves the member out.
using Matching = const FieldDescriptor* (*)(const Descriptor& schema, std::size_t index, std::size_t count);

inline const FieldDescriptor* in_order(const Descriptor& schema, std::size_t index, std::size_t count) {
  TALLYRUN_CHECK(std::cmp_equal(schema.field_count(), count));
  return schema.field(static_cast<int>(index));
}

// Calls `visit` with each member of `value` and its field. A list is the only member of its message.
template <Matching kMatch, typename Value>
void for_each_member(const Descriptor& schema, Value& value, const auto& visit) {
  const auto match = [&](auto& member, std::size_t index, std::size_t count) {
    if (const FieldDescriptor* const field = kMatch(schema, index, count)) visit(*field, member);
  };
  using Plain = std::remove_const_t<Value>;
  if constexpr (List<Plain>) {
    match(value, 0, 1);
  } else if constexpr (Pair<Plain>) {
    match(value.first, 0, 2);
    match(value.second, 1, 2);
  } else if constexpr (Variant<Plain>) {
    std::visit([&](auto& kind) { match(kind, value.index(), std::variant_size_v<Plain>); }, value);
  } else {
    boost::pfr::for_each_field(value, [&](auto& member, std::size_t index) {
      match(member, index, boost::pfr::tuple_size_v<Plain>);
    });
  }
}

template <Matching kMatch, typename Value>
void write_message(Bytes& out, const Descriptor& schema, const Value& value);

template <Matching kMatch>
void write_nested(const FieldWriter& to, const auto& value) {
  const std::size_t begin = to.open();
  write_message<kMatch>(to.out, *to.field.message_type(), value);
  to.close(begin);
}

template <Matching kMatch, typename Value>
void write_field(const FieldWriter& to, const Value& value) {
  if constexpr (Number<Value>) {
    to.number(static_cast<std::uint64_t>(value));
  } else if constexpr (std::same_as<Value, Duration>) {
    to.number(value.count());
  } else if constexpr (Blob<Value>) {
    to.bytes({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  } else if constexpr (Optional<Value>) {
    TALLYRUN_CHECK(to.field.has_presence());
    if (value) write_field<kMatch>(to, *value);
  } else if constexpr (List<Value>) {
    if (!to.field.is_repeated()) return write_nested<kMatch>(to, value);
    const bool is_packed = to.field.is_packable() && !value.empty();
    const std::size_t begin = is_packed ? to.open() : 0;
    for (const auto& element : value) write_field<kMatch>(to, element);
    if (is_packed) to.close(begin);
  } else {
    write_nested<kMatch>(to, value);
  }
}

template <Matching kMatch, typename Value>
void write_message(Bytes& out, const Descriptor& schema, const Value& value) {
  FieldOrder order{out};
  for_each_member<kMatch>(schema, value, [&](const FieldDescriptor& field, const auto& member) {
    write_field<kMatch>({out, field}, member);
    order.place(field);
  });
}

// These return false if a number or a hash does not fit its member.

template <typename Value>
[[nodiscard]] bool read_message(const Proto& message, Value& value);
template <typename Value>
[[nodiscard]] bool read_field(const FieldReader& from, Value& value);

template <typename Element, List Value>
[[nodiscard]] bool read_elements(FieldReader from, Value& list) {
  static_assert(!List<Element>, "protobuf has no list of lists: put the inner one in a struct");
  const int count = from.count();
  if constexpr (requires { list.reserve(0); }) list.reserve(count);
  for (; from.element < count; ++from.element) {
    Element element{};
    if (!read_field(from, element)) return false;
    list.insert(list.end(), std::move(element));
  }
  return true;
}

template <typename Value>
bool read_field(const FieldReader& from, Value& value) {
  if constexpr (Number<Value>) {
    const std::uint64_t number = from.number();
    value = static_cast<Value>(number);
    return static_cast<std::uint64_t>(value) == number;
  } else if constexpr (std::same_as<Value, Duration>) {
    value = Duration{from.number()};
    return value >= Duration{};
  } else if constexpr (ByteString<Value>) {
    const ByteView bytes = from.bytes();
    value.assign(bytes.begin(), bytes.end());
    return true;
  } else if constexpr (ByteArray<Value>) {
    const ByteView bytes = from.bytes();
    value = Reader{bytes}.array<sizeof(Value)>();
    return bytes.empty() || bytes.size() == sizeof(Value);
  } else if constexpr (Optional<Value>) {
    value = from.count() > 0 ? Value{typename Value::value_type{}} : Value{};
    return !value || read_field(from, *value);
  } else if constexpr (List<Value>) {
    if (!from.field.is_repeated()) return read_message(from.nested(), value);
    if constexpr (Pair<typename Value::value_type>) {
      return read_elements<std::pair<typename Value::key_type, typename Value::mapped_type>>(from, value);
    } else {
      return read_elements<typename Value::value_type>(from, value);
    }
  } else {
    return read_message(from.nested(), value);
  }
}

// Makes `value` a blank of the kind that the message holds. False if it holds none that is known.
template <typename... Kinds>
[[nodiscard]] bool choose_kind(const Proto& message, std::variant<Kinds...>& value) {
  const FieldDescriptor* const field =
      message.GetReflection()->GetOneofFieldDescriptor(message, message.GetDescriptor()->oneof_decl(0));
  int left = field != nullptr ? field->index() : -1;
  return ((left-- == 0 && (value = Kinds{}, true)) || ...);
}

template <typename Value>
bool read_message(const Proto& message, Value& value) {
  bool fits = true;
  if constexpr (Variant<Value>) fits = choose_kind(message, value);
  const Reflection& reflection = *message.GetReflection();
  for_each_member<in_order>(*message.GetDescriptor(), value, [&](const FieldDescriptor& field, auto& member) {
    fits = fits && read_field({message, reflection, field}, member);
  });
  return fits;
}

// A protobuf message for the length of one call. A small one stays on the stack.
template <typename Schema>
class Scratch {
 public:
  Schema& operator*() const { return *message_; }
  Schema* operator->() const { return message_; }

  [[nodiscard]] bool parse(ByteView bytes) const {
    return lengths_fit(*Schema::descriptor(), bytes) &&
           message_->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  }

 private:
  alignas(std::max_align_t) std::array<char, 2048> first_block_;
  google::protobuf::Arena arena_{first_block_.data(), first_block_.size()};
  Schema* message_ = google::protobuf::Arena::CreateMessage<Schema>(&arena_);
};

template <typename Schema, Matching kMatch = in_order>
Bytes encode(const auto& value) {
  constexpr std::size_t kUsualBytes = 128;
  static const Descriptor& schema = *Schema::descriptor();
  Bytes bytes;
  bytes.reserve(kUsualBytes);
  write_message<kMatch>(bytes, schema, value);
  return bytes;
}

// Fields that the schema lacks are skipped. It takes time and memory in proportion to the input.
template <typename Schema, typename Value>
std::optional<Value> parse(ByteView bytes) {
  Scratch<Schema> message;
  Value value{};
  return message.parse(bytes) && read_message(*message, value) ? std::optional{std::move(value)}
                                                               : std::nullopt;
}

}  // namespace tallyrun::schema
