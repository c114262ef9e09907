// Whether a node that was current may since have missed a commit. It has, if so many voters hold more that
// one of them is honest. It may have, if those that hold more and those that do not say are a quorum.
//
// In a busy stream some voter is always a moment ahead, so a node is held only to each one's last word but
// one.
#pragma once

#include "quorum/answer.h"

namespace tallyrun::quorum {

class Lag {
 public:
  explicit Lag(MemberId self) : self_{self} {}

  void on_word(MemberId voter, MemberId origin, Height height, bool is_intact);
  // The voter has fallen silent. Its next word binds at once.
  void forget(MemberId voter) { words_[voter].clear(); }
  // The first that the voters say of a new stream binds no sooner than any other word.
  void add_streams(std::size_t before, std::size_t now);
  bool is_behind(const JointConfiguration& configuration, MemberId origin, Height synced) const;
  bool is_anybody_beyond(MemberId origin, Height height) const;
  // By its last word.
  bool is_intact(MemberId voter, MemberId origin) const;
  // By the voters' last words, no later block was committed. Nothing if too few have spoken.
  std::optional<Height> committed_at_most(const JointConfiguration& configuration, MemberId origin) const;
  // An honest voter holds so much.
  Height held_at_least(const JointConfiguration& configuration, MemberId origin) const;

 private:
  struct Word {
    Height due = 0, latest = 0;
    bool is_given = false, is_intact = false;
  };

  // Of the other voters that are intact.
  std::vector<Height> heights(const JointConfiguration& configuration, const VoterSet& set,
                              MemberId origin) const;

  const MemberId self_;
  MemberMap<std::vector<Word>> words_;  // by voter, and then by origin
};

}  // namespace tallyrun::quorum
