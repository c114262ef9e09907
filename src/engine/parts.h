// The engine's wiring. Each part may use only those declared before it, and tells later ones through a
// callback.
#pragma once

#include "custody/checking/census.h"
#include "custody/checking/freezes.h"
#include "custody/checking/mender.h"
#include "custody/checking/remote_damage.h"
#include "custody/committing/attester.h"
#include "custody/committing/certifier.h"
#include "custody/committing/succession.h"
#include "custody/delivering/syncer.h"
#include "custody/keeping/disks.h"
#include "custody/leaving/handover.h"
#include "custody/leaving/shortfalls.h"
#include "custody/ordering/allowances.h"
#include "custody/ordering/beginning.h"
#include "custody/ordering/orderer.h"
#include "custody/orphans/follower.h"
#include "custody/orphans/fresh_numbers.h"
#include "custody/orphans/holder.h"
#include "custody/saving/drafter.h"
#include "custody/saving/replay_point.h"
#include "custody/starting/footholds.h"
#include "custody/starting/standings.h"
#include "custody/starting/startup.h"
#include "custody/talking/rosters.h"
#include "custody/trimming/floor_signer.h"
#include "custody/trimming/floor_taker.h"
#include "custody/trimming/pins.h"
#include "custody/trimming/spread.h"
#include "custody/trimming/trimmer.h"
#include "custody/trimming/watermark_signer.h"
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
  };

  Parts(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Events listener,
        Instant now);

  // The roster in force, as the multicast needs it.
  multicast::Group group() const;

  const Events events;
  std::unique_ptr<store::Archive> archive;
  custody::OrphanFiles orphan_files;
  custody::CutLog cuts;
  multicast::Multicast multicast;
  PeerJobs peer_jobs;
  custody::Context context;
  Random random;
  const custody::Slate slate;
  custody::Outbox outbox{multicast};
  custody::Keeper keeper{context, outbox, events.on_synced};
  const bool is_first_start = keeper.latest().own.counter == 0 && !keeper.latest().own.recovering;
  custody::Disks disks{context, outbox};
  custody::LastNotes last_notes;
  custody::Downloads downloads{context, outbox, random};
  custody::Standbys standbys{context, last_notes};
  custody::Rosters rosters{context, outbox, random, downloads, standbys, events.on_roster};
  custody::RosterAgreement agreement{context};

  custody::RetryState retries{0};
  custody::Saver saver{context,
                       outbox,
                       keeper,
                       retries,
                       std::bind_front(&Parts::on_saved, this),
                       std::bind_front(&custody::Orderer::take_entry, &orderer)};
  custody::ReplayPoint replay_point{context, keeper, saver};
  custody::Triage triage{context, outbox, random, retries, saver};
  custody::Drafter drafter{context, triage, saver};
  custody::Rescuer rescuer{context, outbox, downloads, orphan_files, retries, triage};
  custody::OrphanHolder orphan_holder{context, outbox, downloads, orphan_files, rescuer};
  custody::Follower follower{context, retries, triage};
  custody::FreshNumbers fresh_numbers{context, retries};

  custody::Feed feed{*archive};
  custody::Syncer syncer{context, feed, events.on_offered};
  custody::StreamStates states{context, std::bind_front(&Parts::base_of, this),
                               std::bind_front(&custody::Replicator::wake, &replicator),
                               std::bind_front(&Parts::on_block, this)};
  custody::Lineages lineages{context, std::bind_front(&custody::Replicator::take_checked, &replicator)};
  custody::Revocations revocations{context, outbox, lineages,
                                   std::bind_front(&custody::Replicator::take_checked, &replicator)};
  custody::Replicator replicator{context,
                                 outbox,
                                 orphan_files,
                                 states,
                                 revocations,
                                 feed,
                                 std::bind_front(&Parts::on_stored, this),
                                 events.on_growth};

  custody::Floors floors{context, outbox};
  custody::PeerCopies copies{context, outbox, feed, floors};
  custody::Ages ages{context, keeper};
  custody::Checkpoints checkpoints{context,
                                   keeper,
                                   feed,
                                   floors,
                                   [this](MemberId origin) { return commits.point(origin); },
                                   std::bind_front(&Parts::checkpoint_at_end, this)};
  custody::Lists lists{context, outbox, random, downloads, last_notes};
  custody::Spread spread{context, retries, saver, floors, lists};
  custody::FloorTally floor_tally{context, agreement, lists, floors, checkpoints};
  custody::Announcements announcements{context, keeper, last_notes, lists, floors, floor_tally};
  custody::Consumers consumers{
      context,
      outbox,
      keeper,
      feed,
      replicator,
      floors,
      announcements,
      copies,
      [this](MemberId origin) -> const quorum::Chain& { return commits.voting().chain(origin); },
      std::bind_front(&custody::Orderer::needs_above, &orderer)};
  custody::WatermarkSigner watermark_signer{context,     ages,        consumers,     floors,
                                            floor_tally, checkpoints, announcements, lists};
  custody::FloorSigner floor_signer{context,     outbox,        agreement, ages,        floors,
                                    floor_tally, announcements, consumers, checkpoints, lists};
  custody::FloorTaker floor_taker{context,
                                  outbox,
                                  random,
                                  downloads,
                                  ages,
                                  consumers,
                                  announcements,
                                  floor_tally,
                                  lists,
                                  checkpoints,
                                  floors,
                                  copies,
                                  std::bind_front(&Parts::examine, this)};
  custody::Erasures erasures{context, outbox, random, keeper, floor_tally, checkpoints, copies, floors};
  custody::Pins pins{context, ages, consumers, floors, lists, checkpoints};
  custody::Absences absences{context, last_notes, floors, lists,
                             [this](MemberId origin) { return commits.point(origin); }};
  custody::Trimmer trimmer{context,
                           outbox,
                           keeper,
                           consumers,
                           ages,
                           floors,
                           states,
                           copies,
                           absences,
                           replicator,
                           feed,
                           [this](MemberId origin) { return commits.point(origin); },
                           [this](const ledger::Checkpoint& floor) { fork_detector.on_stray_floor(floor); }};

  custody::Commits commits{context,
                           outbox,
                           feed,
                           states,
                           replicator,
                           floors,
                           absences,
                           [this](const quorum::Lookup& lookup, const quorum::Link& link) {
                             signer.on_found(lookup, link);
                             standings.catch_up().on_found(lookup.origin);
                           }};
  custody::Holes holes{context, commits.record(), floors, copies, feed};
  custody::Standings standings{context, outbox, random, keeper, slate, commits, holes, feed};
  custody::Attestations attestations{context, outbox, random, keeper, commits.voting(), standings.catch_up()};
  custody::Attester attester{context,      outbox,        random,   commits.voting(),
                             attestations, announcements, consumers};
  custody::Succession succession{
      context, outbox, keeper, downloads, rosters, commits.voting(), standings.catch_up()};
  custody::Signer signer{context, commits, [this](MemberId asker, const custody::SignatureReply& reply) {
                           asker == context.self ? certifier.on_reply(asker, reply)
                                                 : outbox.send(asker, reply);
                         }};
  custody::Certifier certifier{context, outbox, random, commits, signer, floors, erasures};

  custody::Mender mender{context, outbox, random, feed, holes};
  custody::ForkedStreams forked_streams{context, outbox, keeper, replicator, commits, standings.catch_up(),
                                        feed};
  custody::Branches branches{context,
                             outbox,
                             random,
                             keeper,
                             replicator,
                             commits,
                             forked_streams,
                             standings.catch_up().handover(),
                             std::bind_front(&custody::Startup::yields, &startup)};
  custody::ForkDetector fork_detector{context, outbox,   random, keeper, replicator,
                                      commits, branches, floors, feed};
  custody::Sweeper sweeper{context, saver, replicator, commits, branches, feed};
  custody::Freezes freezes{context,    outbox,      random,     keeper,
                           last_notes, revocations, replicator, standings.catch_up(),
                           sweeper,    commits};
  custody::RemoteDamage remote_damage{context, outbox, random, replicator, floors, feed};
  custody::Census census{context, outbox, last_notes};
  custody::Footholds footholds{context, outbox, downloads, states, commits};
  custody::Shortcut shortcut{context, outbox, random, keeper, agreement, downloads, floors, feed, replicator};
  custody::Startup startup{context,   outbox,
                           keeper,    last_notes,
                           standings, commits,
                           saver,     replicator,
                           floors,    fork_detector,
                           sweeper,   retries,
                           shortcut,  std::bind_front(&Parts::on_settling, this)};
  custody::Handover handover{context, outbox, keeper,  last_notes,   standbys,
                             ages,    spread, commits, orphan_holder};
  custody::Shortfalls shortfalls{context, outbox, replicator, copies, feed};
  custody::Beginning beginning{context, rosters, floors, lists};
  custody::Standstill standstill{context, outbox, rosters, cuts};
  custody::Orderer orderer{context,  outbox,  random, downloads, saver,      commits,
                           branches, rosters, floors, ages,      standstill, cuts};
  custody::Allowances allowances{context, disks, last_notes, cuts};

  std::optional<ledger::Checkpoint> checkpoint_at_end(MemberId origin) const;
  // Of a roster that an operator offers: no block at which it would begin the order may be trimmed, and it
  // may not resume the order without a cut of this node.
  absl::Status check_start_of_order(const ledger::Roster& offered) const;

 private:
  void on_saved(const custody::Stored& stored);
  void on_stored(const custody::Stored& stored);
  void examine(const ledger::Seal& seal) { fork_detector.examine(seal); }
  // The latest checkpoint that is stored apart from the copy, and known to lie on it.
  ledger::Checkpoint base_of(MemberId origin) const;
  void on_block(MemberId origin, const ledger::Tip& tip);
  void on_settling(custody::Startup::Disk disk, Instant now);
};

}  // namespace tallyrun::engine
