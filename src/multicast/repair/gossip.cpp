#include "multicast/repair/gossip.h"

namespace tallyrun::multicast {

void Gossip::ask() {
  constexpr std::size_t kNear = 4;
  const std::vector<MemberId>& neighbours = context_.neighbours;
  if (neighbours.empty()) return;
  const std::size_t among =
      ++turn_ % 2 == 0 ? std::min<std::size_t>(neighbours.size(), kNear) : neighbours.size();
  const MemberId asked = neighbours[random_.below(among)];
  awaited_[asked] = context_.peers.size();
  outbox_.send(asked, HoldingsQuery{});
}

void Gossip::on_query(MemberId from, Offset own_end, Instant now) {
  // The answer is far larger than the question.
  Instant& answered = answered_.try_emplace(from, kLongAgo).first->second;
  if (now - answered < context_.timing.heartbeat / 2) return;
  answered = now;

  constexpr std::size_t kEndBytesMax = 10, kEndsMax = 128;  // a varint; and well within what a decoder takes
  const std::size_t per_frame = std::min<std::size_t>(context_.datagram_bytes_safe / kEndBytesMax, kEndsMax);
  for (std::size_t first = 0; first < context_.peers.size(); first += per_frame) {
    Holdings holdings{member_at(first)};
    for (std::size_t i = first; i < std::min(first + per_frame, context_.peers.size()); ++i) {
      holdings.ends.push_back(
          member_at(i) == context_.self() ? own_end : reassembler_.stream(member_at(i)).inflow.accepted());
    }
    outbox_.send(from, holdings);
  }
}

bool Gossip::admits_answer(MemberId from, const Holdings& holdings) {
  std::size_t& awaited = awaited_[from];
  const bool admitted = awaited > 0;
  awaited -= std::min(awaited, holdings.ends.size());
  return admitted;
}

}  // namespace tallyrun::multicast
