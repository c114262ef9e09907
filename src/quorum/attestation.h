// A node's signed list of its named consumers. It signs a new one for each change of theirs, which is
// confirmed once a quorum of voters has stored that. So after any loss a quorum can tell the node which
// consumers it has, and whether its disk lacks a commit. Voters can withhold an attestation, but not invent
// one.
#pragma once

#include <fmt/core.h>

#include "ledger/watermarks.h"
#include "quorum/answer.h"

namespace tallyrun::quorum {

// Stands for consumers whose names nobody can tell.
inline constexpr std::string_view kUnknownConsumers = "(lost)";

// The short form of a name, by its tag, which is 28 bits of its hash. No client may use it as a name.
inline std::string alias_of(std::uint32_t tag) {
  return tag == 0 ? std::string{kUnknownConsumers} : fmt::format("~{:07x}", tag);
}

struct AttestedConsumer {
  std::string name;
  std::vector<MemberId> streams;  // empty: all
  std::string owner;              // empty: that of the one before, if any
  std::uint64_t mark = 0;         // by which its reader knows it

  bool operator==(const AttestedConsumer&) const = default;
};

using AttestationVersion = ledger::ListVersion;

struct Attestation {
  // Of all consumers together, as `bytes_of` counts them. The attestation then fits a message.
  static constexpr std::size_t kConsumerBytesMax = 780;

  MemberId member{};
  AttestationVersion version;
  std::vector<AttestedConsumer> consumers;
  ledger::Signature signature{};
  ledger::ListVersion watermarks;  // the list with the last announcements that the member must remember

  ledger::Digest digest(const ledger::NetworkId& network) const;
  // It is not too large, and is signed by a key that was not retired at its version.
  [[nodiscard]] bool is_valid(const ledger::Roster& roster) const;
  bool operator==(const Attestation&) const = default;
};

// A member's last attestation under release 0.1. It matters only if that member's disk is lost before it has
// signed a new one. It counts once a weak quorum reports it.
struct Inherited {
  Epoch epoch = 0;
  std::uint64_t counter = 0;
  std::set<std::uint32_t> tags;

  bool operator==(const Inherited&) const = default;
};

// No less than it takes in a message.
std::size_t bytes_of(const AttestedConsumer& consumer);
std::size_t bytes_of(const std::vector<AttestedConsumer>& consumers);

// From a node to each voter: "Store this."
struct Attest {
  Attestation attestation;
  AttestationVersion follows;  // a voter that has a later one shows that instead
  ledger::Digest configuration{};
  std::uint64_t round = 0;
  bool is_urgent = false;
  bool wants_starts = false;  // the voter's crash vector

  bool operator==(const Attest&) const = default;
};

// "It is synced." Like a vote, that counts only until the voter starts again.
struct Attested {
  std::uint64_t round = 0;
  Epoch epoch = 0;  // the voter's
  ChangeLog::Serial last_start = 0;

  bool operator==(const Attested&) const = default;
};

// Follows a voter's answer: "These are the versions that I have. Show me later ones."
struct AttestationQuery {
  struct Held {
    MemberId member{};
    AttestationVersion version;

    bool operator==(const Held&) const = default;
  };

  std::uint64_t round = 0;
  std::vector<Held> held;

  bool operator==(const AttestationQuery&) const = default;
};

struct AttestationReply {
  std::uint64_t round = 0;
  Epoch epoch = 0;             // the voter's
  std::uint32_t answered = 0;  // so many of the query's members; there was no room for more
  std::vector<Attestation> later;
  std::optional<Inherited> inherited;  // the asker's, if the voter has no newer one

  bool operator==(const AttestationReply&) const = default;
};

}  // namespace tallyrun::quorum
