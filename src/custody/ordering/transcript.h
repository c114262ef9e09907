// Gives the rule each committed block of every stream, in its order. It notes the blocks as they are stored,
// so the disk is read only after a start, or where very much has stayed uncommitted.
#pragma once

#include "custody/state/context.h"
#include "custody/state/sealed_tip.h"
#include "order/rule.h"

namespace tallyrun::custody {

class Transcript {
 public:
  struct Made {
    order::Height height = 0;
    order::Checkpoint checkpoint;
  };
  using Checkpoints = std::map<MemberId, Made>;

  // One that is malformed, or too large, says nothing.
  static order::Entry parse(ByteView entry);

  Transcript(const Context& context, order::Rule& rule, std::function<void()> on_read)
      : context_{context}, rule_{rule}, on_read_{std::move(on_read)} {}

  void on_stored(const Stored& stored);
  void on_growth(MemberId origin, const ledger::Tip& end);
  void follow(MemberId origin, const ledger::Tip& committed);
  // Reads the blocks again whose totals the rule has missed.
  void recall();
  void tick() { unreadable_.clear(); }
  // Whose next committed block could not be read since the last tick.
  const std::set<MemberId>& unreadable() const { return unreadable_; }
  // The last of each stream.
  const Checkpoints& checkpoints() const { return checkpoints_; }

 private:
  struct Note {
    order::Height height = 0;
    std::uint64_t batches = 0;
    ledger::Mark mark = 0;
    Bytes entry;
  };

  void give(MemberId origin, const Note& note);
  bool begins_read(MemberId origin);
  void read(MemberId origin, order::Height through);

  const Context& context_;
  order::Rule& rule_;
  const std::function<void()> on_read_;
  MemberMap<std::deque<Note>> notes_;  // of blocks in a row, up to the copy's end
  std::set<MemberId> reading_, unreadable_;
  Checkpoints checkpoints_;
};

}  // namespace tallyrun::custody
