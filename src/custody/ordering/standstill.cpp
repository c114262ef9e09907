#include "custody/ordering/standstill.h"

namespace tallyrun::custody {
namespace {

// Of holding still before a vote. By then each voter in touch has fetched the roster and holds too, and has
// since said what its last cut is.
constexpr int kExchangesOfHolding = 3;

}  // namespace

void Standstill::on_moved(const ledger::Roster& next, bool is_locked, Instant now) {
  std::optional<Resumption> resumption = Resumption::between(*context_.roster, next);
  if (!resumption) return;
  if (const ledger::Digest digest = next.digest(); !pending_ || pending_->roster != digest) {
    if (holds() && pending_->is_locked && !is_locked) return;
    pending_ = {digest, next.parent.digest, *std::move(resumption), next.voters()};
  }
  pending_->seen_at = now;
  pending_->is_locked |= is_locked;
}

void Standstill::on_reply(MemberId voter, const CutReply& reply, Instant now) {
  if (!pending_ || !context_.is_voter(voter) || std::ranges::count(pending_->voters, voter) == 0 ||
      !pending_->resumption.omits(reply.last, reply.slot))
    return;
  pending_->objections[voter] = now;
  pending_->held_since = kNever;
  outbox_.warn(
      "order", voter,
      fmt::format("this node does not vote to resume the order after cut {}, since {} has a later one",
                  pending_->resumption.named().number, context_.name_of(voter)));
}

void Standstill::tick(Instant now) {
  if (!context_.roster->order_from) return;
  time_standstill(now);
  if (const ledger::Roster* next = rosters_.proposal(); next && has_lasted_) on_moved(*next, false, now);
  const auto is_stale = [&](Instant at) { return now - at > context_.periods.lease(); };
  if (pending_ && (is_stale(pending_->seen_at) || pending_->parent != context_.roster->digest()))
    pending_.reset();
  if (!pending_) return;
  std::erase_if(pending_->objections, [&](const auto& it) { return is_stale(it.second); });
  pending_->held_since = holds() && has_lasted_ ? std::min(pending_->held_since, now) : kNever;
  for (const MemberId voter : context_.other_voters) outbox_.send(voter, CutQuery{});
}

// Voters that come back find both the order and the roster waiting for them. The order must go first.
void Standstill::time_standstill(Instant now) {
  const auto is_live = [&](MemberId voter) { return context_.carrier.is_live(voter, now); };
  const bool hears_quorum =
      std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, is_live), context_.quorum_peers);
  const bool was_paused = now - std::exchange(ticked_at_, now) > context_.periods.lease() / 2;
  const std::uint64_t last = log_.last();
  if (std::exchange(last_, last) != last || was_paused || !hears_quorum) since_ = now;
  has_lasted_ = now - since_ > context_.periods.lease();
}

bool Standstill::holds() const {
  return pending_ && pending_->parent == context_.roster->digest() &&
         (pending_->is_locked || (pending_->objections.empty() && check(pending_->resumption).ok()));
}

bool Standstill::allows_vote_for(const ledger::Roster& next) const {
  if (!Resumption::between(*context_.roster, next)) return true;
  return holds() && pending_->roster == next.digest() &&
         pending_->held_since <= ticked_at_ - kExchangesOfHolding * context_.periods.exchange();
}

absl::Status Standstill::check(const ledger::Roster& next) const {
  const std::optional<Resumption> resumption = Resumption::between(*context_.roster, next);
  return resumption ? check(*resumption) : absl::OkStatus();
}

absl::Status Standstill::check(const Resumption& resumption) const {
  const auto refuse = [](const std::string& why) {
    return absl::FailedPreconditionError(
        why +
        ". Withdraw the proposal with `tallyrun roster replace`. If the order still waits, propose it "
        "anew at the node with the highest cut");
  };
  if (const order::Page own = log_.last_as_page(); resumption.omits_last_of(own)) {
    return refuse(fmt::format("the order would go on after cut {}, without this node's cut {}",
                              resumption.named().number, own.last.number));
  }
  for (const MemberId origin : context_.archive.origins()) {
    if (context_.archive.extent(origin).whole_from().height > resumption.page.last.heights.of(origin)) {
      return refuse(
          fmt::format("the order would go on at blocks of {} that are trimmed", context_.name_of(origin)));
    }
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::custody
