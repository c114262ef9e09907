#include "engine/disputes.h"

namespace tallyrun::engine {

// The question stays the same, or a peer that is a little behind would never hold the block that it names.
void Disputes::on_dispute(const multicast::Dispute& dispute) {
  Inquiry& inquiry = inquiries_[{dispute.origin, dispute.peer}];
  if (inquiry.dispute != dispute)
    inquiry = {dispute, {dispute.origin, custody::Landmark::at(parts_.archive->extent(dispute.origin).end)}};
  parts_.outbox.send(dispute.peer, inquiry.query);
}

void Disputes::on_chain_reply(MemberId peer, const custody::ChainReply& reply, Instant now) {
  const auto found = inquiries_.find({reply.query.origin, peer});
  if (found == inquiries_.end() || reply.query != found->second.query || !reply.agrees || reply.has_truncated)
    return;
  // By way of a floor beyond those bytes, it may have come over from the other history since.
  const multicast::Dispute& dispute = found->second.dispute;
  const ledger::Tip& floor = parts_.floors.known(dispute.origin).tip;
  if (reply.floor <= floor.height && floor.offset <= dispute.offset) parts_.multicast.uphold(dispute, now);
}

void Disputes::tick(Instant now) {
  std::erase_if(inquiries_, [&](const auto& entry) { return now >= entry.second.dispute.lapses_at; });
}

}  // namespace tallyrun::engine
