// The streams that have gone on without a block which this node has committed. Once the others have trimmed
// that place, nobody could tell it so again. The record lies with the replicas, and goes when they do.
#pragma once

#include "custody/keeping/records.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class Halts {
 public:
  explicit Halts(const Context& context) : context_{context} {}

  // Those of the last run, each with its commit point. None counts until it is added again.
  std::map<MemberId, ledger::Tip> recall() const;
  void add(MemberId origin, const ledger::Tip& committed);
  bool contains(MemberId origin) const { return record_.points.contains(origin); }
  // Unless the disk has all.
  void store();

 private:
  const Context& context_;
  HaltsRecord record_;
  std::size_t stored_ = 0;  // so many of them
  bool is_storing_ = false;
};

}  // namespace tallyrun::custody
