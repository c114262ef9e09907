#include "quorum/proof.h"

#include <fmt/format.h>

namespace tallyrun::quorum {
namespace {

absl::Status is_false(std::string_view why) {
  return absl::InvalidArgumentError(fmt::format("the proof is false: {}", why));
}

absl::StatusOr<ledger::OutlinedBlock> first_block(const Proof& proof, const ledger::NetworkId& network,
                                                  ledger::Digest last_hash) {
  for (std::size_t left = proof.size(); left > 0; --left) {
    std::optional<ledger::OutlinedBlock> block = ledger::parse_outline(network, proof[left - 1]);
    if (!block || block->hash != last_hash) break;
    if (left == 1) return *std::move(block);
    last_hash = block->header.previous;
  }
  return is_false("its blocks do not lead to the certified tip");
}

absl::Status check_inclusion(const CertifiedReceipt& certified, std::optional<ByteView> payload) {
  const auto& [receipt, certificate, proof] = certified;
  const auto stream = certificate.streams.find(receipt.origin);
  if (stream == certificate.streams.end())
    return is_false("the certificate has no tip of the batch's stream");
  const auto block = first_block(proof, certificate.network, stream->second.tip.hash);
  TALLYRUN_TRY(block);
  const ledger::BlockHeader& header = block->header;
  if (receipt.sequence < header.first_sequence || receipt.sequence >= header.next_sequence())
    return is_false(fmt::format("it does not begin with the block of batch {}", receipt.sequence));
  if (header.next_sequence() > stream->second.tip.next_sequence)
    return is_false("its batches lie beyond the certified tip");
  auto [batch, digest] = block->batches[receipt.sequence - header.first_sequence];
  if (digest != receipt.digest || header.incarnation != receipt.incarnation)
    return is_false(fmt::format("the stream has another batch as number {}", receipt.sequence));
  batch.payload = {nullptr, payload.value_or(ByteView{})};
  if (payload && ledger::batch_digest(certificate.network, receipt.origin, batch) != digest)
    return is_false(fmt::format("batch {} has another payload", receipt.sequence));
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::uint64_t> verify(const CertifiedReceipt& certified, const ledger::Roster& roster,
                                     std::optional<ByteView> payload) {
  absl::StatusOr<std::uint64_t> version = verify(certified.certificate, roster);
  if (version.ok()) TALLYRUN_TRY(check_inclusion(certified, payload));
  return version;
}

}  // namespace tallyrun::quorum
