// Confirms the changes of this node's named consumers, and its announcements: it signs an attestation that
// covers them, and has a quorum of voters store that. One is under way at a time, so all commits of a second
// share it.
#pragma once

#include "custody/committing/attestations.h"
#include "custody/trimming/consumers.h"

namespace tallyrun::custody {

class Attester {
 public:
  Attester(const Context& context, Outbox& outbox, Random& random, const quorum::Voting& voting,
           Attestations& attestations, Announcements& announcements, Consumers& consumers)
      : context_{context},
        outbox_{outbox},
        random_{random},
        voting_{voting},
        attestations_{attestations},
        announcements_{announcements},
        consumers_{consumers} {}

  void on_attested(MemberId voter, const quorum::Attested& reply);
  // After the attestations, and before the memory is written. `has_started` is for the consumers.
  void poll(bool has_started, Instant now);
  Instant next_deadline() const { return due_; }

 private:
  struct Round {
    quorum::Attest request;
    Consumers::Serial covers = 0;
    Instant send_at = kLongAgo;
    std::map<MemberId, quorum::Attested> replies;
  };

  std::uint64_t keys_retired() const { return context_.roster->find(context_.self)->retired_keys.size(); }
  void attest(Instant now);
  void confirm_alone(Instant now);
  quorum::AttestationVersion version_after(const quorum::AttestationVersion& last) const;
  void begin_if_due(const ledger::SigningKey& key, Instant now);
  bool is_outdated(const Round& round) const;
  void advance(Round& round, Instant now);
  bool has_stored(const Round& round, MemberId voter) const;
  void send(Round& round, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const quorum::Voting& voting_;
  Attestations& attestations_;
  Announcements& announcements_;
  Consumers& consumers_;
  std::optional<Round> round_;
  std::map<MemberId, quorum::Attested> last_replies_;
  bool is_urgent_ = false;  // the next round
  Instant begin_at_ = kLongAgo, due_ = kNever;
};

}  // namespace tallyrun::custody
