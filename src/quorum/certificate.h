// A proof that some tips are committed, which anybody can check with only the rosters.
//
// Each voter signs the whole list of tips once, so a certificate of every stream, a cut, costs it no more
// signatures than one of a single stream. proto/tallyrun/v1/certificate.proto has the public encoding.
#pragma once

#include "ledger/seal.h"
#include "quorum/configuration.h"

namespace tallyrun::quorum {

using Tips = std::map<MemberId, ledger::Tip>;  // by origin

// What a voter signs to say that it knows all these tips to be committed.
ledger::Digest statement(const Configuration& configuration, const Tips& tips);

// A block without its batches.
struct SealedTip {
  ledger::Tip tip;    // after it
  ledger::Seal seal;  // its origin's signature, which the tip's hash covers

  bool operator==(const SealedTip&) const = default;
};

struct Certificate {
  ledger::NetworkId network{};
  ledger::Digest configuration{};
  std::map<MemberId, SealedTip> streams;             // by origin; an empty stream is left out
  std::map<MemberId, ledger::Signature> signatures;  // by voter, of the statement
  // Its collector's. Nobody signs it: it only says whether a newer roster may make the certificate pass.
  std::uint64_t roster_version = 0;

  Tips tips() const;
  bool operator==(const Certificate&) const = default;
};

// Fails if the roster has closed the stream before that tip, or at another block. Voters that have left since
// may sign anything.
absl::Status check_within_stream(MemberId origin, const ledger::Tip& tip, const ledger::Roster& roster);
// Nobody need guard a key that is retired, or whose member has left. So such keys prove none of these tips by
// themselves: a present member must have signed, as a voter or as the origin, unless the roster names that
// end.
absl::Status check_backing(const Certificate& certificate, std::span<const MemberId> origins,
                           const ledger::Roster& roster);

// Gives the version of the last roster in this chain that has the certificate's configuration.
//
// Keys are judged by `roster` itself. One that was replaced still counts. One that was retired does not,
// since a thief could use it today and name an old configuration.
//
// INVALID_ARGUMENT: it is false, may be, or is of another network. FAILED_PRECONDITION: only a newer roster
// can tell.
absl::StatusOr<std::uint64_t> verify(const Certificate& certificate, const ledger::Roster& roster);
// The same without the streams' ends and the origins' signatures, which are nearly all the work of a large
// cut. For a node, which goes on to compare the tips with blocks that it has verified.
absl::StatusOr<std::uint64_t> verify_votes(const Certificate& certificate, const ledger::Roster& roster);

}  // namespace tallyrun::quorum
