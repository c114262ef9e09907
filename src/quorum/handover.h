// Which configurations are in force. Each roster that changes the voters or their quorum begins a generation.
// All are in force together, from the last that is settled up to the roster's.
//
// A generation is settled once a quorum of its voters is ready: each has caught up with the voters before it,
// on every stream. Raft needs no such step, since it has one log.
#pragma once

#include "quorum/joint.h"

namespace tallyrun::quorum {

// Counts the configurations in a chain of rosters, from zero.
using Generation = std::uint32_t;

class Handover {
 public:
  // What a voter says with each answer.
  struct Word {
    Generation settled = 0;  // as far as it knows
    bool is_ready = false;

    bool operator==(const Word&) const = default;
  };

  void follow(const ledger::Roster& roster);
  // From the node's own record. One of another chain of rosters says nothing.
  void recall_settled(const ledger::Digest& digest);
  // It was given under the present digest. True if the configuration has changed.
  [[nodiscard]] bool on_word(MemberId voter, const Word& word);

  const JointConfiguration& configuration() const { return joint_; }
  bool is_underway() const { return settled_ < latest(); }
  Generation settled() const { return settled_; }
  const ledger::Digest& settled_digest() const { return digests_.at(settled_); }
  // The configurations that were in force under that digest, while that generation was the last settled one.
  std::optional<JointConfiguration> recall(const ledger::Digest& digest, Generation settled) const;
  bool has_had(const ledger::Digest& digest) const { return std::ranges::count(digests_, digest) > 0; }

 private:
  Generation latest() const { return static_cast<Generation>(history_.size() - 1); }
  void settle(Generation generation);

  // By generation. Each digest covers those before, so a configuration that comes back has another.
  std::vector<Configuration> history_;
  std::vector<ledger::Digest> digests_;
  std::vector<std::set<MemberId>> removed_by_;  // when it began
  std::set<MemberId> removed_, excused_;
  Generation settled_ = 0;
  std::map<MemberId, Word> words_;
  JointConfiguration joint_;
};

}  // namespace tallyrun::quorum
