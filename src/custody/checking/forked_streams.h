// A fork only ends what can still commit. Up to there a stream is an ordinary one, which every member
// fetches, reads and keeps. The voters' tips may be of any history, so this asks them how far they have
// committed.
#pragma once

#include "custody/committing/commits.h"
#include "custody/keeping/keeper.h"
#include "quorum/catch_up.h"

namespace tallyrun::custody {

class ForkedStreams {
 public:
  ForkedStreams(const Context& context, Outbox& outbox, const Keeper& keeper, Replicator& replicator,
                const Commits& commits, const quorum::CatchUp& catch_up, Feed& feed)
      : context_{context},
        outbox_{outbox},
        keeper_{keeper},
        replicator_{replicator},
        commits_{commits},
        catch_up_{catch_up},
        feed_{feed} {}

  void on_reply(MemberId peer, const BranchReply& reply, Instant now);
  void tick(Instant now);

  // Some voter has committed more than this node, and the others cannot refute that.
  bool lacks_commits(MemberId origin) const;
  // Too few have answered to tell.
  bool may_lack_commits(MemberId origin) const;
  // Whether this node may leave its branch for the one that the governors have closed, though that is not
  // committed. Liars may have let a single node commit the first, so every member is asked.
  bool may_change_sides(MemberId origin);
  // Until a quorum of the voters says that it has committed as much of one, some may never be able to.
  std::vector<MemberId> with_unshared_commits() const;

 private:
  struct Answer {
    Offset committed = 0;
    Instant at = kLongAgo;
  };
  struct Survey {
    std::map<MemberId, Answer> answers;  // by voter
    Offset own = 0, due = 0;             // how far this node has committed, and is to fetch
    Instant moved_at, ask_at = kLongAgo;
    std::size_t unheard_in_touch = 0;
    // The end to which this node would change sides, and the members that have committed nothing against it.
    std::optional<ledger::Tip> wanted_end;
    std::set<MemberId> consents;
  };

  void follow(MemberId origin, Survey& survey, Instant now);
  void ask(MemberId origin, const Survey& survey, Instant now);
  bool has_all_commits(MemberId origin, const Survey& survey, Instant now) const;
  bool has_unshared_commits(MemberId origin, const Survey& survey) const;
  Offset committed_here(MemberId origin) const;
  Offset committed_elsewhere(MemberId origin, const Survey& survey) const;
  Offset within_end(MemberId origin, Offset offset) const;

  const Context& context_;
  Outbox& outbox_;
  const Keeper& keeper_;
  Replicator& replicator_;
  const Commits& commits_;
  const quorum::CatchUp& catch_up_;
  Feed& feed_;
  std::map<MemberId, Survey> surveys_;  // by origin
};

}  // namespace tallyrun::custody
