// Recent checkpoints of the others' streams, for an origin that comes back with an empty disk: see
// shortcut.h. They lie at the multiples of one height, so that all members have the same.
#pragma once

#include "custody/committing/commits.h"
#include "custody/talking/downloads.h"

namespace tallyrun::custody {

class Footholds {
 public:
  Footholds(const Context& context, Outbox& outbox, Downloads& downloads, const StreamStates& states,
            const Commits& commits)
      : context_{context}, outbox_{outbox}, downloads_{downloads}, states_{states}, commits_{commits} {}

  // The copy goes on with this block, whatever it has had in its place.
  void on_block(MemberId origin, const ledger::Tip& tip);
  void on_query(MemberId origin);
  // False unless it is for one of them.
  [[nodiscard]] bool serve(MemberId peer, const FragmentRequest& request);

 private:
  std::vector<const ledger::Checkpoint*> offered(MemberId origin) const;

  const Context& context_;
  Outbox& outbox_;
  Downloads& downloads_;
  const StreamStates& states_;
  const Commits& commits_;
  MemberMap<std::vector<ledger::Checkpoint>> noted_;  // the oldest first
};

}  // namespace tallyrun::custody
