#include "tests/audit/liar/false_frames.h"

#include "ledger/watermarks.h"
#include "quorum/handover.h"

namespace tallyrun::liar {

using multicast::Chunk;
using multicast::ControlMessage;
using multicast::Frame;
using multicast::Leg;

FalseFrames::FalseFrames(Vices& vices, const node::Identity& identity, const FalseBlocks& blocks)
    : vices_{vices},
      identity_{identity},
      blocks_{blocks},
      mutator_{vices.dice.split(), trace_, identity.roster->members.size()} {
  // What the encodings cannot express.
  mutator_.after_changing<Range>([](Range& range) { range.end = std::max(range.begin, range.end); });
  mutator_.after_changing<custody::Note>(
      [](custody::Note& note) { note.consumed = std::min(note.consumed, note.held.next); });
}

void FalseFrames::on_block(const ledger::HashedBlock& block) {
  if (vices_.has("commits")) seen_[block.header.origin] = {block.header.height, block.hash};
  if (!block.batches.empty()) tips_[block.header.origin] = block.tip_after(tips_[block.header.origin]);
}

std::vector<Train> FalseFrames::rewrite(std::span<const Train> trains, Instant now) {
  if (now >= story_ends_)
    story_ = {vices_.dice.next(), vices_.dice.spread(0.03, 0.3)}, story_ends_ = now + 2s;
  for (const Train& train : trains) {
    for (std::size_t index = 0; index < train.count(); ++index) {
      const Slice datagram = train.datagram(index);
      for (Reader in{datagram.view()}; in.left() > 0;) rewrite(train.to, multicast::read_frame(in).value());
    }
    if (vices_.indulges("inventions", 0.3)) invent(train.to);
    const ledger::Tip& tip = blocks_.tip_for(train.to);
    if (blocks_.has_forked()) vouch(train.to, identity_.self, {tip.height, tip.hash});
  }
  for (const auto& [origin, block] : std::exchange(seen_, {})) {
    for (const auto& [victim, votes] : voted_) {
      if (vices_.indulges("commits")) vouch(victim, origin, block);
    }
  }
  std::vector<Train> rewritten;
  for (auto& [victim, bytes] : std::exchange(datagrams_, {})) {
    const std::size_t size = bytes.size();
    rewritten.push_back({victim, Slice::adopt(std::move(bytes)), size});
  }
  return rewritten;
}

void FalseFrames::rewrite(MemberId victim, Frame frame) {
  if (const auto* chunk = std::get_if<Chunk>(&frame)) return rewrite_chunk(victim, *chunk);
  Bytes body;
  if (auto* envelope = std::get_if<ControlMessage>(&frame)) {
    body = rewrite_body(victim, *envelope);
    envelope->body = body;
    if (body.empty()) return;
  } else {
    falsify(frame, victim);
  }
  send(victim, frame);
  if (vices_.has("inventions")) {
    Writer out{vices_.dice.pick(old_frames_) = {}};
    write_frame(out, frame);
  }
}

void FalseFrames::rewrite_chunk(MemberId victim, Chunk chunk) {
  Dice& dice = vices_.dice;
  const bool is_own = chunk.origin == identity_.self;
  if (is_own && blocks_.has_forked() && chunk.leg == Leg::kFirstHop) {  // A relay would mix the histories.
    chunk.leg = Leg::kFanOut;
    for (const auto& [peer, votes] : voted_) rewrite_chunk(peer, chunk);
    return;
  }
  Bytes bytes(chunk.bytes.begin(), chunk.bytes.end());
  chunk.bytes = bytes;
  if (is_own) {
    blocks_.substitute(victim, chunk.offset, bytes);
  } else if (vices_.indulges("relay", 0.3)) {
    const Bytes noise = dice.bytes(dice.size(1, 500));
    const auto leg = static_cast<Leg>(dice.between(1, 4));
    send(victim, Chunk{leg, chunk.origin, chunk.range().end + dice.size(1, 5000) - 1, noise});
    if (dice.chance(0.5)) return;
    bytes[dice.size(1, bytes.size()) - 1] ^= 1;
  }
  send(victim, chunk);
}

// Empty if it is withheld.
Bytes FalseFrames::rewrite_body(MemberId victim, const ControlMessage& envelope) {
  using Kind = ControlMessage::Kind;
  Bytes body(envelope.body.begin(), envelope.body.end());
  if (envelope.route == ControlMessage::Route::kFromForwarder || envelope.kind == Kind::kRepair) {
    falsify(body, victim);
  } else if (envelope.kind == Kind::kVotes) {
    quorum::VoteFrame votes = quorum::parse_votes(envelope.body).value();
    if (envelope.route == ControlMessage::Route::kDirect)
      voted_[victim] = {votes.epoch, {}, votes.last_start};
    falsify(body, victim);
  } else if (envelope.kind == Kind::kHeartbeat) {
    multicast::Heartbeat heartbeat = multicast::decode_heartbeat(envelope.body).value();
    std::optional<custody::Note> note = custody::parse_note(heartbeat.note);
    falsify(heartbeat, victim);
    falsify(note, victim);
    const Bytes text = note ? encode(*note) : Bytes{};
    heartbeat.note = text;
    body = encode(heartbeat);
  } else {
    custody::Message message = custody::parse_message(envelope.body).value();
    if (std::holds_alternative<custody::Fork>(message) && blocks_.has_forked()) return {};
    if (auto* answer = std::get_if<quorum::Answer>(&message); answer && vices_.indulges("commits")) {
      std::ranges::fill(answer->heights, 0);
      std::ranges::fill(answer->standings, quorum::Standing::kCurrent);
      std::ranges::fill(answer->promised, 0);
      answer->last_start = 0;
      answer->handover = {UINT32_MAX, true};
    }
    if (auto* fragment = std::get_if<custody::Fragment>(&message)) forge_list(*fragment);
    falsify(message, victim);
    body = encode(message);
  }
  return body;
}

template <typename Value>
void FalseFrames::falsify(Value& value, MemberId victim) {
  if (!vices_.has("fields")) return;
  if (mutator_.mutate(value, story_.about(index_of(victim)).about(sizeof value))) vices_.indulges("fields");
}

void FalseFrames::forge_list(custody::Fragment& fragment) {
  const auto forge = [&]<typename Entry>(Entry (*entry_at)(const ledger::Tip&)) {
    auto list = ledger::parse_list<ledger::SignedList<Entry>>(fragment.bytes);
    if (!list || list->signer != identity_.self || !vices_.indulges("floors")) return;
    for (const auto& [origin, tip] : tips_) {
      if (index_of(origin) < list->streams.size()) list->streams[index_of(origin)] = entry_at(tip);
    }
    list->signature = identity_.keys.front().sign(list->digest(identity_.roster->network));
    fragment.bytes = encode(*list);
    fragment.size = fragment.bytes.size();
  };
  if (fragment.subject.kind == custody::Subject::Kind::kWatermarks)
    forge(+[](const ledger::Tip& tip) { return ledger::Watermark{tip.height, tip.mark, tip.next_sequence}; });
  if (fragment.subject.kind == custody::Subject::Kind::kFloors)
    forge(+[](const ledger::Tip& tip) {
      return ledger::VoterFloor{tip, tip.height, tip.next_sequence, {}, tip};
    });
}

void FalseFrames::invent(MemberId victim) {
  if (const Bytes& old = vices_.dice.pick(old_frames_); !old.empty() && vices_.dice.chance(0.5)) {
    datagrams_.emplace_back(victim, old);
    return;
  }
  auto message = sim::fault::blank<custody::Message>(vices_.dice);
  mutator_.mutate(message, {vices_.dice.next(), 0.8});
  const Bytes body = encode(message);
  send(victim, ControlMessage{.kind = ControlMessage::Kind::kOneOff, .body = body});
}

void FalseFrames::vouch(MemberId victim, MemberId origin, const Seen& block) {
  const ledger::Roster& roster = *identity_.roster;
  if (roster.find(victim) == nullptr) return;
  quorum::Handover handover;
  handover.follow(roster);
  const quorum::MacKey key =
      quorum::mac_key(identity_.keys.front().pair_secret(roster.find(victim)->key(), roster.network).value(),
                      handover.configuration().digest);
  quorum::VoteFrame votes = voted_[victim];
  for (const auto kind : {quorum::Entry::Kind::kVote, quorum::Entry::Kind::kCommitted}) {
    const quorum::Mac mac = quorum::mac_of(key, identity_.self, votes.epoch, kind, block.hash);
    votes.entries.push_back({kind, false, origin, mac, block.height});
  }
  Bytes body;
  Writer out{body};
  quorum::write_votes(out, votes);
  send(victim, ControlMessage{.kind = ControlMessage::Kind::kVotes, .body = body});
}

// A frame that cannot be read ends its datagram, so each has its own.
void FalseFrames::send(MemberId victim, const Frame& frame) {
  Writer out{datagrams_.emplace_back(victim, Bytes{}).second};
  write_frame(out, frame);
}

}  // namespace tallyrun::liar
