// Drops the blocks that a node took before it knew a boundary, and that lie beyond it. It reads what is not
// committed of such a stream, after each new boundary and each start. Meanwhile the node does not vote there.
//
// It drops only from the first block that is refused. An earlier vote may still commit the ones before.
#pragma once

#include "custody/checking/branches.h"
#include "custody/saving/saver.h"

namespace tallyrun::custody {

class Sweeper {
 public:
  Sweeper(const Context& context, const Saver& saver, const Replicator& replicator, Commits& commits,
          Branches& branches, Feed& feed)
      : context_{context},
        saver_{saver},
        replicator_{replicator},
        commits_{commits},
        branches_{branches},
        feed_{feed} {}

  // After the commits have, and before the standings do. It holds a frozen stream likewise.
  void follow_roster();
  void tick();
  // Until the stream has thawed and is swept, readers get nothing new that is not committed, nor
  // such a batch from `first` on.
  void withhold(MemberId origin, ledger::Sequence first = UINT64_MAX);
  bool is_swept(MemberId origin) const { return !sweeps_.contains(origin); }

 private:
  struct Sweep {
    ledger::Tip sound;                    // so far it has come
    std::optional<quorum::Height> until;  // later blocks are judged as they come
  };

  void go_on(MemberId origin);
  void read_on(MemberId origin, const ledger::Tip& from);
  void hold(MemberId origin);

  const Context& context_;
  const Saver& saver_;
  const Replicator& replicator_;
  Commits& commits_;
  Branches& branches_;
  Feed& feed_;
  MemberMap<ledger::Withdrawals> known_;
  std::map<MemberId, Sweep> sweeps_;
  std::set<MemberId> reading_;
};

}  // namespace tallyrun::custody
