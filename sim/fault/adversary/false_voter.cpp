#include "sim/fault/adversary/false_voter.h"

#include "sim/fault/world.h"

namespace tallyrun::sim::fault {

using multicast::ControlMessage;

void FalseVoter::add_lies(MemberId liar, MemberId victim, const ControlMessage& truth, Writer& out) {
  if (const auto votes = quorum::parse_votes(truth.body); votes && truth.kind == ControlMessage::Kind::kVotes)
    epochs_[liar] = votes->epoch;
  if (const std::optional<custody::Message> message = contents_of(truth).message)
    lie_about_starts(liar, *message, out);
  const std::shared_ptr<const ledger::Roster> roster = world_.machine(victim).roster();
  if (!roster || roster->find(victim) == nullptr || !dice_.chance(0.2)) return;
  const ledger::PairSecret secret =
      world_.registry.keys_of(liar).front().pair_secret(roster->find(victim)->key(), roster->network).value();
  quorum::Handover handover;
  handover.follow(*roster);
  const quorum::MacKey key = quorum::mac_key(secret, handover.configuration().digest);

  quorum::VoteFrame frame{dice_.chance(0.9) ? epochs_[liar] : dice_.next()};
  for (const Machine& origin : world_.machines) {
    const std::deque<Entry>& entries = world_.chronicle.stream(origin.id()).entries;
    const auto held = std::find_if(entries.rbegin(), entries.rend(),
                                   [&](const Entry& it) { return it.stored_at.contains(victim); });
    if (held == entries.rend()) continue;
    const auto kind = static_cast<quorum::Entry::Kind>(dice_.below(3));
    frame.entries.push_back({kind, dice_.chance(0.5), origin.id(),
                             quorum::mac_of(key, liar, frame.epoch, kind, held->tip.hash),
                             dice_.chance(0.8) ? held->height() : dice_.next() >> dice_.below(64)});
  }
  if (frame.entries.empty()) return;
  if (dice_.chance(0.2)) {
    frame.starts =
        quorum::Starts{.through = dice_.below(9), .prepares = {forge_start(liar, {victim, 1U << 20})}};
    frame.acknowledged = dice_.next() >> dice_.below(64);
  }
  Bytes text;
  Writer body{text};
  quorum::write_votes(body, frame);
  write_frame(out, ControlMessage{.kind = ControlMessage::Kind::kVotes, .body = text});

  const quorum::Entry& wanted = dice_.pick(frame.entries);
  const quorum::SignatureRequest request{
      dice_.next(), wanted.origin, 1, 0, {std::max<quorum::Height>(wanted.height, 1)}};
  requests_[{victim, request.round}] = request;
  write_with(out, {.kind = ControlMessage::Kind::kOneOff}, {.message = request}, liar, world_.registry);
}

quorum::Prepare FalseVoter::forge_start(MemberId liar, quorum::Prepare start) {
  start.epoch += dice_.below(3);
  start.nonce = dice_.next();
  start.signature = world_.registry.keys_of(liar).front().sign(start.digest(world_.registry.network()));
  return start;
}

// The lie comes first, so it is the one that counts.
void FalseVoter::lie_about_starts(MemberId liar, custody::Message truth, Writer& out) {
  if (auto* question = std::get_if<quorum::Question>(&truth); question != nullptr && dice_.chance(0.1)) {
    question->prepare = forge_start(liar, question->prepare);
  } else if (auto* answer = std::get_if<quorum::Answer>(&truth)) {
    std::ranges::fill(answer->heights, dice_.chance(0.8) ? 0 : dice_.next() >> dice_.below(64));
    std::ranges::fill(answer->standings, quorum::Standing::kCurrent);
    std::ranges::fill(answer->promised, 0);
    answer->last_start = 0;
    answer->handover = {UINT32_MAX, true};
  } else {
    return;
  }
  world_.trace.count("hostile: a lie about a start");
  write_with(out, {.kind = ControlMessage::Kind::kOneOff}, {.message = truth}, liar, world_.registry);
}

void FalseVoter::overhear(const Datagram& datagram) {
  for (Reader in{datagram.bytes.view()}; in.left() > 0 && !requests_.empty();) {
    const std::optional<multicast::Frame> frame = multicast::read_frame(in);
    const auto* envelope = frame ? std::get_if<ControlMessage>(&*frame) : nullptr;
    if (!envelope || envelope->kind != ControlMessage::Kind::kOneOff ||
        envelope->route != ControlMessage::Route::kDirect)
      continue;
    const std::optional<custody::Message> message = contents_of(*envelope).message;
    const auto* reply = message ? std::get_if<quorum::SignatureReply>(&*message) : nullptr;
    if (const auto request = reply ? requests_.find({datagram.from, reply->round}) : requests_.end();
        request != requests_.end())
      world_.commits.on_signed(datagram.from, request->second.first, request->second.heights.front());
  }
}

}  // namespace tallyrun::sim::fault
