#include "api/run_encoding.h"

#include "base/codec.h"
#include "rpc/certificates.h"
#include "tallyrun/v1/order.pb.h"

namespace tallyrun::api {
namespace {

// Below this, a copy costs less than sharing does.
constexpr std::size_t kSharedBytesMin = 4096;
// Copies are gathered in pieces, since a buffer that grows takes up to three times what it holds.
constexpr std::size_t kPieceBytes = 256 << 10;

// Protobuf's wire format, for fields numbered below 16: their tags are one byte.
class Encoder {
 public:
  static constexpr std::size_t number_size(std::uint64_t value) { return 1 + varint_size(value); }
  static constexpr std::size_t nested_size(std::size_t bytes) { return number_size(bytes) + bytes; }

  void number(int field, std::uint64_t value) {
    writer_.varint(field << 3);
    writer_.varint(value);
  }
  // The next `bytes` bytes belong to this field.
  void nested(int field, std::size_t bytes) {
    writer_.varint(field << 3 | 2);
    writer_.varint(bytes);
  }
  void copy(int field, ByteView bytes) {
    nested(field, bytes.size());
    append(bytes);
  }
  // Fields that are encoded already.
  void append(ByteView bytes) {
    writer_.bytes(bytes);
    if (copied_.size() >= kPieceBytes) cut();
  }
  void share(int field, const Slice& bytes) {
    nested(field, bytes.size());
    cut();
    encoded_.pieces.push_back(bytes);
    shares_ = true;
  }
  // What has been shared since the last call came from this block.
  void count(const ledger::Block& block) {
    if (std::exchange(shares_, false)) encoded_.bytes_kept += block.bytes.size();
  }

  Encoded finish() {
    cut();
    return std::move(encoded_);
  }

 private:
  void cut() {
    if (!copied_.empty()) encoded_.pieces.push_back(Slice::copy_of(copied_));
    encoded_.bytes_kept += copied_.size();
    copied_.clear();
  }

  Bytes copied_;
  Writer writer_{copied_};
  Encoded encoded_;
  bool shares_ = false;
};

std::size_t size_of(const ledger::Batch& batch) {
  return Encoder::number_size(static_cast<std::uint32_t>(batch.producer)) +
         Encoder::number_size(batch.producer_sequence) + Encoder::nested_size(batch.signature.size()) +
         Encoder::nested_size(batch.payload.size());
}

void write(Encoder& encoder, const ledger::Batch& batch) {
  encoder.number(v1::Batch::kProducerFieldNumber, static_cast<std::uint32_t>(batch.producer));
  encoder.number(v1::Batch::kProducerSequenceFieldNumber, batch.producer_sequence);
  encoder.copy(v1::Batch::kSignatureFieldNumber, batch.signature);
  if (batch.payload.size() < kSharedBytesMin) {
    encoder.copy(v1::Batch::kPayloadFieldNumber, batch.payload.view());
  } else {
    encoder.share(v1::Batch::kPayloadFieldNumber, batch.payload);
  }
}

std::size_t size_of(const custody::Run& run) {
  std::size_t size = Encoder::number_size(index_of(run.block->header.origin)) +
                     Encoder::number_size(run.block->header.incarnation) +
                     Encoder::number_size(run.first_sequence) + Encoder::nested_size(run.hash.size()) +
                     Encoder::number_size(ledger::milliseconds_of(run.block->header.stamp.time));
  for (const ledger::Batch& batch : run.batches) size += Encoder::nested_size(size_of(batch));
  return size;
}

void write(Encoder& encoder, const custody::Run& run) {
  encoder.number(v1::Run::kOriginFieldNumber, index_of(run.block->header.origin));
  encoder.number(v1::Run::kIncarnationFieldNumber, run.block->header.incarnation);
  encoder.number(v1::Run::kFirstSequenceFieldNumber, run.first_sequence);
  encoder.number(v1::Run::kTimeMsFieldNumber, ledger::milliseconds_of(run.block->header.stamp.time));
  encoder.copy(v1::Run::kHashFieldNumber, run.hash);
  for (const ledger::Batch& batch : run.batches) {
    encoder.nested(v1::Run::kBatchesFieldNumber, size_of(batch));
    write(encoder, batch);
  }
  encoder.count(*run.block);
}

v1::StreamFault::Kind to_message(custody::StreamFault::Kind kind) {
  using Kind = custody::StreamFault::Kind;
  switch (kind) {
    case Kind::kTrimmed:
      return v1::StreamFault::KIND_TRIMMED;
    case Kind::kOtherHistory:
      return v1::StreamFault::KIND_OTHER_HISTORY;
    case Kind::kForked:
      return v1::StreamFault::KIND_FORKED;
    case Kind::kDamaged:
      return v1::StreamFault::KIND_DAMAGED;
    case Kind::kStalled:
      return v1::StreamFault::KIND_STALLED;
    case Kind::kIncomplete:
      return v1::StreamFault::KIND_INCOMPLETE;
    case Kind::kInvalid:
      break;
  }
  return v1::StreamFault::KIND_INVALID;
}

std::string serialize(const custody::StreamFault& fault) {
  v1::StreamFault message;
  message.set_origin(index_of(fault.origin));
  message.set_kind(to_message(fault.kind));
  message.set_message(fault.message);
  return message.SerializeAsString();
}

void write_waiting(Encoder& encoder, int field, const std::optional<std::string>& reason) {
  if (!reason) return;
  encoder.nested(field, reason->empty() ? 0 : Encoder::nested_size(reason->size()));
  if (!reason->empty()) encoder.copy(v1::Waiting::kReasonFieldNumber, as_bytes(*reason));
}

}  // namespace

Encoded encode_run(const custody::Run& run) {
  Encoder encoder;
  write(encoder, run);
  return encoder.finish();
}

Encoded encode_subscribe_response(const custody::Reading& reading) {
  Encoder encoder;
  for (const custody::Run& run : reading.runs) {
    encoder.nested(v1::SubscribeResponse::kRunsFieldNumber, size_of(run));
    write(encoder, run);
  }
  for (const custody::StreamFault& fault : reading.faults)
    encoder.copy(v1::SubscribeResponse::kFaultsFieldNumber, as_bytes(serialize(fault)));
  for (const auto& [origin, next] : reading.commits) {
    encoder.nested(v1::SubscribeResponse::kCommittedFieldNumber,
                   Encoder::number_size(index_of(origin)) + Encoder::number_size(next));
    encoder.number(v1::Position::kOriginFieldNumber, index_of(origin));
    encoder.number(v1::Position::kNextSequenceFieldNumber, next);
  }
  write_waiting(encoder, v1::SubscribeResponse::kWaitingFieldNumber, reading.waiting);
  return encoder.finish();
}

Encoded encode_ordered(const custody::OrderedReading& reading) {
  Encoder encoder;
  encoder.number(v1::ReadOrderResponse::kCutFieldNumber, reading.cut);
  for (const custody::Run& run : reading.runs) {
    encoder.nested(v1::ReadOrderResponse::kRunsFieldNumber, size_of(run));
    write(encoder, run);
  }
  if (reading.digest) encoder.copy(v1::ReadOrderResponse::kDigestFieldNumber, *reading.digest);
  write_waiting(encoder, v1::ReadOrderResponse::kWaitingFieldNumber, reading.waiting);
  return encoder.finish();
}

Encoded encode_with_blocks(const google::protobuf::MessageLite& message, int field,
                           std::span<const Slice> blocks) {
  // A smaller one could keep a whole read alive, which is not counted.
  constexpr std::size_t kLargeBytes = 1 << 20;
  Encoder encoder;
  std::size_t shared_bytes = 0;
  for (const Slice& block : blocks) {
    const bool is_large = block.size() >= kLargeBytes;
    is_large ? encoder.share(field, block) : encoder.copy(field, block.view());
    if (is_large) shared_bytes += block.size();
  }
  Encoded encoded = encoder.finish();
  encoded.bytes_kept +=
      shared_bytes + encoded.pieces.emplace_back(Slice::adopt(message.SerializeAsString())).size();
  return encoded;
}

Encoded encode_certified(quorum::CertifiedReceipt certified, std::optional<int> field) {
  const auto size_of_entry = [](const ledger::Outline& outline) {
    return Encoder::nested_size(outline.bytes.size()) + Encoder::nested_size(outline.signature.size());
  };
  quorum::Proof proof = std::exchange(certified.proof, {});
  const std::string head = rpc::to_message(certified).SerializeAsString();
  std::size_t proof_bytes = 0, shared_bytes = 0;
  for (const ledger::Outline& outline : proof) proof_bytes += Encoder::nested_size(size_of_entry(outline));

  Encoder encoder;
  if (field) encoder.nested(*field, head.size() + Encoder::nested_size(proof_bytes));
  encoder.append(as_bytes(head));
  encoder.nested(v1::CertifiedReceipt::kProofFieldNumber, proof_bytes);
  for (ledger::Outline& outline : proof) {
    encoder.nested(v1::Proof::kBlocksFieldNumber, size_of_entry(outline));
    if (Bytes bytes = std::move(outline.bytes); bytes.size() < kSharedBytesMin) {
      encoder.copy(v1::Proof::Block::kOutlineFieldNumber, bytes);
    } else {
      shared_bytes += bytes.capacity();
      encoder.share(v1::Proof::Block::kOutlineFieldNumber, Slice::adopt(std::move(bytes)));
    }
    encoder.copy(v1::Proof::Block::kSignatureFieldNumber, outline.signature);
  }
  Encoded encoded = encoder.finish();
  encoded.bytes_kept += shared_bytes;
  return encoded;
}

}  // namespace tallyrun::api
