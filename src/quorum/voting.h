// One node's part in committing the streams. A voter tells every member how far it has synced each, and every
// member counts for itself, so no origin can tell two members different things.
//
// Votes may be lost, and a node may restart or lag. It then has blocks that it does not see commit, and asks
// the voters about those. So nothing is sent while nothing is uncommitted.
#pragma once

#include <functional>

#include "base/time.h"
#include "quorum/bundles.h"
#include "quorum/crash_vector.h"
#include "quorum/leeway.h"
#include "quorum/tracker.h"
#include "quorum/vote_writer.h"

namespace tallyrun::quorum {

// Asks for a block that is on the disk but no longer in mind.
struct Lookup {
  MemberId client{};  // for whom: a peer, or this node
  MemberId origin{};
  Height height = 0;

  bool operator==(const Lookup&) const = default;
};

// How long a block may stay uncommitted before a node asks: longer than it and its votes take to cross the
// network. Among many members, questions are as rare as heartbeats, lest they feed an overload.
inline Duration patience(Duration round_trip_max, Duration heartbeat) {
  return std::max(2 * round_trip_max, heartbeat / 2);
}

class Voting {
 public:
  using PairSecrets = std::function<ledger::PairSecret(MemberId peer)>;

  struct Ready {
    std::vector<MemberId> committed;  // the streams whose commit points have moved
    bool has_news_for_all = false;    // to be fetched with `write`
    std::vector<MemberId> has_news_for;
    std::vector<Lookup> lookups;  // to be answered with on_found, or dropped
  };

  explicit Voting(MemberId self) : self_{self}, writer_{self} {}
  Voting(const Voting&) = delete;
  Voting& operator=(const Voting&) = delete;

  // Members' ids are below `id_limit`, and so must all be that are passed in later.
  void add_streams(std::size_t id_limit);
  void reconfigure(const JointConfiguration& configuration, PairSecrets secrets);
  const JointConfiguration& configuration() const { return configuration_; }

  // Starts.

  // This node's own.
  void set_epoch(Epoch epoch);
  // It votes only where it is current, and for no epoch below the one that it has promised.
  void set_current(MemberId origin, bool is_current);
  // It is current on the blocks up to there, though not on the stream.
  void set_current_until(MemberId origin, Height height);
  bool has_voted(Seat seat, MemberId origin, Height height) const {
    return at(origin).tracker.has_voted(seat, height);
  }
  // Whether it knows all that it has promised that member.
  void set_intact(MemberId origin, bool is_intact) { at(origin).is_intact = is_intact; }
  // That member will open no further epoch, so the promise to it holds its last blocks up no longer.
  void set_removed(MemberId origin, bool is_removed);
  // That member has signed two histories.
  void on_forked(MemberId origin);
  // As in Tracker.
  bool presumes_word_of(MemberId origin) const { return at(origin).tracker.presumes_word(); }
  // The governors have ended that member's stream at this block.
  void set_end(MemberId origin, const ledger::Digest& block);
  // It casts no vote there meanwhile: see ledger/boundary.h.
  void set_frozen(MemberId origin, bool is_frozen);
  // Drops the promises that these members' keys no longer stand for.
  void use_keys(const ledger::NetworkId& network, Verifier verifier, std::span<const MemberId> changed);
  // As in Promises. A voter's start cancels its earlier votes.
  void grant(const Prepare& prepare, Instant now);
  void adopt(const Prepare& prepare);
  const Promises& promises() const { return promises_; }
  Leeway& leeway() { return leeway_; }
  const Leeway& leeway() const { return leeway_; }
  CrashVector::Serial last_start() const { return crash_vector_.last(); }
  // Whether it knows all that the voter knew, in that epoch, up to that number.
  bool knows_starts(MemberId voter, Epoch epoch, CrashVector::Serial last) const {
    return last == 0 || (peers_.at(index_of(voter)).epoch == epoch && crash_vector_.knows(voter, last));
  }
  // Whether what it said then still counts.
  bool stands(MemberId voter, Epoch epoch, CrashVector::Serial last) const {
    return epoch >= promises_.of(voter).epoch && knows_starts(voter, epoch, last);
  }
  // The peer is about to count an answer of this node's.
  void share_starts(MemberId peer);

  // The node's copies.

  // It follows the stream's end, or lies before it.
  void on_block(MemberId origin, const Link& link);
  void on_synced(MemberId origin, const ledger::Tip& tip);
  // The stream ends there, and all that was known of it is void: at a start or a jump.
  void reset(MemberId origin, const Link& end);
  // The blocks after that one are orphans. False, and nothing changes, if one of them is committed.
  [[nodiscard]] bool truncate(MemberId origin, const Link& end);
  // It is synced and committed, by the node's own record.
  void commit(MemberId origin, const Link& link);
  // The node has jumped to its tip on the governors' word, so it holds nothing that it could vote for.
  void abstain(MemberId origin) { at(origin).recalled = at(origin).synced.height(); }
  void on_found(MemberId client, MemberId origin, const Link& link);

  // Talking.

  // False if it is malformed.
  [[nodiscard]] bool on_votes(MemberId peer, ByteView text, Instant now);
  void on_heartbeat_sent(MemberId peer) { writer_.on_heartbeat(peer); }
  // False if there was no room for all. Bundles save bytes, but wait for the last of their blocks.
  bool write(MemberId peer, std::size_t room, Bytes& text, bool may_bundle = true);

  // It asks about blocks that have stayed uncommitted for `patience`.
  [[nodiscard]] Ready poll(Duration patience, Instant now);
  Instant next_deadline() const { return std::min(examine_at_, bundles_.next_deadline()); }

  std::size_t id_limit() const { return streams_.size(); }
  const Chain& chain(MemberId origin) const { return at(origin).chain; }
  // Null unless that block is in mind.
  const ledger::Tip* find(MemberId origin, Height height) const;
  // The last block that is both committed and synced here.
  const ledger::Tip& committed(MemberId origin) const { return at(origin).committed; }
  const Link& synced(MemberId origin) const { return at(origin).synced; }
  // The sum of those heights.
  Height synced_in_all() const { return synced_in_all_; }
  // How often a copy has given up synced blocks, and got no higher for it.
  std::uint64_t cuts() const { return cuts_; }
  // What stands for that block in a vote between this node and the peer, one of which is the voter.
  Mac mac_with(MemberId peer, MemberId voter, Epoch epoch, const ledger::Digest& block);

 private:
  struct Stream {
    Tracker tracker;
    Chain chain;
    Link synced;
    ledger::Tip committed;
    std::optional<ledger::Digest> end;
    bool is_current = false, is_removed = false, is_frozen = false, is_intact = false;
    bool is_asked_about = false;  // since the last examination, and its commit point has not moved
    Height current_until = 0;
    Height recalled = 0;                       // needs no vote
    Height examined = 0, examined_before = 0;  // what was synced at the last two examinations
  };
  struct Peer {
    std::optional<Seat> seat;
    std::optional<MacKey> key;
    Epoch epoch = 0;
    Instant epoch_since = kLongAgo;
  };

  const Stream& at(MemberId origin) const { return streams_.at(index_of(origin)); }
  Stream& at(MemberId origin) { return streams_.at(index_of(origin)); }
  std::optional<Seat> own_seat() const { return peers_.at(index_of(self_)).seat; }
  const MacKey& key_for(MemberId peer);

  bool may_vote(MemberId origin, const Link& link) const;
  void vote(MemberId origin);
  void retract(MemberId origin);
  void vote_again();
  void on_promised(MemberId member, Epoch before);
  void cancel_votes(MemberId voter);
  [[nodiscard]] bool counts(MemberId voter, const VoteFrame& frame, Instant now);
  [[nodiscard]] bool follow_epoch(MemberId voter, Epoch epoch, Instant now);
  void hear(Seat seat, Entry entry);
  void hear_bundle(MemberId voter, std::span<Entry> bundle, Instant now);
  Bundles::Outcome count_bundle(MemberId voter, std::span<const Entry> bundle);
  bool check(Seat seat, const Entry& entry, const Link& link);
  bool takes_one_word() const;
  void advance(MemberId origin);

  void examine();
  void ask_about_overdue();
  void ask(MemberId origin);
  void on_query(MemberId peer, const Entry& query);
  void answer(MemberId peer, MemberId origin, const Link& link);
  void tell(MemberId peer, const Entry& entry);

  const MemberId self_;
  Epoch epoch_ = 0;
  JointConfiguration configuration_;
  Promises promises_;
  Leeway leeway_;
  CrashVector crash_vector_{promises_};
  PairSecrets secrets_;
  std::vector<Stream> streams_;
  std::vector<Peer> peers_;
  std::deque<MemberId> in_mind_;  // the origins of the chains' blocks, the oldest first
  Height synced_in_all_ = 0;
  std::uint64_t cuts_ = 0;
  VoteWriter writer_;
  Bundles bundles_{std::bind_front(&Voting::count_bundle, this)};
  Ready ready_;
  bool awaits_commit_ = false;
  Instant examine_at_ = kNever;
  std::deque<MemberId> overdue_;  // at the last examination, and not asked about yet
  std::size_t queries_open_ = 0;
  std::size_t turn_ = 0;
};

}  // namespace tallyrun::quorum
