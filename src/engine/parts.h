// The engine's wiring. Each part may use only those declared before it.
#pragma once

#include "custody/checking/mender.h"
#include "custody/delivering/catch_up.h"
#include "custody/keeping/disks.h"
#include "custody/leaving/handover.h"
#include "custody/leaving/removals.h"
#include "custody/saving/intake.h"
#include "custody/starting/lease.h"
#include "custody/starting/reminders.h"
#include "custody/starting/startup.h"
#include "custody/talking/rosters.h"
#include "custody/trimming/jumps.h"
#include "custody/trimming/trimmer.h"
#include "engine/engine.h"

namespace tallyrun::engine {

struct Parts {
  Parts(const Settings& settings, Host host, std::unique_ptr<store::Archive> opened, Instant now);

  // parts.cpp
  void follow_roster(Instant now);
  void follow_end(const ledger::Member& former, Instant now);
  void advance(Instant now);
  void tick(Instant now);
  void keep_lease(Instant now);
  void carry_out(multicast::Actions& actions, Instant now);
  void serve(const multicast::Read& read);
  void on_former_members_message(MemberId former, const custody::Message& message);
  void on_message(MemberId peer, const custody::Message& message, Instant now);
  void on_checkpoint(ByteView document, Instant now);
  void on_growth(MemberId origin, const ledger::Tip& end);
  void follow_catch_up(MemberId origin);
  void on_contradiction(const custody::Fork& fork, Instant now);
  void on_fork(const custody::Fork& fork, Instant now);
  void halt(MemberId origin, Instant now);
  custody::Lease::Rise renewal() const { return lease.renewal(context.majority_peers()); }
  Instant next_deadline() const;

  // notes.cpp
  void on_note(MemberId peer, const custody::Note& note, Instant now);
  void hurry_sync_for(MemberId origin);
  void on_first_note(MemberId peer, Instant now);
  void on_report(MemberId peer, const custody::Note& note, Instant now);
  bool is_astray(const custody::Answer& answer) const;
  void inquire_of(MemberId peer, const custody::Answer& answer, Instant now);
  void complain(MemberId peer, std::string_view what, Instant now);
  void on_late_news(MemberId peer, const custody::Note& note, Instant now);
  custody::Note note_for(MemberId peer) const;
  void post_note(MemberId peer, bool urgent);
  void post_notes();
  void on_stored(const custody::Memory& before);
  void post_headline(Instant now);
  void remind_silent_peers(Instant now);
  void choose_prompt_peers(Instant now);

  // status.cpp
  custody::State state(Instant now) const;
  bool lacks_own_roster() const { return saver.roster_version() > context.roster->version; }
  custody::Intake::Door door(Instant now) const;
  custody::Status status(Instant now) const;
  custody::StreamStatus stream_status(MemberId origin) const;
  void tell_of_absent(Instant now);
  std::vector<MemberId> catching_up_on(Instant now) const;
  std::string explain(const custody::Status& status, Instant now) const;

  std::unique_ptr<store::Archive> archive;
  multicast::Multicast multicast;
  custody::Context context;
  custody::Feed feed{*archive};
  custody::CatchUp catch_up;
  custody::RetryState retries{0};
  custody::Keeper keeper{context, [this](const custody::Memory& before) { on_stored(before); }};
  custody::Disks disks{context, [this](Instant) { post_notes(); }};
  custody::Saver saver{context, retries};
  custody::Intake intake{context, retries, saver};
  custody::StreamStates states{context, [this](MemberId origin) { return checkpoints.of(origin); },
                               [this](MemberId origin, Instant now) { replicator.restart(origin, now); }};
  custody::Replicator replicator{context, states, feed,
                                 [this](MemberId origin, const ledger::Tip& end) { on_growth(origin, end); }};
  custody::Mender mender{context, feed};
  custody::Consumers consumers{context, keeper};
  custody::Fences fences{context, keeper, replicator};
  custody::Downloads downloads{context};
  custody::Rosters rosters{context, downloads, [this](Instant now) { follow_roster(now); }};
  custody::OnFork on_evidence = [this](const custody::Fork& fork, Instant now) {
    on_contradiction(fork, now);
  };
  custody::OnMismatch on_mismatch = [this](const ledger::Seal& seal) { fork_detector.examine(seal); };
  custody::Checkpoints checkpoints{context, downloads, replicator, consumers, on_mismatch};
  custody::Ages ages{context, keeper};
  custody::Clearance clearance{context, keeper, consumers, ages, checkpoints, on_mismatch};
  custody::Jumps jumps{context, keeper, ages, clearance, checkpoints};
  custody::ForkDetector fork_detector{context, keeper, replicator, fences, checkpoints, on_evidence};
  custody::Startup startup{context, keeper, replicator, checkpoints, consumers, fork_detector, retries};
  custody::Reminders reminders;
  custody::Lease lease;
  custody::Handover handover{context};
  custody::Removals removals{context};
  custody::Spread spread{context, retries};
  custody::Trimmer trimmer{context, keeper, saver, spread, consumers, checkpoints};

  // What this node says to every peer alike.
  struct Headline {
    std::uint64_t roster_version = 0, counter = 0;
    std::optional<custody::Claim> claim;
    bool hurry = false, final = false;

    bool operator==(const Headline&) const = default;
  };
  struct Correspondent {
    Bytes note;  // the last that was posted
    bool sent_at_once = false;
    ledger::Incarnation settled_on = 0;
    bool heard = false, claims = false, hurried = false, wants_sync = false, wants_prompt = false;
  };
  Headline headline;
  std::vector<Correspondent> correspondents;  // by member
  std::vector<MemberId> prompt_peers;
  std::vector<MemberId> absent;  // as last told

  // In service: from when the start has settled.
  struct Service {
    Offset base = 0;
    Instant raise_at;
    Instant inquire_at = kLongAgo, complain_at = kLongAgo;
    bool was_leased = false;
  };
  std::optional<Service> service;
  bool first_start = keeper.latest().counter == 0 && !keeper.latest().recovering;
  bool retiring = false;
  Instant tick_at, choose_at;
  Instant awaited_at = kLongAgo;
  std::shared_ptr<const ledger::Roster> announced_roster;
};

}  // namespace tallyrun::engine
