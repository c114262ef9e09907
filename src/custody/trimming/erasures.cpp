#include "custody/trimming/erasures.h"

#include "custody/talking/compare.h"
#include "custody/trimming/stalls.h"

namespace tallyrun::custody {

void Erasures::tick(Instant now) {
  const bool may_find = now >= find_at_;
  if (may_find) find_at_ = now + context_.periods.exchange();
  for (const ledger::Member& former : context_.roster->former_members) {
    if (!floors_.is_to_be_erased(former.id)) continue;
    const ledger::Tip end = context_.last_tip_of(former.id);
    if (may_find && end.height > 0 && seal_of_end(former.id) == nullptr) find_seal(former.id, end);
    if (!floors_.has_taken_order(former.id) && may_take_order(former.id, end, now))
      floors_.take_order(former.id);
  }
}

bool Erasures::is_of_end(const ledger::Seal& seal) const {
  return floors_.is_to_be_erased(seal.origin) &&
         seal.hash(context_.network) == context_.last_tip_of(seal.origin).hash;
}

const ledger::Seal* Erasures::seal_of_end(MemberId origin) const {
  const auto found = memory_.latest().find(origin);
  return found != memory_.latest().end() && is_of_end(found->second) ? &found->second : nullptr;
}

// Any block differs from a hash of zeros, so the peer answers with its seal.
void Erasures::find_seal(MemberId origin, const ledger::Tip& end) {
  context_.run(
      context_.reads_of(origin),
      [&context = context_, origin, height = end.height] {
        return seal_at(context.archive, context.network, origin, height);
      },
      [this, origin, end](const std::optional<ledger::Seal>& seal, Instant then) {
        keep(seal.value_or(floors_.voted(origin).seal), then);
        if (seal_of_end(origin) != nullptr) return;
        if (const std::optional<MemberId> peer = context_.random_live_peer(random_, then))
          outbox_.send(*peer, ChainQuery{origin, Landmark{end.height}});
      });
}

void Erasures::on_chain_reply(const ChainReply& reply, Instant now) {
  if (reply.instead) keep(*reply.instead, now);
}

void Erasures::keep(const ledger::Seal& seal, Instant now) {
  if (is_of_end(seal) && seal_of_end(seal.origin) == nullptr) memory_.change(now)[seal.origin] = seal;
}

// Nobody fetches from a removed member, nor from a copy that has committed another history.
bool Erasures::may_take_order(MemberId origin, const ledger::Tip& end, Instant now) {
  if (context_.roster->find(context_.self) == nullptr || checkpoints_.is_halted(origin) ||
      std::max(tally_.reached(origin).next_sequence, floors_.known(origin).tip.next_sequence) >=
          end.next_sequence)
    return true;
  const store::Extent copy = context_.archive.extent(origin);
  const std::uint64_t missing = bytes_missing({origin, end}, copy.end, context_.archive.damage());
  const bool is_astray =
      copy.end.next_sequence < end.next_sequence || copy.end.height < end.height ||
      checkpoints_.place_of(origin, end.height, ledger::mark_of(end.hash)) == Checkpoints::Place::kElsewhere;
  if (missing == 0 && !is_astray) {
    lacks_.erase(origin);
    return false;
  }
  const bool is_needed = may_be_needed(origin, end);
  return has_waited_in_vain(origin, end, missing, now) && !is_needed;
}

// A copy that will never reach the end still begins with committed batches, which the floors reach as usual.
// No watermark gets past damage.
bool Erasures::may_be_needed(MemberId origin, const ledger::Tip& end) {
  const ledger::Sequence held =
      std::min(context_.archive.extent(origin).end.next_sequence, end.next_sequence);
  return std::ranges::count(context_.archive.damage(), origin, &store::Damage::origin) == 0 &&
         copies_.committed_elsewhere(origin, held) >
             std::max(tally_.reached(origin).next_sequence,
                      context_.archive.extent(origin).begin.next_sequence);
}

// A member that is away may have the rest. A copy of another history is usually about to leave its branch.
bool Erasures::has_waited_in_vain(MemberId origin, const ledger::Tip& end, std::uint64_t missing_bytes,
                                  Instant now) {
  Lack& lack = lacks_.try_emplace(origin, Lack{missing_bytes, now}).first->second;
  if (lack.bytes != missing_bytes || copies_.is_anybody_away()) lack = {missing_bytes, now};
  const bool is_overdue = now - lack.since >= 2 * context_.periods.lease();
  if (missing_bytes == 0) return is_overdue;
  const store::Extent copy = context_.archive.extent(origin);
  const ledger::Sequence needed =
      std::max((copy.end.offset < end.offset ? copy.end : copy.begin).next_sequence,
               tally_.reached(origin).next_sequence);
  const std::optional<MemberId> holder = copies_.who_says(origin, [&](const Keeping::Word& word) {
    return word.floor < end.height && word.kept_from <= needed && word.kept >= end.next_sequence;
  });
  if (is_overdue && holder) outbox_.warn("floor", origin, describe_wait(context_, origin, *holder));
  return is_overdue && !holder;
}

}  // namespace tallyrun::custody
