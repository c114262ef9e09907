// A voter's part in the others' starts. It promises, waits until that is stored, and then answers with its
// tips as they are by then.
#pragma once

#include "quorum/catch_up.h"

namespace tallyrun::quorum {

class Acceptor {
 public:
  Acceptor(MemberId self, const ledger::NetworkId& network, Voting& voting, const CatchUp& catch_up)
      : self_{self}, network_{network}, voting_{voting}, catch_up_{catch_up} {}

  // It replaces that member's last.
  void on_question(MemberId asker, const Question& question, Instant now);
  void on_query(MemberId asker, const PreparesQuery& query);
  // Some answer waits for that version of the hard state.
  std::uint64_t version_needed() const { return needed_; }
  void poll(CatchUp::Ready& ready);

 private:
  struct Waiting {
    Question question;
    std::uint64_t version = 0;
  };

  bool is_for_this_voter(const Question& question) const;
  Answer answer(const Question& question, std::vector<Lookup>& lookups);
  ledger::Tip tip_to_name(MemberId origin, bool with_hash, std::vector<Lookup>& lookups) const;

  const MemberId self_;
  const ledger::NetworkId network_;
  Voting& voting_;
  const CatchUp& catch_up_;
  std::map<MemberId, Waiting> waiting_;
  std::vector<Letter> letters_;
  std::uint64_t needed_ = 0;
};

}  // namespace tallyrun::quorum
