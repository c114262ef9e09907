#include "schema/field.h"

#include <algorithm>

#include "base/codec.h"

namespace tallyrun::schema {
namespace {

enum WireType : std::uint8_t { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };

void write_tag(const FieldWriter& to, WireType type) {
  Writer{to.out}.varint(static_cast<std::uint64_t>(to.field.number()) << 3 | type);
}

bool omits_zero(const FieldDescriptor& field) { return !field.is_repeated() && !field.has_presence(); }

decltype(auto) read(const FieldReader& from, auto get, auto get_element, auto... more) {
  return from.field.is_repeated()
             ? (from.reflection.*get_element)(from.message, &from.field, from.element, more...)
             : (from.reflection.*get)(from.message, &from.field, more...);
}

}  // namespace

void FieldWriter::number(std::uint64_t value) const {
  if (value == 0 && omits_zero(field)) return;
  TALLYRUN_CHECK(field.cpp_type() == FieldDescriptor::CPPTYPE_UINT64 || value <= UINT32_MAX);
  const WireType type = field.type() == FieldDescriptor::TYPE_FIXED64   ? kFixed64
                        : field.type() == FieldDescriptor::TYPE_FIXED32 ? kFixed32
                                                                        : kVarint;
  if (!field.is_repeated()) write_tag(*this, type);
  Writer writer{out};
  if (type == kVarint) return writer.varint(value);
  type == kFixed64 ? writer.fixed(value) : writer.fixed(static_cast<std::uint32_t>(value));
}

void FieldWriter::bytes(ByteView value) const {
  if (value.empty() && omits_zero(field)) return;
  write_tag(*this, kSized);
  Writer{out}.sized_bytes(value);
}

// Most lengths take one byte.
std::size_t FieldWriter::open() const {
  write_tag(*this, kSized);
  out.push_back(0);
  return out.size();
}

void FieldWriter::close(std::size_t begin) const {
  const std::size_t size = out.size() - begin;
  out.insert(out.begin() + static_cast<std::ptrdiff_t>(begin), varint_size(size) - 1, 0);
  write_varint(size, &out[begin - 1]);
}

void FieldOrder::place(const FieldDescriptor& field) {
  const std::size_t begin = std::exchange(end_, out_.size());
  std::size_t later_bytes = 0;
  for (const auto& [tag, size] : sizes_) later_bytes += tag > field.number() ? size : 0;
  std::rotate(out_.data() + begin - later_bytes, out_.data() + begin, out_.data() + end_);
  sizes_.emplace_back(field.number(), end_ - begin);
}

int FieldReader::count() const {
  return field.is_repeated() ? reflection.FieldSize(message, &field)
                             : static_cast<int>(reflection.HasField(message, &field));
}

std::uint64_t FieldReader::number() const {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return read(*this, &Reflection::GetBool, &Reflection::GetRepeatedBool) ? 1 : 0;
    case FieldDescriptor::CPPTYPE_ENUM:
      return static_cast<std::uint64_t>(
          read(*this, &Reflection::GetEnumValue, &Reflection::GetRepeatedEnumValue));
    case FieldDescriptor::CPPTYPE_UINT32:
      return read(*this, &Reflection::GetUInt32, &Reflection::GetRepeatedUInt32);
    default:
      return read(*this, &Reflection::GetUInt64, &Reflection::GetRepeatedUInt64);
  }
}

ByteView FieldReader::bytes() const {
  constexpr std::string* kNoScratch = nullptr;  // only a cord would need one
  return as_bytes(
      read(*this, &Reflection::GetStringReference, &Reflection::GetRepeatedStringReference, kNoScratch));
}

const Proto& FieldReader::nested() const {
  return field.is_repeated() ? reflection.GetRepeatedMessage(message, &field, element)
                             : reflection.GetMessage(message, &field);
}

}  // namespace tallyrun::schema
