// One value in a protobuf message, whether it is a field by itself or an element of a repeated one.
#pragma once

#include <google/protobuf/message.h>

#include "absl/container/inlined_vector.h"
#include "base/bytes.h"

namespace tallyrun::schema {

using Proto = google::protobuf::Message;
using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Reflection;

// Each call appends the field's encoding, as protobuf would. Setting it in a message by reflection took
// several times as long.
struct FieldWriter {
  Bytes& out;
  const FieldDescriptor& field;

  // Of a repeated field, these go between `open` and `close`.
  void number(std::uint64_t value) const;
  void bytes(ByteView value) const;
  // What is appended between the two is the field's content. The second takes what the first returned.
  std::size_t open() const;
  void close(std::size_t begin) const;
};

// Keeps one message's fields in the order of their tags, which need not be that of their declarations.
class FieldOrder {
 public:
  explicit FieldOrder(Bytes& out) : out_{out}, end_{out.size()} {}
  // All that was appended since the last call is of this field.
  void place(const FieldDescriptor& field);

 private:
  Bytes& out_;
  std::size_t end_;
  absl::InlinedVector<std::pair<int, std::size_t>, 16> sizes_;  // by tag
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
