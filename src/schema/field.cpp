#include "schema/field.h"

namespace tallyrun::schema {
namespace {

template <typename Value>
void write(const FieldWriter& to, auto set, auto add, Value value) {
  (to.reflection.*(to.field.is_repeated() ? add : set))(&to.message, &to.field, std::move(value));
}

decltype(auto) read(const FieldReader& from, auto get, auto get_element, auto... more) {
  return from.field.is_repeated()
             ? (from.reflection.*get_element)(from.message, &from.field, from.element, more...)
             : (from.reflection.*get)(from.message, &from.field, more...);
}

}  // namespace

void FieldWriter::number(std::uint64_t value) const {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_BOOL:
      return write(*this, &Reflection::SetBool, &Reflection::AddBool, value != 0);
    case FieldDescriptor::CPPTYPE_ENUM:
      return write(*this, &Reflection::SetEnumValue, &Reflection::AddEnumValue, static_cast<int>(value));
    case FieldDescriptor::CPPTYPE_UINT32:
      TALLYRUN_CHECK(value <= UINT32_MAX);
      return write(*this, &Reflection::SetUInt32, &Reflection::AddUInt32, static_cast<std::uint32_t>(value));
    default:
      return write(*this, &Reflection::SetUInt64, &Reflection::AddUInt64, value);
  }
}

void FieldWriter::bytes(ByteView value) const {
  write(*this, &Reflection::SetString, &Reflection::AddString, std::string{as_text(value)});
}

Proto& FieldWriter::nested() const {
  return field.is_repeated() ? *reflection.AddMessage(&message, &field)
                             : *reflection.MutableMessage(&message, &field);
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
