#include "api/submit_request.h"

#include "base/codec.h"
#include "rpc/convert.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::api {
namespace {

// Ten times what a request has today.
constexpr int kFieldsMax = 64;
// The other fields take about 100 bytes, which the engine's charge for an attempt covers.
constexpr std::size_t kSlackBytesMax = 128;

enum WireType { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };

constexpr std::uint64_t tag_of(int field, WireType type) { return field << 3 | type; }

struct Field {
  std::uint64_t tag = 0, number = 0;
  ByteView bytes;
};

// Protobuf takes no more than five bytes for these.
std::uint64_t read_tag_or_size(Reader& reader) {
  const std::size_t left = reader.left();
  const std::uint64_t number = reader.varint(UINT32_MAX);
  if (left - reader.left() > 5) reader.fail();
  return number;
}

Field read_field(Reader& reader) {
  Field field{read_tag_or_size(reader)};
  const std::uint64_t type = field.tag & 7;
  if (field.tag >> 3 == 0) reader.fail();
  if (type == kVarint) {
    field.number = reader.varint();
  } else if (type == kSized) {
    field.bytes = reader.bytes(read_tag_or_size(reader));
  } else if (type == kFixed64 || type == kFixed32) {
    reader.bytes(type == kFixed64 ? 8 : 4);
  } else {
    reader.fail();
  }
  return field;
}

class Parser {
 public:
  SubmitRequest request;
  ByteView payload;

  bool read_request(ByteView message) {
    return read(message, [this](const Field& field) {
      if (field.tag == tag_of(v1::SubmitRequest::kAdmissionTimeoutMsFieldNumber, kVarint))
        request.admission_timeout = std::chrono::milliseconds{static_cast<std::uint32_t>(field.number)};
      if (field.tag == tag_of(v1::SubmitRequest::kSenderFieldNumber, kVarint))
        request.sender = Sender{field.number};
      return field.tag != tag_of(v1::SubmitRequest::kBatchFieldNumber, kSized) || read_batch(field.bytes);
    });
  }

 private:
  bool read_batch(ByteView message) {
    return read(message, [this](const Field& field) {
      if (field.tag == tag_of(v1::Batch::kProducerFieldNumber, kVarint))
        request.batch.producer = static_cast<ledger::ProducerId>(field.number);
      if (field.tag == tag_of(v1::Batch::kProducerSequenceFieldNumber, kVarint))
        request.batch.producer_sequence = field.number;
      if (field.tag == tag_of(v1::Batch::kSignatureFieldNumber, kSized))
        request.has_signature = rpc::copy_exactly(as_text(field.bytes), request.batch.signature);
      if (field.tag == tag_of(v1::Batch::kPayloadFieldNumber, kSized)) payload = field.bytes;
      return true;
    });
  }

  template <typename Take>
  bool read(ByteView message, Take take) {
    Reader reader{message};
    while (reader.left() > 0) {
      if (++fields_ > kFieldsMax || !take(read_field(reader))) return false;
    }
    return reader.ok();
  }

  int fields_ = 0;
};

}  // namespace

absl::StatusOr<SubmitRequest> parse_submit_request(const Slice& bytes) {
  Parser parser;
  if (!parser.read_request(bytes.view()))
    return absl::InternalError("the request is no tallyrun.v1.SubmitRequest of at most 64 fields");
  const ByteView payload = parser.payload;
  const bool shares = !payload.empty() && bytes.size() - payload.size() <= kSlackBytesMax;
  parser.request.batch.payload =
      shares ? bytes.part(payload.data() - bytes.data(), payload.size()) : Slice::copy_of(payload);
  return std::move(parser.request);
}

}  // namespace tallyrun::api
