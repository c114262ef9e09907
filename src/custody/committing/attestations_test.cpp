#include <gtest/gtest.h>

#include "custody/talking/outbox.h"

namespace tallyrun::custody {
namespace {

TEST(AnAttestation, FitsItsMessagesAtItsLargest) {
  const quorum::AttestationVersion last{UINT64_MAX, UINT64_MAX, UINT64_MAX};
  for (const quorum::AttestedConsumer& consumer : {quorum::AttestedConsumer{"a"},
                                                   {std::string(774, 'a')},
                                                   {std::string(126, 'a')},
                                                   {"a", {}, std::string(771, 'a')},
                                                   {"a", {}, "a"},
                                                   {std::string(120, 'a'), {}, "", UINT64_MAX},
                                                   {"a", std::vector(257, member_at(60000))}}) {
    const quorum::Attestation attestation{
        member_at(60000),
        last,
        std::vector(quorum::Attestation::kConsumerBytesMax / bytes_of(consumer), consumer),
        {1}};
    for (const Message& message :
         {Message{quorum::Attest{attestation, last, {2}, 3, true, true}},
          Message{quorum::AttestationReply{4, UINT64_MAX, UINT32_MAX, {attestation}}}}) {
      EXPECT_LE(encode(message).size(), streams::kMessageBytesMax);
      EXPECT_EQ(parse_message(encode(message)).value(), message);
    }
  }
}

TEST(AnAttestation, OfARetiredKeyCannotOutrankThoseOfTheNext) {
  const ledger::SigningKey stolen = ledger::SigningKey::generate(), next = ledger::SigningKey::generate();
  ledger::Roster roster;
  roster.members.push_back({.keys = {next.public_key()}, .retired_keys = {{stolen.public_key()}}});
  const auto is_valid = [&](const ledger::SigningKey& key, std::uint64_t keys_retired) {
    quorum::Attestation attestation{.version = {keys_retired, 1, 1}};
    attestation.signature = key.sign(attestation.digest(roster.network));
    return attestation.is_valid(roster);
  };
  EXPECT_TRUE(is_valid(stolen, 0));
  EXPECT_FALSE(is_valid(stolen, 1));
  EXPECT_TRUE(is_valid(next, 1));
  EXPECT_FALSE(is_valid(next, 2));
}

}  // namespace
}  // namespace tallyrun::custody
