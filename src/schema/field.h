// One value in a protobuf message, whether it is a field by itself or an element of a repeated one.
#pragma once

#include <google/protobuf/message.h>

#include "base/bytes.h"

namespace tallyrun::schema {

using Proto = google::protobuf::Message;
using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Reflection;

// Each call sets the field or, if it is repeated, adds an element.
struct FieldWriter {
  Proto& message;
  const Reflection& reflection;  // the message's
  const FieldDescriptor& field;

  void number(std::uint64_t value) const;
  void bytes(ByteView value) const;
  Proto& nested() const;
};

struct FieldReader {
  const Proto& message;
  const Reflection& reflection;  // the message's
  const FieldDescriptor& field;
  int element = 0;

  // Of its elements. A field that is not repeated has one, or none if it is absent.
  int count() const;
  std::uint64_t number() const;
  ByteView bytes() const;
  const Proto& nested() const;
};

}  // namespace tallyrun::schema
