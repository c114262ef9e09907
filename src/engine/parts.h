// The engine's wiring. Each part may use only those declared before it, and tells later ones through a
// callback.
#pragma once

#include "custody/checking/buried_blocks.h"
#include "custody/checking/census.h"
#include "custody/checking/dead_ends.h"
#include "custody/checking/hearings.h"
#include "custody/checking/mender.h"
#include "custody/checking/remote_damage.h"
#include "custody/committing/certifier.h"
#include "custody/delivering/syncer.h"
#include "custody/keeping/disks.h"
#include "custody/leaving/handover.h"
#include "custody/leaving/retrieval.h"
#include "custody/saving/drafter.h"
#include "custody/starting/recollection.h"
#include "custody/starting/standings.h"
#include "custody/starting/startup.h"
#include "custody/talking/rosters.h"
#include "custody/trimming/checkpointer.h"
#include "custody/trimming/releaser.h"
#include "custody/trimming/trimmer.h"
#include "engine/engine.h"
#include "engine/peer_jobs.h"

namespace tallyrun::engine {

struct Parts {
  // What parts tell whoever coordinates them.
  struct Events {
    std::function<void()> on_synced;
    custody::Rosters::OnChange on_roster;
    std::function<void(MemberId origin, const ledger::Tip& end)> on_growth;
    custody::Syncer::OnOffered on_offered;
    custody::ForkDetector::OnContradiction on_contradiction;
    custody::Hearings::OnFork on_fork;
  };

  Parts(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Events listener,
        Instant now);

  // The roster in force, as the multicast needs it.
  multicast::Group group() const;
  // The disk may have forgotten what the node has promised its consumers, and the keepers.
  void doubt_holds(const std::set<custody::ConsumerTag>& remembered, Instant now);

  const Events events;
  std::unique_ptr<store::Archive> archive;
  multicast::Multicast multicast;
  PeerJobs peer_jobs;
  custody::Context context;
  Random random;
  custody::Outbox outbox{multicast};
  custody::Keeper keeper{context, outbox, events.on_synced};
  custody::Continuity continuity;
  const bool is_first_start = keeper.latest().own.counter == 0 && !keeper.latest().own.recovering;
  custody::Disks disks{context, outbox};
  custody::LastNotes last_notes;
  custody::Downloads downloads{context, outbox, random};
  custody::Rosters rosters{context, outbox, random, downloads, events.on_roster};
  custody::RosterAgreement agreement{context};

  custody::RetryState retries{0};
  custody::Saver saver{context, outbox, retries, std::bind_front(&custody::Commits::on_saved, &commits)};
  custody::SharedIds shared_ids{context, keeper};
  custody::Triage triage{context, outbox, random, retries, shared_ids, saver};
  custody::Drafter drafter{context, triage, saver};

  custody::Feed feed{*archive};
  custody::Syncer syncer{context, feed, events.on_offered};
  custody::StreamStates states{context, [this](MemberId origin) { return floors.base(origin); },
                               std::bind_front(&custody::Replicator::wake, &replicator)};
  custody::IncarnationEnds incarnation_ends{context, outbox,
                                            std::bind_front(&custody::Replicator::wake, &replicator)};
  custody::Lineages lineages{context, std::bind_front(&custody::Revocations::on_traced, &revocations)};
  custody::Vouching vouching{context};
  custody::Revocations revocations{
      context,  outbox,   keeper,
      vouching, lineages, std::bind_front(&custody::Replicator::take_checked, &replicator)};
  custody::Replicator replicator{
      context,         outbox,      keeper,   states, incarnation_ends,
      lineages,        revocations, vouching, feed,   std::bind_front(&custody::Commits::on_stored, &commits),
      events.on_growth};
  custody::Fences fences{context, keeper, last_notes, agreement, replicator};

  custody::Floors floors{context, outbox};
  custody::Keepers keepers{context, outbox};
  custody::Spread spread{context, retries, saver, floors, keepers};
  custody::Ages ages{context, keeper};
  custody::Releases releases{context, keeper, floors};
  custody::Consumers consumers{context, outbox, keeper, releases};
  custody::FloorFetcher floor_fetcher{context,  outbox,  downloads, agreement,
                                      releases, keepers, floors,    std::bind_front(&Parts::examine, this)};
  custody::Checkpointer checkpointer{context,   random, keeper,   saver,   spread,
                                     consumers, ages,   releases, keepers, floors};
  custody::Releaser releaser{context,
                             outbox,
                             {keeper, replicator, feed, consumers, ages, floor_fetcher},
                             downloads,
                             releases,
                             keepers,
                             floors,
                             std::bind_front(&Parts::examine, this)};
  custody::Trimmer trimmer{
      context,    outbox, keeper,
      consumers,  ages,   floors,
      replicator, feed,   [this](const ledger::Checkpoint& floor) { fork_detector.on_stray_floor(floor); }};

  custody::Commits commits{context, outbox, feed, replicator,
                           [this](const quorum::Lookup& lookup, const quorum::Link& link) {
                             signer.on_found(lookup, link);
                             standings.catch_up().on_found(lookup.origin);
                           }};
  custody::Standings standings{context, outbox, random, keeper, continuity, commits, feed};
  custody::Signer signer{context, commits, [this](MemberId asker, const custody::SignatureReply& reply) {
                           asker == context.self ? certifier.on_reply(asker, reply)
                                                 : outbox.send(asker, reply);
                         }};
  custody::Certifier certifier{context, outbox, random, commits, signer, floors};

  custody::Mender mender{context, outbox, random, feed};
  custody::ForkDetector fork_detector{context,
                                      outbox,
                                      random,
                                      keeper,
                                      replicator,
                                      vouching,
                                      fences,
                                      floors,
                                      floor_fetcher,
                                      feed,
                                      events.on_contradiction};
  custody::DeadEnds dead_ends{context, outbox, replicator, feed};
  custody::RemoteDamage remote_damage{context, outbox, random, replicator, floors, feed};
  custody::Census census{context, outbox, last_notes};
  custody::CutoffBook cutoffs{context, outbox, random, keeper, downloads, replicator, floors};
  custody::VoidBlocks void_blocks{context, outbox, keeper, cutoffs, lineages, replicator, feed, commits};
  custody::BuriedBlocks buried_blocks{context, outbox, keeper, cutoffs, void_blocks, replicator, feed};
  custody::Hearings hearings{context, outbox, keeper, cutoffs, void_blocks, events.on_fork};
  custody::Recollection recollection{context, keeper.latest().own};
  custody::Startup startup{context,
                           outbox,
                           random,
                           keeper,
                           continuity,
                           saver,
                           replicator,
                           fences,
                           floors,
                           fork_detector,
                           cutoffs,
                           retries,
                           std::bind_front(&Parts::on_settling, this)};
  custody::Handover handover{context, outbox, keeper, last_notes, spread};
  custody::Retrieval retrieval{context, outbox, lineages, replicator, feed};

 private:
  void examine(const ledger::Seal& seal) { fork_detector.examine(seal.origin, seal); }
  void on_settling(custody::Startup::Verdict verdict, Instant now);
};

}  // namespace tallyrun::engine
