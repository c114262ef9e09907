#include "quorum/voting.h"

namespace tallyrun::quorum {
namespace {

using Kind = Entry::Kind;

// Of all streams together: ten seconds of sixty saturated members, in 600 kB.
constexpr std::size_t kBlocksInMind = 8192;
// In one examination. Each may draw two answers.
constexpr std::size_t kQueriesMax = VoteWriter::kQueuedMax / 2;
// A voter's start costs a visit to every stream.
constexpr Duration kEpochSpanMin = 100ms;

}  // namespace

void Voting::reconfigure(const Configuration& configuration, std::size_t id_limit, PairSecrets secrets) {
  secrets_ = std::move(secrets);
  voters_ = configuration.voters;
  const bool is_new = std::exchange(configuration_, configuration.digest()) != configuration.digest();
  const std::size_t first = is_new ? 0 : streams_.size();
  streams_.resize(std::max(streams_.size(), id_limit));
  for (Stream& stream : std::span{streams_}.subspan(first))
    stream.tracker.reconfigure({voters_.size(), configuration.quorum, configuration.weak_quorum()});
  peers_.resize(streams_.size());
  for (Peer& peer : peers_) peer = {.epoch = peer.epoch};
  for (Seat seat = 0; seat < voters_.size(); ++seat) peers_.at(index_of(voters_[seat])).seat = seat;
  vote_again();
}

void Voting::set_epoch(Epoch epoch) {
  if (std::exchange(epoch_, epoch) != epoch) vote_again();
}

const MacKey& Voting::key_for(MemberId peer) {
  std::optional<MacKey>& key = peers_.at(index_of(peer)).key;
  if (!key) key = mac_key(secrets_(peer), configuration_);
  return *key;
}

const ledger::Tip* Voting::find(MemberId origin, Height height) const {
  if (committed(origin).height == height) return &committed(origin);
  const Link* link = chain(origin).find(height);
  return link != nullptr ? &link->tip : nullptr;
}

void Voting::on_block(MemberId origin, const Link& link) {
  Stream& stream = at(origin);
  if (in_mind_.size() == kBlocksInMind) {
    at(in_mind_.front()).chain.forget_oldest();
    in_mind_.pop_front();
  }
  if (stream.chain.add(link)) in_mind_.push_back(origin);
  for (const auto& [seat, entry] : stream.tracker.take_kept(link.height())) check(seat, entry, link);
  advance(origin);
}

void Voting::on_synced(MemberId origin, const ledger::Tip& tip) {
  Stream& stream = at(origin);
  const Height height = std::min(tip.height, stream.chain.end().height());
  if (height <= stream.synced.height()) return;
  const Link* link = stream.chain.find(height);
  stream.synced = link != nullptr ? *link : Link{tip};
  awaits_commit_ = true;
  vote(origin);
  advance(origin);
}

void Voting::reset(MemberId origin, const Link& end) {
  Stream& stream = at(origin);
  stream = {.tracker = Tracker{stream.tracker.thresholds()}, .chain = Chain{end}};
  ready_.committed.push_back(origin);
}

// Whoever still lacks a vote for so old a block will ask.
void Voting::commit(MemberId origin, const Link& link) {
  at(origin).recalled = link.height();
  at(origin).tracker.commit(link.height());
  on_block(origin, link);
  on_synced(origin, link.tip);
}

void Voting::on_found(MemberId client, MemberId origin, const Link& link) {
  if (link.height() > at(origin).synced.height()) return;
  client == self_ ? on_block(origin, link) : answer(client, origin, link);
}

// Receivers tell an abridged height by their own ends, so it serves only while a stream grows slowly.
void Voting::vote(MemberId origin) {
  Stream& stream = at(origin);
  if (!own_seat() || stream.synced.height() <= stream.recalled) return;
  const Height growth =
      std::max(stream.synced.height() - stream.examined, stream.examined - stream.examined_before);
  writer_.vote(origin, stream.synced.tip, growth <= Entry::kHeightCycle / 2);
  ready_.has_news_for_all = true;
  stream.tracker.count(*own_seat(), Kind::kVote, stream.synced);
  advance(origin);
}

void Voting::vote_again() {
  for (std::size_t index = 0; index < streams_.size(); ++index) {
    if (streams_[index].synced.height() > streams_[index].committed.height) vote(member_at(index));
  }
}

bool Voting::write(MemberId peer, std::size_t room, Bytes& text) {
  if (writer_.has_news(peer)) writer_.write(peer, key_for(peer), epoch_, room, text);
  return !writer_.has_news(peer);
}

bool Voting::on_votes(MemberId peer, ByteView text, Instant now) {
  const std::optional<VoteFrame> frame = parse_votes(text);
  if (!frame) return false;
  Peer& sender = peers_.at(index_of(peer));
  const bool counts = sender.seat && peer != self_ && follow_epoch(sender, frame->epoch, now);
  for (const Entry& entry : frame->entries) {
    if (!counts || index_of(entry.origin) >= streams_.size()) break;
    at(entry.origin).tracker.prefetch(*sender.seat);
    __builtin_prefetch(&at(entry.origin).chain.end());
  }
  std::size_t queries = 0;
  for (const Entry& entry : frame->entries) {
    if (index_of(entry.origin) >= streams_.size()) continue;  // of a newer roster
    if (entry.kind != Kind::kQuery) {
      if (counts) hear(*sender.seat, entry);
    } else if (own_seat() && ++queries <= kQueriesMax && writer_.has_room(peer)) {
      on_query(peer, entry);
    }
  }
  return true;
}

// A node that has lost its disk counts its epochs from the beginning until it has recovered, so any other
// epoch is taken for a new start. Frames cannot be replayed.
bool Voting::follow_epoch(Peer& voter, Epoch epoch, Instant now) {
  if (epoch == voter.epoch) return true;
  if (now - voter.epoch_since < kEpochSpanMin) return false;
  voter.epoch = epoch;
  voter.epoch_since = now;
  for (Stream& stream : streams_) stream.tracker.forget(*voter.seat);
  return true;
}

void Voting::hear(Seat seat, Entry entry) {
  Stream& stream = at(entry.origin);
  const Height usual = entry.height_near(stream.chain.end().height());
  // If the commit waits for this voter, it may be far behind our end.
  if (const Height lagging = entry.height_near(stream.committed.height + Entry::kHeightCycle / 2);
      lagging < usual) {
    const Link* link = stream.chain.find(lagging);
    if (link != nullptr && check(seat, entry, *link)) return advance(entry.origin);
  }
  if (usual <= stream.committed.height) return;
  entry.height = usual;
  const Link* link = stream.chain.find(usual);
  if (link == nullptr) return stream.tracker.keep(seat, entry);
  if (check(seat, entry, *link)) advance(entry.origin);
}

bool Voting::check(Seat seat, const Entry& entry, const Link& link) {
  const MemberId voter = voters_[seat];
  const bool fits =
      entry.mac == mac_of(key_for(voter), voter, peers_[index_of(voter)].epoch, entry.kind, link.tip.hash);
  if (fits) at(entry.origin).tracker.count(seat, entry.kind, link);
  return fits;
}

void Voting::advance(MemberId origin) {
  Stream& stream = at(origin);
  const Height height = std::min(stream.tracker.committed(), stream.synced.height());
  if (height == stream.committed.height) return;
  if (const Link* link = height == stream.synced.height() ? &stream.synced : stream.chain.find(height)) {
    stream.committed = link->tip;
    ready_.committed.push_back(origin);
  }
}

Voting::Ready Voting::poll(Duration patience, Instant now) {
  if (now >= examine_at_) {
    examine_at_ = kNever;
    examine();
  }
  if (awaits_commit_ && examine_at_ == kNever) examine_at_ = now + patience;
  return std::exchange(ready_, {});
}

void Voting::examine() {
  awaits_commit_ = false;
  std::size_t asked = 0;
  for (std::size_t index = turn_, end = turn_ + streams_.size(); index < end; ++index) {
    const MemberId origin = member_at(index % streams_.size());
    Stream& stream = at(origin);
    if (stream.committed.height < stream.examined && asked++ < kQueriesMax) {
      ask(origin);
      turn_ = index_of(origin) + 1;
    }
    stream.examined_before = std::exchange(stream.examined, stream.synced.height());
    awaits_commit_ |= stream.committed.height < stream.examined;
  }
}

void Voting::ask(MemberId origin) {
  Stream& stream = at(origin);
  for (const MemberId voter : voters_) {
    if (voter != self_)
      tell(voter, {.kind = Kind::kQuery, .origin = origin, .height = stream.synced.height()});
  }
  const Height wanted = stream.tracker.committed() > stream.committed.height
                            ? stream.tracker.committed()
                            : stream.tracker.kept_below(stream.synced.height());
  if (wanted > 0) ready_.lookups.push_back({self_, origin, wanted});
}

// The asker can check only what it holds.
void Voting::on_query(MemberId peer, const Entry& query) {
  const Stream& stream = at(query.origin);
  const Height height = std::min(query.height, stream.synced.height());
  if (height == 0) return;
  if (0 < stream.committed.height && stream.committed.height < height)
    answer(peer, query.origin, {stream.committed});
  const Link* link = stream.chain.find(height);
  link != nullptr ? answer(peer, query.origin, *link)
                  : ready_.lookups.push_back({peer, query.origin, height});
}

void Voting::answer(MemberId peer, MemberId origin, const Link& link) {
  const Stream& stream = at(origin);
  const Kind kind = link.height() <= stream.committed.height ? Kind::kCommitted : Kind::kVote;
  if (!own_seat() || (kind == Kind::kVote && link.epoch != stream.synced.epoch)) return;
  tell(peer, {kind, false, origin, mac_of(key_for(peer), self_, epoch_, kind, link.tip.hash), link.height()});
}

void Voting::tell(MemberId peer, const Entry& entry) {
  if (writer_.enqueue(peer, entry)) ready_.has_news_for.push_back(peer);
}

}  // namespace tallyrun::quorum
