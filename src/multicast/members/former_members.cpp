#include "multicast/members/former_members.h"

#include "multicast/wire/train_builder.h"

namespace tallyrun::multicast {
namespace {

// Enough to fetch the roster of a thousand members in a few seconds, and nothing that an uplink would miss.
constexpr Rate kRateMax{64'000};
// Of messages between two polls. It asks for one thing at a time, or sends a window of a roster and
// one of its blocks.
constexpr std::size_t kInboxMax = 40;

}  // namespace

void FormerMembers::set_group(const Group& group) {
  for (const MemberId member : group.former) members_.try_emplace(member);
  for (const Group::Member& member : group.members) members_.erase(member.id);
}

void FormerMembers::on_datagram(const Arrival& arrival) {
  Member& member = members_.at(arrival.from);
  has_work_ = member.heard = true;
  for (Reader in{arrival.datagram}; in.left() > 0 && member.inbox.size() < kInboxMax;) {
    const std::optional<Frame> frame = read_frame(in);
    const auto* message = frame ? std::get_if<ControlMessage>(&*frame) : nullptr;
    if (message && message->kind == ControlMessage::Kind::kOneOff &&
        message->route == ControlMessage::Route::kDirect)
      member.inbox.emplace_back(message->body.begin(), message->body.end());
  }
}

void FormerMembers::send(MemberId to, Bytes text) {
  members_.at(to).outbox.push_back(std::move(text));
  has_work_ = true;
}

void FormerMembers::poll(Actions& actions, Instant now) {
  if (!std::exchange(has_work_, false)) return;
  for (auto& [id, member] : members_) {
    if (std::exchange(member.heard, false)) actions.former_members_heard.push_back(id);
    for (Bytes& text : std::exchange(member.inbox, {})) actions.messages.push_back({id, std::move(text)});
    for (const Bytes& text : std::exchange(member.outbox, {})) {
      if (!member.quota.spend(static_cast<double>(text.size()), kRateMax, 1s, now)) break;
      TrainBuilder train{datagram_bytes_};
      train.add(ControlMessage{.kind = ControlMessage::Kind::kOneOff, .body = text});
      actions.trains.push_back(train.finish_for(id));
    }
  }
}

}  // namespace tallyrun::multicast
