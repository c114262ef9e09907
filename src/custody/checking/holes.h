// The holes in each copy, and which of them nobody has supplied. One that cannot be mended must not hold up
// any other, so a hole is also divided where peers are likely to have only a part of it: at the floor, and
// at the commit point.
#pragma once

#include <map>

#include "custody/committing/commits.h"
#include "custody/trimming/peer_copies.h"

namespace tallyrun::custody {

class Holes {
 public:
  Holes(const Context& context, const CommitRecord& commits, const Floors& floors, PeerCopies& copies,
        Feed& feed)
      : context_{context}, commits_{commits}, floors_{floors}, copies_{copies}, feed_{feed} {}

  // Asks the stores, and returns the streams that have any.
  std::vector<MemberId> survey();
  // The one to try next, of such a stream.
  Range choose(MemberId origin, Random& random) const;
  void on_failed(MemberId origin, Range hole);
  // A peer in touch that says it has an intact copy around that hole, or has yet to answer. It asks them all.
  std::optional<MemberId> find_holder(MemberId origin, Range hole);

  std::optional<Range> ending_at(MemberId origin, Offset end) const;
  // And not merely unreadable.
  bool is_damaged(MemberId origin, Range hole) const;
  // A tip of the copy whose hash is stored apart from its blocks, or Tip{}.
  ledger::Tip known_tip(MemberId origin) const;
  // How far peers can follow the copy, if it has lasting damage beyond its commit point.
  std::optional<ledger::Tip> sound_until(MemberId origin) const;

 private:
  struct Stream {
    std::vector<Range> holes;  // in order
    // By their ends, which every step of mending moves. With the tip before each, once that has been read.
    std::map<Offset, std::optional<ledger::Tip>> failed;
    ledger::Tip asked_until;  // it stands still, since the peers' words are always a little old

    std::vector<Range> untried() const;
  };

  void add(MemberId origin, Range hole);
  void tell_readers(MemberId origin, const Stream& stream);

  const Context& context_;
  const CommitRecord& commits_;
  const Floors& floors_;
  PeerCopies& copies_;
  Feed& feed_;
  std::map<MemberId, Stream> streams_;
};

}  // namespace tallyrun::custody
