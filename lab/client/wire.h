// Protobuf's wire format, read in place. The library would copy every payload.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include "base/bytes.h"

namespace tallyrun::lab {

struct Field {
  int number = 0;
  std::uint64_t value = 0;  // of a number
  ByteView bytes;           // of a string or a message
};

// False if the message is malformed, or as soon as `visit` says so.
template <typename Visit>
bool for_each_field(ByteView message, Visit visit) {
  enum Kind { kVarint = 0, kFixed64 = 1, kSized = 2 };
  google::protobuf::io::CodedInputStream in{message.data(), static_cast<int>(message.size())};
  while (in.CurrentPosition() < std::ssize(message)) {
    const std::uint32_t tag = in.ReadTag(), kind = tag & 7;
    Field field{static_cast<int>(tag >> 3)};
    if (field.number == 0 || kind > kSized) return false;
    if (!(kind == kFixed64 ? in.ReadLittleEndian64(&field.value) : in.ReadVarint64(&field.value)))
      return false;
    if (kind == kSized) {
      const ByteView rest = message.subspan(in.CurrentPosition());
      if (field.value > rest.size()) return false;
      field.bytes = rest.first(std::exchange(field.value, 0));
      in.Skip(static_cast<int>(field.bytes.size()));
    }
    if (!visit(field)) return false;
  }
  return true;
}

}  // namespace tallyrun::lab
