#include "quorum/voting.h"

namespace tallyrun::quorum {
namespace {

using Kind = Entry::Kind;

// Of all streams together: ten seconds of sixty saturated members, in 600 kB.
constexpr std::size_t kBlocksInMind = 8192;
// Unanswered at once. Each may draw two answers.
constexpr std::size_t kQueriesMax = VoteWriter::kQueuedMax / 2;
// A voter's start costs a visit to every stream.
constexpr Duration kEpochSpanMin = 100ms;

}  // namespace

void Voting::add_streams(std::size_t id_limit) {
  streams_.resize(std::max(streams_.size(), id_limit), {Tracker{configuration_}, Chain{}});
  peers_.resize(streams_.size());
}

void Voting::reconfigure(const JointConfiguration& configuration, PairSecrets secrets) {
  secrets_ = std::move(secrets);
  const JointConfiguration before = std::exchange(configuration_, configuration);
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    peers_[index] = {.seat = configuration_.seat_of(member_at(index)), .epoch = peers_[index].epoch};
    streams_[index].tracker.on_reconfigured(before);
    advance(member_at(index));
  }
  crash_vector_.set_voters(configuration_.voters);
  vote_again();
}

void Voting::set_epoch(Epoch epoch) {
  if (std::exchange(epoch_, epoch) != epoch) vote_again();
}

void Voting::set_current(MemberId origin, bool is_current) {
  if (std::exchange(at(origin).is_current, is_current) == is_current) return;
  is_current ? vote(origin) : retract(origin);
}

void Voting::set_current_until(MemberId origin, Height height) {
  if (std::exchange(at(origin).current_until, height) == height || at(origin).is_current) return;
  height > 0 ? vote(origin) : retract(origin);
}

void Voting::retract(MemberId origin) {
  writer_.retract(origin);
  if (own_seat()) at(origin).tracker.forget(*own_seat());
}

void Voting::set_removed(MemberId origin, bool is_removed) {
  if (std::exchange(at(origin).is_removed, is_removed) != is_removed) vote(origin);
}

void Voting::on_forked(MemberId origin) {
  at(origin).tracker.presume_votes_of(origin);
  advance(origin);
}

// The voters of a forked stream may now change sides, so no vote that was withheld may complete another
// history.
void Voting::set_end(MemberId origin, const ledger::Digest& block) {
  Stream& stream = at(origin);
  if (std::exchange(stream.end, block) == block || !stream.tracker.is_forked()) return;
  for (Seat seat = 0; seat < configuration_.voters.size(); ++seat) stream.tracker.forget(seat);
  writer_.retract(origin);
  vote(origin);
}

void Voting::set_frozen(MemberId origin, bool is_frozen) {
  if (std::exchange(at(origin).is_frozen, is_frozen) != is_frozen) vote(origin);
}

void Voting::use_keys(const ledger::NetworkId& network, Verifier verifier,
                      std::span<const MemberId> changed) {
  promises_.use(network, std::move(verifier));
  for (const MemberId member : changed) {
    if (promises_.drop_if_unsigned(member)) cancel_votes(member);
  }
}

void Voting::grant(const Prepare& prepare, Instant now) {
  const Epoch before = promises_.of(prepare.member).epoch;
  if (promises_.grant(prepare, now)) on_promised(prepare.member, before);
}

void Voting::adopt(const Prepare& prepare) {
  const Epoch before = promises_.of(prepare.member).epoch;
  if (promises_.adopt(prepare)) on_promised(prepare.member, before);
}

void Voting::on_promised(MemberId member, Epoch before) {
  at(member).is_intact ? leeway_.on_promised(promises_.of(member), before, committed(member).height)
                       : leeway_.forget(member);
  crash_vector_.on_start(member);
  const Epoch epoch = promises_.of(member).epoch;
  if (Peer& peer = peers_.at(index_of(member)); peer.epoch < epoch) {
    peer.epoch = epoch;
    cancel_votes(member);
  }
}

void Voting::cancel_votes(MemberId voter) {
  crash_vector_.on_epoch(voter);
  bundles_.forget(voter);
  if (const std::optional<Seat> seat = peers_.at(index_of(voter)).seat) {
    for (Stream& stream : streams_) stream.tracker.forget(*seat);
  }
}

const MacKey& Voting::key_for(MemberId peer) {
  std::optional<MacKey>& key = peers_.at(index_of(peer)).key;
  if (!key) key = mac_key(secrets_(peer), configuration_.digest);
  return *key;
}

Mac Voting::mac_with(MemberId peer, MemberId voter, Epoch epoch, const ledger::Digest& block) {
  return mac_of(key_for(peer), voter, epoch, Kind::kVote, block);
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
  if (stream.synced.epoch == 0 && link.epoch > 0 && stream.synced.tip.hash == link.tip.hash) {
    stream.synced.epoch = link.epoch;
    vote(origin);
  }
  bundles_.on_block();
  for (const auto& [seat, entry] : stream.tracker.take_kept(link.height())) check(seat, entry, link);
  advance(origin);
}

void Voting::on_synced(MemberId origin, const ledger::Tip& tip) {
  Stream& stream = at(origin);
  const Height height = std::min(tip.height, stream.chain.end().height());
  if (height <= stream.synced.height()) return;
  const Link* link = stream.chain.find(height);
  synced_in_all_ -= stream.synced.height();
  stream.synced = link != nullptr ? *link : Link{tip};
  synced_in_all_ += stream.synced.height();
  awaits_commit_ = true;
  vote(origin);
  advance(origin);
}

void Voting::reset(MemberId origin, const Link& end) {
  Stream& stream = at(origin);
  synced_in_all_ -= stream.synced.height();
  if (stream.synced.height() >= std::max<Height>(end.height(), 1)) ++cuts_;
  stream.tracker.clear();
  stream = {.tracker = stream.tracker,
            .chain = Chain{end},
            .end = stream.end,
            .is_current = stream.is_current,
            .is_removed = stream.is_removed,
            .is_frozen = stream.is_frozen,
            .is_intact = stream.is_intact};
  writer_.retract(origin);
  ready_.committed.push_back(origin);
}

bool Voting::truncate(MemberId origin, const Link& end) {
  if (end.height() < at(origin).tracker.committed()) return false;
  const ledger::Tip committed = at(origin).committed, synced = at(origin).synced.tip;
  reset(origin, end);
  if (committed.height > 0) commit(origin, {committed});
  on_synced(origin, synced.height < end.height() ? synced : end.tip);
  return true;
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

bool Voting::may_vote(MemberId origin, const Link& link) const {
  const Stream& stream = at(origin);
  const bool abstains =
      stream.synced.height() == stream.recalled && stream.recalled > stream.tracker.committed();
  const bool is_current = stream.is_current || (link.height() > 0 && link.height() <= stream.current_until);
  const bool is_unpromised =
      link.epoch == stream.synced.epoch && (stream.is_removed || link.epoch >= promises_.of(origin).epoch);
  const bool is_given_up = stream.tracker.is_forked() && stream.end && stream.end != link.tip.hash;
  return own_seat() && is_current && !stream.is_frozen && !abstains && !is_given_up &&
         (is_unpromised || leeway_.allows(origin, link.rank()));
}

// Receivers tell an abridged height by their own ends, so it serves only while a stream grows slowly.
void Voting::vote(MemberId origin) {
  Stream& stream = at(origin);
  if (!may_vote(origin, stream.synced) || stream.synced.height() <= stream.recalled) return;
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

bool Voting::write(MemberId peer, std::size_t room, Bytes& text, bool may_bundle) {
  const auto has_news = [&] { return writer_.has_news(peer) || crash_vector_.has_news(peer); };
  if (!has_news()) return true;
  const bool has_votes = own_seat() && writer_.has_news(peer);
  if (std::optional<VoteFrame> frame =
          crash_vector_.begin_frame(peer, key_for(peer), epoch_, has_votes, room))
    writer_.write(peer, key_for(peer), *std::move(frame), room, may_bundle, text);
  return !has_news();
}

void Voting::share_starts(MemberId peer) {
  crash_vector_.probe(peer);
  ready_.has_news_for.push_back(peer);
}

bool Voting::on_votes(MemberId peer, ByteView text, Instant now) {
  std::optional<VoteFrame> frame = parse_votes(text);
  if (!frame) return false;
  const Peer& sender = peers_.at(index_of(peer));
  const bool had_news = crash_vector_.has_news(peer);
  if (frame->acknowledged) crash_vector_.on_acknowledged(peer, *frame->acknowledged);
  const bool is_counted = sender.seat && peer != self_ && counts(peer, *frame, now);
  if (!had_news && crash_vector_.has_news(peer)) ready_.has_news_for.push_back(peer);
  for (const Entry& entry : frame->entries) {
    if (!is_counted || index_of(entry.origin) >= streams_.size()) break;
    at(entry.origin).tracker.prefetch(*sender.seat);
    __builtin_prefetch(&at(entry.origin).chain.end());
  }
  std::size_t queries = 0;
  for (Entry& entry : frame->entries) {
    if (entry.bundle != 1) {
      if (is_counted && entry.bundle > 0) hear_bundle(peer, {&entry, entry.bundle}, now);
    } else if (index_of(entry.origin) >= streams_.size()) {
      continue;  // of a newer roster
    } else if (entry.kind == Kind::kUnbundle) {
      writer_.unbundle(peer);
      ready_.has_news_for.push_back(peer);
    } else if (entry.kind != Kind::kQuery) {
      if (is_counted) hear(*sender.seat, entry);
    } else if (own_seat() && ++queries <= kQueriesMax && writer_.has_room(peer)) {
      on_query(peer, entry);
    }
  }
  return true;
}

bool Voting::counts(MemberId voter, const VoteFrame& frame, Instant now) {
  const auto learn = [this](const Prepare& start) {
    adopt(start);
    return promises_.of(start.member).epoch >= start.epoch;
  };
  // The frame may itself tell of a later start of its sender.
  return follow_epoch(voter, frame.epoch, now) &&
         crash_vector_.on_frame(voter, key_for(voter), frame, learn, now) &&
         frame.epoch == peers_[index_of(voter)].epoch;
}

// Only a signed start rules the lower epochs out: no quorum may have promised one that a frame names.
bool Voting::follow_epoch(MemberId voter, Epoch epoch, Instant now) {
  Peer& peer = peers_[index_of(voter)];
  if (epoch == peer.epoch) return true;
  if (epoch < promises_.of(voter).epoch || now - peer.epoch_since < kEpochSpanMin) return false;
  peer.epoch = epoch;
  peer.epoch_since = now;
  cancel_votes(voter);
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

void Voting::hear_bundle(MemberId voter, std::span<Entry> bundle, Instant now) {
  if (index_of(bundle.back().origin) >= streams_.size()) return tell(voter, {.kind = Kind::kUnbundle});
  for (Entry& vote : bundle) vote.height = vote.height_near(chain(vote.origin).end().height());
  bundles_.add(voter, bundle, now);
}

Bundles::Outcome Voting::count_bundle(MemberId voter, std::span<const Entry> bundle) {
  const Peer& peer = peers_[index_of(voter)];
  const auto is_needed = [&](const Entry& vote) { return vote.height > committed(vote.origin).height; };
  if (!peer.seat || std::ranges::none_of(bundle, is_needed)) return Bundles::Outcome::kSettled;
  std::array<const Link*, Entry::kBundleMax> links{};
  for (std::size_t index = 0; index < bundle.size(); ++index) {
    links[index] = chain(bundle[index].origin).find(bundle[index].height);
    if (links[index] == nullptr) return Bundles::Outcome::kLacksBlock;
  }
  Mac mac = 0;
  for (const Link* link : std::span{links}.first(bundle.size()))
    mac ^= mac_with(voter, voter, peer.epoch, link->tip.hash);
  if (mac != bundle.front().mac) return Bundles::Outcome::kMisfit;
  for (std::size_t index = 0; index < bundle.size(); ++index) {
    at(bundle[index].origin).tracker.count(*peer.seat, Kind::kVote, *links[index]);
    advance(bundle[index].origin);
  }
  return Bundles::Outcome::kSettled;
}

bool Voting::check(Seat seat, const Entry& entry, const Link& link) {
  const MemberId voter = configuration_.voters[seat];
  const bool fits =
      entry.mac == mac_of(key_for(voter), voter, peers_[index_of(voter)].epoch, entry.kind, link.tip.hash);
  if (!fits) return false;
  Tracker& tracker = at(entry.origin).tracker;
  tracker.count(seat, entry.kind, link);
  if (entry.kind == Kind::kCommitted && takes_one_word()) tracker.commit(link.height());
  return true;
}

// With a quorum of two among three, a voter may hear only one other, and none may be faulty.
bool Voting::takes_one_word() const {
  return own_seat() && configuration_.sets.size() == 1 && configuration_.voters.size() == 3 &&
         configuration_.sets.back().quorum == 2;
}

void Voting::advance(MemberId origin) {
  Stream& stream = at(origin);
  const Height height = std::min(stream.tracker.committed(), stream.synced.height());
  if (height == stream.committed.height) return;
  if (const Link* link = height == stream.synced.height() ? &stream.synced : stream.chain.find(height)) {
    stream.committed = link->tip;
    if (std::exchange(stream.is_asked_about, false)) --queries_open_;
    ready_.committed.push_back(origin);
  }
}

Voting::Ready Voting::poll(Duration patience, Instant now) {
  for (const MemberId voter : bundles_.poll(patience, now)) tell(voter, {.kind = Kind::kUnbundle});
  if (now >= examine_at_) {
    examine_at_ = kNever;
    examine();
  }
  ask_about_overdue();
  if (awaits_commit_ && examine_at_ == kNever) examine_at_ = now + patience;
  return std::exchange(ready_, {});
}

void Voting::examine() {
  awaits_commit_ = false;
  overdue_.clear();
  queries_open_ = 0;
  for (std::size_t index = turn_, end = turn_ + streams_.size(); index < end; ++index) {
    const MemberId origin = member_at(index % streams_.size());
    Stream& stream = at(origin);
    if (stream.committed.height < stream.examined) overdue_.push_back(origin);
    stream.is_asked_about = false;
    stream.examined_before = std::exchange(stream.examined, stream.synced.height());
    awaits_commit_ |= stream.committed.height < stream.examined;
  }
}

// Each answer makes room for another query. So a node that has missed the votes on a thousand streams needs a
// few round trips, while voters that are too busy to answer are asked no more until the next examination.
void Voting::ask_about_overdue() {
  for (; queries_open_ < kQueriesMax && !overdue_.empty(); overdue_.pop_front()) {
    Stream& stream = at(overdue_.front());
    if (stream.committed.height >= stream.examined_before) continue;
    ask(overdue_.front());
    stream.is_asked_about = true;
    ++queries_open_;
    turn_ = index_of(overdue_.front()) + 1;
  }
}

void Voting::ask(MemberId origin) {
  Stream& stream = at(origin);
  for (const MemberId voter : configuration_.voters) {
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
  if (!own_seat() || (kind == Kind::kVote && !may_vote(origin, link))) return;
  tell(peer, {kind, false, origin, mac_of(key_for(peer), self_, epoch_, kind, link.tip.hash), link.height()});
}

void Voting::tell(MemberId peer, const Entry& entry) {
  if (writer_.enqueue(peer, entry)) ready_.has_news_for.push_back(peer);
}

}  // namespace tallyrun::quorum
