// Gets this node off a branch that its stream has gone on without. Raft's leader overwrites such a tail. Here
// any member may supply the stream, so the node asks about a tip that does not commit, and drops blocks only
// if
//
//   an epoch block's proof shows them to be orphans, or
//   so many voters have committed another block in the place of the first that one of them is honest.
//
// If its own block was committed too, the fault bound was exceeded, and it halts the stream.
#pragma once

#include "base/random.h"
#include "custody/checking/forked_streams.h"
#include "quorum/handover.h"

namespace tallyrun::custody {

class Branches {
 public:
  // Whether the node's own log may be cut now. Unless a boundary is the cause, its disk is old.
  using MayCutLog = std::function<bool(bool is_disk_old, Instant now)>;

  Branches(const Context& context, Outbox& outbox, Random& random, const Keeper& keeper,
           Replicator& replicator, Commits& commits, ForkedStreams& forked, const quorum::Handover& handover,
           MayCutLog may_cut_log)
      : context_{context},
        outbox_{outbox},
        random_{random},
        keeper_{keeper},
        replicator_{replicator},
        commits_{commits},
        forked_{forked},
        handover_{handover},
        may_cut_log_{std::move(may_cut_log)} {}

  void on_query(MemberId peer, const BranchQuery& query);
  void on_reply(MemberId peer, const BranchReply& reply, Instant now);
  // Its origin has signed another in the place of that committed block. The voters say which one stands.
  void on_replaced(const BranchQuery& block, Instant now);
  // A floor does not lie on the copy, so no vote for its blocks matters any more.
  void drop_uncommitted(MemberId origin);
  // The next block lies beyond a boundary. Nothing happens if the copy is being written to.
  void drop_after(MemberId origin, const ledger::Tip& last, Instant now);
  void tick(Instant now);
  std::vector<MemberId> forked_with_unshared_commits() const { return forked_.with_unshared_commits(); }

 private:
  // About one stream, for as long as its commit point stands still.
  struct Inquiry {
    quorum::Height committed = 0;
    Instant since, ask_at = kLongAgo, probe_at = kLongAgo;
    std::map<MemberId, quorum::EpochProof>
        proofs;                   // of the few that were asked last, as far as they have come
    Landmark probe;               // a block of the copy
    std::set<MemberId> refuters;  // of that
    std::set<MemberId> gone_on;   // whose copies have an epoch that leaves out a block committed here
  };
  // A block that is committed here, and in whose place a voter holds another.
  struct Contest {
    BranchQuery query;
    std::set<MemberId> asked, refuters;
  };
  // For a job: the last block that is to stay.
  using FindEnd = std::function<absl::StatusOr<quorum::Link>()>;

  bool is_in_doubt(MemberId origin) const;
  void ask_about_tip(MemberId origin, Inquiry& inquiry, Instant now);
  void probe(MemberId origin);
  void ask_voters(const BranchQuery& query);
  void on_proof(MemberId peer, const BranchReply& reply, Inquiry& inquiry);
  bool counts(const BranchReply& refutation);
  void on_refuted(MemberId voter, const BranchQuery& query, Inquiry& inquiry, Instant now);
  bool is_overtaken(const BranchQuery& block) const;
  void contest(MemberId voter, const BranchQuery& query);
  void on_contested(MemberId voter, const BranchQuery& query, Instant now);
  bool is_weak_quorum(const std::set<MemberId>& members) const;
  // `prover` has shown the proof of an epoch that begins there.
  void truncate(MemberId origin, FindEnd find_end, std::optional<MemberId> prover = std::nullopt);
  void on_gone_on(MemberId origin, MemberId peer, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const Keeper& keeper_;
  Replicator& replicator_;
  Commits& commits_;
  ForkedStreams& forked_;
  const quorum::Handover& handover_;
  const MayCutLog may_cut_log_;
  std::map<MemberId, Inquiry> inquiries_;  // by origin
  std::map<MemberId, Contest> contests_;
  std::set<MemberId> truncating_;
  Instant contest_at_ = kLongAgo;
  std::size_t turn_ = 0;
};

}  // namespace tallyrun::custody
