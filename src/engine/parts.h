// The engine's wiring. Each part may use only those declared before it.
#pragma once

#include "custody/checking/mender.h"
#include "custody/delivering/catch_up.h"
#include "custody/keeping/disks.h"
#include "custody/leaving/handover.h"
#include "custody/leaving/removals.h"
#include "custody/saving/drafter.h"
#include "custody/starting/startup.h"
#include "custody/talking/rosters.h"
#include "custody/trimming/jumps.h"
#include "custody/trimming/trimmer.h"
#include "engine/engine.h"

namespace tallyrun::engine {

struct Parts {
  // What parts tell whoever coordinates them.
  struct Events {
    custody::Keeper::OnStored on_stored;
    std::function<void(Instant now)> on_synced, on_roster;
    std::function<void(MemberId origin, const ledger::Tip& end)> on_growth;
    custody::OnFork on_contradiction;
  };

  Parts(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Events listener,
        Instant now);

  // The roster in force, as the multicast needs it.
  multicast::Group group() const;

  const Events events;
  std::unique_ptr<store::Archive> archive;
  multicast::Multicast multicast;
  custody::Context context;
  custody::Feed feed{*archive};
  custody::CatchUp catch_up;
  custody::RetryState retries{0};
  custody::Keeper keeper{context, events.on_stored};
  custody::Disks disks{context, events.on_synced};
  custody::Saver saver{context, retries};
  custody::Triage triage{context, retries, saver};
  custody::Drafter drafter{context, triage, saver};
  custody::StreamStates states{context, [this](MemberId origin) { return checkpoints.of(origin); },
                               [this](MemberId origin, Instant now) { replicator.wake(origin, now); }};
  custody::IncarnationEnds incarnation_ends{
      context, [this](MemberId origin, Instant now) { replicator.wake(origin, now); }};
  custody::Replicator replicator{context, states, incarnation_ends, feed, events.on_growth};
  custody::Mender mender{context, feed};
  custody::Consumers consumers{context, keeper};
  custody::Fences fences{context, keeper, replicator};
  custody::Downloads downloads{context};
  custody::Rosters rosters{context, downloads, events.on_roster};
  custody::OnMismatch on_mismatch = [this](const ledger::Seal& seal) { fork_detector.examine(seal); };
  custody::Checkpoints checkpoints{context, downloads, replicator, consumers, on_mismatch};
  custody::Ages ages{context, keeper};
  custody::Clearance clearance{context, keeper, consumers, ages, checkpoints, on_mismatch};
  custody::Jumps jumps{context, keeper, ages, clearance, checkpoints};
  custody::ForkDetector fork_detector{context, keeper,      replicator,
                                      fences,  checkpoints, events.on_contradiction};
  custody::Startup startup{context, keeper, replicator, checkpoints, consumers, fork_detector, retries};
  custody::Handover handover{context};
  custody::Removals removals{context};
  custody::Spread spread{context, retries};
  custody::Trimmer trimmer{context, keeper, saver, spread, consumers, checkpoints};
};

}  // namespace tallyrun::engine
