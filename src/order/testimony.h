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

  // Of a stream up to some height.
  struct Totals {
    std::uint64_t batches = 0;
    ledger::Mark mark = 0;  // of the last block that has some; zero if that is not after the base
  };

  explicit Testimony(Height base = 0, std::uint64_t batches = 0, const Stance& stance = {})
      : end_{base}, stances_{{base, stance}}, totals_{{batches}} {}

  // The stream's next block.
  void append(std::uint64_t batches, ledger::Mark mark, const Entry& entry);
  // The entries beyond that height no longer count, though the blocks do. It returns whether there were any.
  bool retract_above(Height height);
  // Nobody will ask about less than this height.
  void forget_below(Height height);
  // Keeps the totals of only the latest so many blocks.
  void thin_to(std::size_t blocks);
  // The totals through a block that has batches, in place of the last that were recalled.
  void recall(Height height, const Totals& totals) { recalled_ = {height, totals}; }

  Height end() const { return end_; }
  const Stance& stance() const { return stances_.back().stance; }
  const Stance& stance_at(Height height) const;
  // How many slots of that term it has accepted.
  std::uint32_t accepted_in(const Term& term) const;
  // Those that count, but for the forgotten.
  const std::deque<Made>& proposals() const { return proposals_; }
  // Null if it has none for that slot or a later one, but for the forgotten.
  const Made* first_proposal_from(const Slot& slot) const;
  // Nothing if they are thinned out, and must be recalled.
  std::optional<Totals> totals_through(Height height) const;
  // Of the blocks after the first height, up to the second: the last that has batches.
  std::optional<Height> last_with_batches(Height after, Height through) const;
  // Whether those blocks have a batch or a request for a cut.
  bool asks_for_cut(Height after, Height through) const;

 private:
  struct Change {
    Height height = 0;
    Stance stance;  // from that block on
  };

  // Blocks in a row that all have batches. Voters write few others while the order stands.
  struct Stretch {
    Height first = 0, last = 0;
  };

  Height end_;
  std::deque<Change> stances_;  // never empty
  std::deque<Made> proposals_;
  std::deque<Stretch> stretches_;
  std::deque<Height> requests_;
  std::deque<Totals> totals_;  // through each of the latest heights, up to the end; never empty
  std::optional<std::pair<Height, Totals>> recalled_;
};

}  // namespace tallyrun::order
