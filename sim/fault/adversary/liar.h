// Puts the mutator to work on frames: those that hostile members' engines send, and others that nobody asked
// for.
#pragma once

#include "sim/fault/adversary/contents.h"
#include "sim/fault/adversary/mutator.h"

namespace tallyrun::sim::fault {

class Liar {
 public:
  Liar(Dice dice, Mutator& mutator, const Registry& registry);

  // Draws what is lied about from now on, and whether all victims hear the same.
  void change_story();
  // Of what a hostile member sends or receives.
  void remember(const Slice& datagram);

  // False if it is to be withheld.
  bool falsify(multicast::Frame& frame, MemberId victim, double zeal);
  bool falsify(Contents& contents, MemberId victim, double zeal);
  // A false copy of a frame that it remembers, or one of any kind that is wholly made up.
  void invent(Writer& out, MemberId author);

 private:
  Slant slant_for(MemberId victim, double zeal) const;
  multicast::Frame recall();

  Dice dice_;
  Mutator& mutator_;
  const Registry& registry_;
  Slant story_;
  std::size_t audiences_ = 1;  // each of which is told other lies
  std::vector<Slice> remembered_;
};

}  // namespace tallyrun::sim::fault
