#include "custody/trimming/remnants.h"

namespace tallyrun::custody {

// A copy with holes gives no floor, but it may supply the origin: for as long as the recovery advances.
void Remnants::tick(bool is_recovering, Instant now) {
  longest_.clear();
  for (const MemberId origin : context_.peers) {
    const ledger::Tip& base = floors_.base(origin).tip;
    if (base.height > floors_.height(origin) && keepers_.may_floor_rise(origin) &&
        !notes_.of(origin).settled &&
        keepers_.first_copy_after(origin, base.next_sequence - 1, /*counts_damaged=*/false))
      longest_.insert(origin);
  }
  const ledger::Sequence needed = first_missing();
  if (std::exchange(needed_, needed) != needed) advanced_at_ = now;
  const bool advances = now - advanced_at_ < 2 * context_.periods.lease();
  const auto holds_more = [&](MemberId peer) { return notes_.of(peer).held.next > needed; };
  auto remnant = is_recovering && std::ranges::any_of(context_.peers, holds_more)
                     ? keepers_.first_copy_after(context_.self, needed, /*counts_damaged=*/advances)
                     : std::nullopt;
  if (remnant && remnant->first == context_.self) remnant.reset();
  if (std::exchange(remnant_, remnant) != remnant) {
    found_at_ = now;
    proposal_.reset();
  }
  if (remnant_) seek_floor(now);
}

ledger::Sequence Remnants::first_missing() const {
  return std::max(context_.archive.extent(context_.self).end.next_sequence,
                  floors_.known(context_.self).checkpoint.tip.next_sequence);
}

void Remnants::seek_floor(Instant now) {
  const MemberId self = context_.self;
  const auto [holder, first] = *remnant_;
  if (now - found_at_ > 2 * context_.periods.lease()) {
    found_at_ = now;
    outbox_.alarm("floor", hindrance().value());
  }
  if (!proposal_)
    return void(downloads_.fetch({Subject::Kind::kProposal, self}, holder, floors_.size_max(self), now));
  if (keepers_.released_by_all(self, first) == first && proposal_->counts(*context_.roster))
    floors_.add(*proposal_, now);
}

// The voters sign it only if it lies on their copies.
void Remnants::on_base(ByteView document) {
  const absl::StatusOr<ledger::Checkpoint> base = ledger::parse_checkpoint(document);
  if (remnant_ && !proposal_ && base.ok() && base->origin == context_.self &&
      base->tip.next_sequence == remnant_->second && base->is_sound(context_.network) &&
      base->seal.signed_by(context_.network, keys_at(*context_.roster, context_.self, base->seal.height)))
    proposal_ = {*base};
}

void Remnants::on_signed(MemberId voter, const Keeping::Signed& word) {
  if (proposal_ && !proposal_->signatures.contains(voter) && !proposal_->counts(*context_.roster) &&
      ledger::is_signed_by_voter(*context_.roster, voter, proposal_->checkpoint.digest(context_.network),
                                 word.signature))
    proposal_->signatures[voter] = word.signature;
}

std::optional<std::string> Remnants::hindrance() const {
  if (!remnant_) return std::nullopt;
  return fmt::format(
      "no member in touch has a sound copy of the batches {} to {} of this node's stream, and not all have "
      "released them; if "
      "no disk with them returns, the governors can give them up with `tallyrun roster floor {}` at the node "
      "of {}, "
      "which has the rest: keep its disk",
      first_missing(), remnant_->second - 1, context_.name_of(context_.self),
      context_.name_of(remnant_->first));
}

}  // namespace tallyrun::custody
