// The last step of a recovery that has heard everybody: it has them countersign its cutoff.
#pragma once

#include "custody/checking/cutoff_book.h"

namespace tallyrun::custody {

class Canvass {
 public:
  Canvass(const Context& context, CutoffBook& book) : context_{context}, book_{book} {}

  // The members may have bound themselves to its first cutoff, so an incarnation has no second.
  bool has_proposed_other(ledger::Incarnation incarnation, std::uint64_t height) const;
  // Takes the next step, and says whether the cutoff is final.
  [[nodiscard]] bool advance(ledger::Incarnation incarnation, std::uint64_t height, Instant now);
  void on_countersignature(MemberId peer, const Countersignature& countersignature);
  // Those whom that incarnation has asked in vain.
  std::vector<MemberId> missing(ledger::Incarnation incarnation) const;

 private:
  const Context& context_;
  CutoffBook& book_;
  Certificate certificate_;
  Instant ask_at_ = kLongAgo;
};

}  // namespace tallyrun::custody
