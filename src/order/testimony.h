// What one committed stream says about the order, beyond the last decided cut.
//
// Only what rises counts: a word if it is above every earlier word of its stream, and a proposal if it is for
// a later slot than every earlier one. So three values sum up a stream at any height, whatever it holds.
#pragma once

#include <deque>

#include "ledger/tip.h"
#include "order/entry.h"

namespace tallyrun::order {

struct Stance {
  Term entered;
  Slot accepted, proposed;  // the last of each

  Word word() const { return {entered, accepted.term == entered ? accepted.index + 1 : 0}; }
  bool operator==(const Stance&) const = default;
};

class Testimony {
 public:
  struct Made {
    Height height = 0;
    Proposal proposal;
  };

  explicit Testimony(Height base = 0, std::uint64_t batches = 0, const Stance& stance = {})
      : end_{base}, stances_{{base, stance}}, totals_{{batches}} {}

  // The stream's next block.
  void append(std::uint64_t batches, ledger::Mark mark, const Entry& entry);
  // The entries beyond that height no longer count, though the blocks do. It returns whether there were any.
  bool retract_above(Height height);
  // Nobody will ask about less than this height.
  void forget_below(Height height);

  Height end() const { return end_; }
  const Stance& stance() const { return stances_.back().stance; }
  const Stance& stance_at(Height height) const;
  // How many slots of that term it has accepted.
  std::uint32_t accepted_in(const Term& term) const;
  // Those that count, but for the forgotten.
  const std::deque<Made>& proposals() const { return proposals_; }
  // Null if it has none for that slot or a later one, but for the forgotten.
  const Made* first_proposal_from(const Slot& slot) const;
  std::uint64_t batches_through(Height height) const { return totals_through(height).batches; }
  // Of the last block up to there that has batches. Zero if that is not after the base.
  ledger::Mark mark_at(Height height) const { return totals_through(height).mark; }
  // Whether the blocks after the first height, up to the second, have a batch or a request for a cut.
  bool asks_for_cut(Height after, Height through) const {
    return through > after && totals_through(through) != totals_through(after);
  }

 private:
  struct Change {
    Height height = 0;
    Stance stance;  // from that block on
  };

  struct Totals {
    std::uint64_t batches = 0, requests = 0;
    ledger::Mark mark = 0;

    bool operator==(const Totals&) const = default;
  };

  const Totals& totals_through(Height height) const {
    return totals_.at(totals_.size() - 1 - (end_ - height));
  }

  Height end_;
  std::deque<Change> stances_;  // never empty
  std::deque<Made> proposals_;
  std::deque<Totals> totals_;  // through each height up to the end
};

}  // namespace tallyrun::order
