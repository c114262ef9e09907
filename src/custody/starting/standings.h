// Where this node stands on each stream. It tells quorum::CatchUp and quorum::Acceptor what the disk shows
// and what the peers say, stores their hard state, and carries out what they decide.
#pragma once

#include "custody/committing/commits.h"
#include "custody/starting/continuity.h"
#include "quorum/acceptor.h"

namespace tallyrun::custody {

class Standings {
 public:
  Standings(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::voting> memory,
            Continuity& continuity, Commits& commits, Feed& feed);

  // After the commits have.
  void follow_roster();
  void begin(Instant now);
  void on_disk_judged(bool is_last, Instant now);
  // The operator's word that the disk has not gone back. Refused where the node knows better.
  absl::Status declare_intact();

  quorum::CatchUp& catch_up() { return catch_up_; }
  const quorum::CatchUp& catch_up() const { return catch_up_; }
  quorum::Acceptor& acceptor() { return acceptor_; }

  // Before the mark is updated.
  void poll(Instant now);
  void tick(Instant now);
  Instant next_deadline() const { return catch_up_.next_deadline(); }

 private:
  quorum::CatchUp::Host host() const;
  void store(Instant now);
  void tell_of_handover();

  const Context& context_;
  Outbox& outbox_;
  Kept<&Memory::voting> memory_;
  Continuity& continuity_;
  Commits& commits_;
  Feed& feed_;
  quorum::CatchUp catch_up_;
  quorum::Acceptor acceptor_{context_.self, context_.network, commits_.voting(), catch_up_};
  std::uint64_t hurried_ = 0;  // the last version of the hard state that anybody has waited for
  bool was_recovering_ = false, has_gone_back_ = false, was_handing_over_ = false;
};

}  // namespace tallyrun::custody
