// A stretch of the order as a node stores it: some cuts in a row, and all that the rule needs to go on after
// the last. Every member ends its pages at the same cuts.
#pragma once

#include "order/rule.h"

namespace tallyrun::order {

// All that a reader needs of a cut.
struct Milestone {
  std::uint64_t number = 0;
  Counts batches;
  ledger::Digest digest{};  // of those, of the cut's mark, and of the counts and the digest before

  Milestone next(const ledger::NetworkId& network, const Counts& later, ledger::Mark mark) const;
  bool operator==(const Milestone&) const = default;
};

struct Page {
  std::vector<Milestone> milestones;  // the first is the last of the page before
  Cut last;                           // without its mark
  std::vector<ledger::Mark> marks;    // of the cuts after the first

  static Page first(const ledger::NetworkId& network, const Cut& start);
  Page next() const { return {{milestones.back()}, last}; }
  // As it was when that cut was its last.
  Page up_to(const Cut& cut) const;
  void append(const ledger::NetworkId& network, const Cut& cut);
  bool is_full() const;
  // Whether it has another cut of that number.
  bool contradicts(const Milestone& cut) const;
  bool operator==(const Page&) const = default;
};

// With the heights at which voters have written its checkpoint into their streams.
struct StablePage {
  std::map<MemberId, Height> witnesses;
  Page page;

  bool operator==(const StablePage&) const = default;
};

Checkpoint checkpoint_of(const Page& page);

Bytes encode(const Page& page);
Bytes encode(const StablePage& stable);
// Nothing if it is damaged.
std::optional<Page> parse_page(const ledger::NetworkId& network, ByteView bytes);
std::optional<StablePage> parse_stable_page(const ledger::NetworkId& network, ByteView bytes);

}  // namespace tallyrun::order
