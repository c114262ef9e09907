// Two seals of different incarnations that contradict each other are a fork, unless one of them is void. This
// node may not know that, since it is new or its disk is old. So it asks the others before it halts a stream.
//
// An origin can make any number of forks that it later shows to be void. So each witness, which is whoever
// has shown the fork, gets a hearing of its own, and no such decoy takes the place of an honest member's
// word.
#pragma once

#include <list>

#include "custody/checking/void_blocks.h"

namespace tallyrun::custody {

class Hearings {
 public:
  using OnFork = std::function<void(const Fork& fork, Instant now)>;

  Hearings(const Context& context, Outbox& outbox, const Keeper& keeper, CutoffBook& book,
           VoidBlocks& void_blocks, OnFork on_fork)
      : context_{context},
        outbox_{outbox},
        keeper_{keeper},
        book_{book},
        void_blocks_{void_blocks},
        on_fork_{std::move(on_fork)} {}

  void open(MemberId witness, const Fork& fork, Instant now);
  // After the book has had it.
  void on_news(MemberId peer, const CutoffNews& news, Instant now);
  void tick(Instant now);

 private:
  struct Hearing {
    MemberId witness{};
    Fork fork;
    Instant since;
    std::vector<bool> heard;  // by member: it knows of no certificate that would end it

    MemberId origin() const { return fork.one.origin; }
    bool has_heard(MemberId peer) const { return index_of(peer) < heard.size() && heard[index_of(peer)]; }
  };

  bool make_room(MemberId witness, MemberId origin);
  std::vector<MemberId> unheard(const Hearing& hearing, Instant now) const;
  // True once it is over.
  bool decide(const Hearing& hearing, Instant now);
  void dismiss(const Fork& fork);

  const Context& context_;
  Outbox& outbox_;
  const Keeper& keeper_;
  CutoffBook& book_;
  VoidBlocks& void_blocks_;
  const OnFork on_fork_;
  std::list<Hearing> hearings_;  // the oldest first
  std::set<MemberId> logged_;    // origins
};

}  // namespace tallyrun::custody
