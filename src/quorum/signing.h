// How a node asks the voters to sign a certificate. It names only heights, and each voter signs its own tips
// there, so a cut of a thousand streams takes a few datagrams.
#pragma once

#include "quorum/certificate.h"
#include "quorum/chain.h"

namespace tallyrun::quorum {

struct SignatureRequest {
  static constexpr std::size_t kHeightBytesMax = 900;

  std::uint64_t round = 0;      // the asker's name for it
  MemberId first{};             // it is about this origin, and those with the next ids
  std::uint32_t streams = 0;    // in all its parts
  std::uint32_t skipped = 0;    // so many of them are in the parts before this
  std::vector<Height> heights;  // zero leaves a stream out

  bool operator==(const SignatureRequest&) const = default;
};

struct SignatureReply {
  std::uint64_t round = 0;
  ledger::Signature signature{};

  bool operator==(const SignatureReply&) const = default;
};

// In parts that each fit a message.
std::vector<SignatureRequest> requests_for(std::uint64_t round, const Tips& tips);

}  // namespace tallyrun::quorum
