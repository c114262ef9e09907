#include "rpc/certificates.h"

#include <fmt/format.h>

#include "rpc/convert.h"

namespace tallyrun::rpc {
namespace {

absl::Status is_malformed(std::string_view why) {
  return absl::InvalidArgumentError(fmt::format("the certificate is malformed: {}", why));
}

// Nobody signs such a field, so it could pass for checked, or make a cut too large to be read.
template <typename Message>
absl::Status check_fields_are_known(Message message) {
  const std::size_t bytes = message.ByteSizeLong();
  message.DiscardUnknownFields();
  return message.ByteSizeLong() == bytes ? absl::OkStatus() : is_malformed("it has an unknown field");
}

std::string text_of(ByteView bytes) { return std::string{as_text(bytes)}; }

// The new entry of a list that must go by rising member.
template <typename Value>
absl::StatusOr<std::pair<const MemberId, Value>*> append(std::map<MemberId, Value>& list,
                                                         std::uint32_t number) {
  const absl::StatusOr<MemberId> member = to_member(number);
  if (!member.ok() || (!list.empty() && *member <= list.rbegin()->first))
    return is_malformed("its tips and its signatures must each go by rising member");
  return &*list.emplace_hint(list.end(), *member, Value{});
}

absl::Status add_tip(quorum::Certificate& certificate, const v1::CertifiedTip& message) {
  const auto entry = append(certificate.streams, message.origin());
  TALLYRUN_TRY(entry);
  const absl::StatusOr<ledger::Tip> tip = from_message(message.tip());
  if (!tip.ok()) return is_malformed("a tip's hash has 32 bytes");
  const v1::Seal& given = message.seal();
  ledger::Seal seal{.origin = (*entry)->first,
                    .incarnation = given.incarnation(),
                    .height = tip->height,
                    .terms = {given.roster_version()}};
  if (!copy_exactly(given.content(), seal.content) || !copy_exactly(given.numbers(), seal.terms.numbers) ||
      !copy_exactly(given.signature(), seal.signature))
    return is_malformed("a seal has two digests of 32 bytes, and a signature of 64");
  (*entry)->second = {*tip, seal};
  return absl::OkStatus();
}

}  // namespace

v1::Certificate to_message(const quorum::Certificate& certificate) {
  v1::Certificate message;
  message.set_network(text_of(certificate.network));
  message.set_configuration(text_of(certificate.configuration));
  message.set_roster_version(certificate.roster_version);
  for (const auto& [origin, sealed] : certificate.streams) {
    v1::CertifiedTip& added = *message.add_tips();
    added.set_origin(index_of(origin));
    *added.mutable_tip() = to_message(sealed.tip);
    v1::Seal& seal = *added.mutable_seal();
    seal.set_incarnation(sealed.seal.incarnation);
    seal.set_content(text_of(sealed.seal.content));
    seal.set_roster_version(sealed.seal.terms.roster_version);
    seal.set_numbers(text_of(sealed.seal.terms.numbers));
    seal.set_signature(text_of(sealed.seal.signature));
  }
  for (const auto& [voter, signature] : certificate.signatures) {
    v1::VoterSignature& added = *message.add_signatures();
    added.set_voter(index_of(voter));
    added.set_signature(text_of(signature));
  }
  return message;
}

v1::CertifiedReceipt to_message(const quorum::CertifiedReceipt& certified) {
  v1::CertifiedReceipt message;
  *message.mutable_receipt() = to_message(certified.receipt);
  *message.mutable_certificate() = to_message(certified.certificate);
  for (const ledger::Outline& outline : certified.proof) {
    v1::Proof::Block& added = *message.mutable_proof()->add_blocks();
    added.set_outline(text_of(outline.bytes));
    added.set_signature(text_of(outline.signature));
  }
  return message;
}

absl::StatusOr<quorum::Certificate> from_message(const v1::Certificate& message) {
  quorum::Certificate certificate{.roster_version = message.roster_version()};
  if (!copy_exactly(message.network(), certificate.network) ||
      !copy_exactly(message.configuration(), certificate.configuration))
    return is_malformed("its network has 16 bytes, and its configuration 32");
  for (const v1::CertifiedTip& tip : message.tips()) TALLYRUN_TRY(add_tip(certificate, tip));
  for (const v1::VoterSignature& given : message.signatures()) {
    const auto entry = append(certificate.signatures, given.voter());
    TALLYRUN_TRY(entry);
    if (!copy_exactly(given.signature(), (*entry)->second)) return is_malformed("a signature has 64 bytes");
  }
  // Last, since it copies the message, and one of empty parts takes thirty times its size.
  TALLYRUN_TRY(check_fields_are_known(message));
  return certificate;
}

absl::StatusOr<quorum::CertifiedReceipt> from_message(const v1::CertifiedReceipt& message) {
  TALLYRUN_TRY(check_fields_are_known(message));
  const absl::StatusOr<ledger::Receipt> receipt = from_message(message.receipt());
  TALLYRUN_TRY(receipt);
  absl::StatusOr<quorum::Certificate> certificate = from_message(message.certificate());
  TALLYRUN_TRY(certificate);
  quorum::CertifiedReceipt certified{*receipt, *std::move(certificate)};
  for (const v1::Proof::Block& block : message.proof().blocks()) {
    certified.proof.push_back({{block.outline().begin(), block.outline().end()}});
    if (!copy_exactly(block.signature(), certified.proof.back().signature))
      return absl::InvalidArgumentError("the proof is false: a signature has 64 bytes");
  }
  return certified;
}

}  // namespace tallyrun::rpc
