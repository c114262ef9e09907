#include "custody/leaving/lost_tails.h"

namespace tallyrun::custody {
namespace {

// For a member that is in touch, and neither answers nor shows what it claims.
constexpr int kLeasesOfPatience = 2;

}  // namespace

// The voters' own end leaves out no commit.
void LostTails::follow_roster() {
  for (const ledger::Member& former : context_.roster->former_members) {
    const ledger::StreamEnd* end = context_.end_of(former.id);
    const std::optional<ledger::Boundary>& boundary = context_.withdrawals.of(former.id).removal;
    if (end == nullptr || (boundary && boundary->tip == end->tip) || former.id == context_.self) {
      if (inquiries_.erase(former.id) > 0) feed_.set(former.id, &Feed::Stream::is_end_in_doubt, false);
    } else if (!inquiries_.contains(former.id) || inquiries_.at(former.id).end != end->tip) {
      inquiries_[former.id] = {end->tip};
      feed_.set(former.id, &Feed::Stream::is_end_in_doubt, true);
    }
  }
}

void LostTails::on_chain_reply(const ChainReply& reply) {
  const MemberId origin = reply.query.origin;
  const auto found = inquiries_.find(origin);
  if (found == inquiries_.end() || found->second.goes_on || !reply.instead) return;
  found->second.goes_on =
      reply.instead->origin == origin && reply.instead->height > found->second.end.height &&
      reply.instead->signed_by(context_.network, context_.roster->find_present_or_former(origin)->keys_at(0));
}

// One that was away may still come with a commit.
void LostTails::tick(Instant now) {
  for (auto& [origin, inquiry] : inquiries_) {
    if (feed_.trusts_ends()) inquiry.since = std::min(inquiry.since, now);
    if (inquiry.since == kNever || now < inquiry.ask_at) continue;
    look_beyond(origin, inquiry, now);
    inquiry.ask_at = inquiry.is_settled ? now + context_.periods.lease() / 2 : now;
  }
}

void LostTails::look_beyond(MemberId origin, Inquiry& inquiry, Instant now) {
  const Feed::Stream stream = feed_.stream(origin);
  const ledger::Sequence next = inquiry.end.next_sequence;
  if (std::max(stream.committed, stream.committed_elsewhere) > next) return;
  ledger::Sequence claimed = 0;
  const auto claims_more = [&](const Keeping::Word& word) {
    claimed = std::max(claimed, word.kept);
    return word.kept > next;
  };
  const bool is_open = copies_.who_says(origin, claims_more).has_value();
  const ledger::Sequence committed =
      inquiry.goes_on ? claimed : copies_.committed_elsewhere(origin, UINT64_MAX);
  // Readers are told only once they can have had all before.
  if (committed > next && stream.as_committed().offered() >= next)
    feed_.set(origin, &Feed::Stream::committed_elsewhere, committed);
  if (committed > next) return;
  for (const MemberId peer : context_.peers) {
    if (claimed > next && context_.carrier.is_live(peer, now))
      outbox_.send(peer, ChainQuery{origin, {inquiry.end.height + 1}});
  }
  const Duration patience =
      is_open ? kLeasesOfPatience * context_.periods.lease() : context_.periods.exchange();
  if (now - inquiry.since >= patience && !std::exchange(inquiry.is_settled, true))
    feed_.set(origin, &Feed::Stream::is_end_in_doubt, false);
}

}  // namespace tallyrun::custody
