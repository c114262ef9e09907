// Two seals of different incarnations that contradict each other are a fork, unless one of them is void. This
// node may not know that, since it is new or its disk is old. So it asks the others before it halts a stream.
#pragma once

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

  void open(const Fork& fork, Instant now);
  // After the book has had it.
  void on_news(MemberId peer, const CutoffNews& news, Instant now);
  void tick(Instant now);

 private:
  struct Hearing {
    Fork fork;
    Instant since;
    std::set<MemberId> heard;  // those who know of no certificate that would end it
  };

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
  std::map<MemberId, Hearing> hearings_;  // by origin
  std::set<MemberId> logged_;             // origins
};

}  // namespace tallyrun::custody
