#include "lab/client/request.h"

#include <arpa/inet.h>

#include "base/codec.h"
#include "tallyrun/v1/submission.pb.h"

namespace tallyrun::lab {
namespace {

void write_number(Writer& writer, int field, std::uint64_t value) {
  writer.varint(field << 3);
  writer.varint(value);
}

void write_length(Writer& writer, int field, std::size_t bytes) {
  writer.varint(field << 3 | 2);
  writer.varint(bytes);
}

}  // namespace

Slice framed_request(std::uint64_t producer_sequence, std::size_t payload_bytes, std::uint32_t timeout_ms,
                     const std::function<ledger::Signature(MutableByteView payload)>& complete) {
  Bytes batch_head, request_head, head;
  Writer batch{batch_head}, request{request_head}, frame{head};
  write_number(batch, v1::Batch::kProducerSequenceFieldNumber, producer_sequence);
  write_length(batch, v1::Batch::kSignatureFieldNumber, sizeof(ledger::Signature));
  const std::size_t signature_at = batch_head.size();
  batch.bytes(ledger::Signature{});
  write_length(batch, v1::Batch::kPayloadFieldNumber, payload_bytes);

  write_number(request, v1::SubmitRequest::kAdmissionTimeoutMsFieldNumber, timeout_ms);
  write_length(request, v1::SubmitRequest::kBatchFieldNumber, batch_head.size() + payload_bytes);
  request.bytes(batch_head);

  frame.fixed(std::uint8_t{0});  // not compressed
  frame.fixed(htonl(static_cast<std::uint32_t>(request_head.size() + payload_bytes)));
  frame.bytes(request_head);

  return Slice::build(head.size() + payload_bytes, [&](MutableByteView to) {
    const ledger::Signature signature = complete(to.last(payload_bytes));
    std::copy(signature.begin(), signature.end(), &head[head.size() - batch_head.size() + signature_at]);
    std::copy(head.begin(), head.end(), to.begin());
  });
}

}  // namespace tallyrun::lab
