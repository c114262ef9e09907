// The one owner of each stream's tip, epoch and commit point. It tells quorum::Voting what the disks hold and
// what the peers say, and carries out what that decides.
//
// Nothing else truncates or halts a stream. It never gives up a committed block: it halts the stream instead.
#pragma once

#include "custody/committing/commit_record.h"
#include "custody/committing/halts.h"
#include "custody/committing/link_finder.h"
#include "custody/delivering/replicator.h"
#include "custody/state/sealed_tip.h"
#include "custody/talking/outbox.h"
#include "custody/trimming/absences.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

class Commits {
 public:
  Commits(const Context& context, Outbox& outbox, Feed& feed, const StreamStates& states,
          Replicator& replicator, const Floors& floors, const Absences& absences,
          LinkFinder::OnFound on_found)
      : context_{context},
        outbox_{outbox},
        feed_{feed},
        states_{states},
        replicator_{replicator},
        floors_{floors},
        absences_{absences},
        on_found_{std::move(on_found)} {}

  // At a start, it reads up to two blocks of each stream that may be uncommitted.
  void follow_roster();
  void on_stored(std::span<const SealedTip> blocks);
  // The node's own, which are synced too.
  void on_saved(std::span<const SealedTip> blocks);
  // The end of a copy has moved, either way.
  void on_growth(MemberId origin, const ledger::Tip& end);
  void on_synced(MemberId origin, const ledger::Tip& tip);
  // The blocks after `end` are orphans. False, and nothing changes, if one of them is committed.
  bool truncate(MemberId origin, const quorum::Link& end, Instant now);
  // The blocks after `intact` are damaged, and nobody mends them. Nothing shows that they are orphans.
  void give_up_damage(MemberId origin, const ledger::Tip& intact, Instant now);
  // The streams that have lost blocks in that way since the last call.
  std::set<MemberId> take_ruined() { return std::exchange(ruined_, {}); }
  // Others have committed another block than this node has, at or below its commit point.
  void halt(MemberId origin, Instant now);
  // At a start, if it still has those commits.
  void resume_halts(Instant now);
  // Its origin has signed two histories.
  void halt(const Fork& fork, Instant now);

  void on_votes(MemberId peer, ByteView text, Instant now);
  bool write_votes(MemberId peer, std::size_t room, bool follows_heartbeat, bool may_bundle, Bytes& text);

  void poll(Instant now);
  void tick();
  Instant next_deadline() const {
    return std::min({voting_.next_deadline(), finder_.next_deadline(), record_.next_deadline()});
  }

  // The roster's, whose voters sign certificates.
  const quorum::Configuration& configuration() const { return configuration_; }
  // Between two voters, the other's word is all that there is.
  std::size_t weak_quorum_of_others() const {
    return std::min(configuration_.weak_quorum(), context_.other_voters.size());
  }
  const quorum::Voting& voting() const { return voting_; }
  // For the standings, which say under which configuration it votes, and on which streams.
  quorum::Voting& voting() { return voting_; }
  // It lies on the copy. After a start it may for a while be below the record.
  const ledger::Tip& decided(MemberId origin) const { return decided_.of(origin); }
  // As much of that as is recorded. Clients hear of no more.
  const ledger::Tip& point(MemberId origin) const { return points_.of(origin); }
  // The streams whose points have.
  const std::vector<MemberId>& moved() const { return moved_; }
  void forget_moved() { moved_.clear(); }
  bool is_halted(MemberId origin) const { return halted_.contains(origin); }
  // Rises when a copy gives up blocks, and again when they have left the disk.
  std::uint64_t cuts() const { return voting_.cuts() + cuts_written_; }
  bool has_truncated(MemberId origin) const { return truncated_.contains(origin); }
  // Of the block at the commit point or a later one, if it came lately.
  const ledger::Seal* seal_at(MemberId origin, const ledger::Tip& tip) const;
  void look_up(const quorum::Lookup& lookup) { finder_.add(lookup); }
  CommitRecord& record() { return record_; }

 private:
  bool knows(MemberId origin) const { return index_of(origin) < voting_.id_limit(); }
  void take_up(MemberId origin);
  void find_epoch(MemberId origin);
  void find_for_voting(const quorum::Lookup& lookup);
  void on_commit(MemberId origin);
  void on_written(MemberId origin, const ledger::Tip& tip);
  void publish(MemberId origin, const ledger::Tip& tip);
  void commit_own_end();

  const Context& context_;
  Outbox& outbox_;
  Feed& feed_;
  const StreamStates& states_;
  Replicator& replicator_;
  const Floors& floors_;
  const Absences& absences_;
  const LinkFinder::OnFound on_found_;
  quorum::Configuration configuration_;
  quorum::Voting voting_{context_.self};
  CommitRecord record_{context_, std::bind_front(&Commits::on_written, this)};
  LinkFinder finder_{context_, [this](const quorum::Lookup& lookup, const quorum::Link& link) {
                       voting_.on_found(lookup.client, lookup.origin, link);
                       on_found_(lookup, link);
                     }};
  MemberMap<std::vector<SealedTip>> seals_;  // from the commit point on, so that a certificate reads no block
  MemberMap<ledger::Tip> decided_, points_;
  std::vector<MemberId> moved_;
  Halts halted_{context_};
  std::set<MemberId> truncated_;
  std::set<MemberId> truncating_;
  std::uint64_t cuts_written_ = 0;
  std::set<MemberId> giving_up_, ruined_;  // before and after the cut
  std::set<MemberId> unhashed_;            // their last blocks were damaged at the start
};

}  // namespace tallyrun::custody
