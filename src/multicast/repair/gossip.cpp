#include "multicast/repair/gossip.h"

namespace tallyrun::multicast {

void Gossip::ask() {
  const std::vector<MemberId>& neighbours = context_.neighbours;
  if (neighbours.empty()) return;
  const std::size_t among =
      ++turn_ % 2 == 0 ? std::min<std::size_t>(neighbours.size(), 4) : neighbours.size();
  outbox_.send(neighbours[random_.below(among)], HoldingsQuery{});
}

void Gossip::on_query(MemberId from, Offset own_end, Instant now) {
  // The answer is far larger than the question.
  Instant& answered = answered_.try_emplace(from, kLongAgo).first->second;
  if (now - answered < context_.timing.heartbeat / 2) return;
  answered = now;

  const std::size_t per_frame = std::min<std::size_t>(context_.settings.datagram_bytes / 10, 128);
  for (std::size_t first = 0; first < context_.peers.size(); first += per_frame) {
    Holdings holdings{member_at(first)};
    for (std::size_t i = first; i < std::min(first + per_frame, context_.peers.size()); ++i) {
      holdings.ends.push_back(
          member_at(i) == context_.self() ? own_end : reassembler_.stream(member_at(i)).inflow.accepted());
    }
    outbox_.send(from, holdings);
  }
}

void Gossip::on_holdings(MemberId from, const Holdings& holdings, Instant now) {
  for (std::size_t i = 0; i < holdings.ends.size() && index_of(holdings.first) + i < context_.peers.size();
       ++i) {
    reassembler_.on_claim(from, member_at(index_of(holdings.first) + i), holdings.ends[i], now);
  }
}

}  // namespace tallyrun::multicast
