#include "custody/starting/startup.h"

#include <fmt/format.h>

#include "base/struct_codec.h"
#include "custody/talking/compare.h"

namespace tallyrun::custody {
namespace {

// For members outside the quorum. What only they hold keeps its place if it comes in time, and is otherwise
// saved again.
constexpr Duration kTailPatience = 1s;
// A member calls a silent peer after three seconds, and then every two.
constexpr Duration kCallerPatience = 8s;

}  // namespace

void Startup::begin(Instant now) {
  look_at_ = now;
  began_alone_ = context_.peers.empty();
  if (context_.other_voters.empty() && memory_.latest().epoch == 0 && standings_.may_be_image())
    alone_from_ = now + kCallerPatience;
  if (recovering())
    outbox_.warn("recovery", "the disk is empty, old or damaged: fetching this node's own stream");
}

void Startup::doubt(std::string_view why, Instant now) {
  is_only_cut_ = false;
  if (std::exchange(memory_.change(now).recovering, true)) return;
  outbox_.warn("recovery", std::string{why});
  replay_.forget();
  if (!is_settled_) return;
  standings_.catch_up().outbid(epoch_);
  unsettle(now);
}

void Startup::unsettle(Instant now) {
  if (std::exchange(is_settled_, false)) replay_.forget();
  in_touch_since_ = current_since_ = kNever;
  look_at_ = now;
}

bool Startup::yields(bool is_disk_old, Instant now) {
  if (!recovering()) {
    doubt("the stream goes on without this disk's last blocks", now);
    is_only_cut_ = !is_disk_old;
  }
  replay_.forget();
  confirmed_floor_.reset();
  return memory_.stored().recovering && saver_.idle();
}

absl::Status Startup::declare_current() {
  if (!has_no_past() || standings_.catch_up().standing(context_.self) != quorum::Standing::kCurrent)
    return standings_.declare_current();
  begins_anew_ = true;
  if (standings_.is_alone_and_unproven()) return standings_.declare_current();
  return absl::OkStatus();
}

bool Startup::rest() {
  if (!saver_.idle() || !replay_.has_reached(end().offset)) return false;
  saver_.begin(std::max(epoch_, replay_.seal().incarnation), {end(), replay_.seal()}, replay_.last_sound());
  return true;
}

void Startup::poll(Instant now) {
  if (std::exchange(epoch_, standings_.catch_up().epoch()) != standings_.catch_up().epoch()) unsettle(now);
  look_for_doubt(now);
  if (now >= next_deadline()) {
    look_at_ = now + context_.periods.hurried();
    if (saver_.idle()) catch_up(now);
  }
  // A full disk may refuse it, until the node has trimmed.
  if (is_settled_ && !is_stopped_ && saver_.saved().height < opens_at_ && saver_.idle() && !saver_.failed() &&
      !saver_.disk_full(now))
    saver_.open_epoch(proof_);
}

// Only what the node has signed itself counts, so no member can make it doubt a disk that is current.
void Startup::look_for_doubt(Instant now) {
  if (standings_.is_disk_old() && !std::exchange(was_disk_old_, true))
    doubt("this node has run further than its disk knows", now);
  if (std::exchange(grew_at_, replicator_.grew_at(context_.self)) != replicator_.grew_at(context_.self))
    doubt("a member holds more of this node's stream than its disk does", now);
  // After a fork it may be the other history's, which says nothing about this disk.
  const std::uint64_t floor_height = memory_.keeper().has_forked(context_.self) ? 0 : floor().tip.height;
  if (std::exchange(floor_seen_, floor_height) != floor_height && floor_height > end().height)
    doubt("the floor of this node's stream lies beyond its log", now);
}

void Startup::catch_up(Instant now) {
  if (in_touch_since_ == kNever && count_heard(context_.other_voters) >= context_.quorum_peers)
    in_touch_since_ = now;
  const bool is_halted = memory_.keeper().has_forked(context_.self) || commits_.is_halted(context_.self);
  if (!is_halted && does_anybody_hold_more()) {
    if (!shortcut_.lets_fetch(now)) return;
    replicator_.set_open(context_.self, true, now);
  }
  if (!replicator_.idle(context_.self)) return;
  if (!is_halted && ends_in_lost_entries()) give_up_damaged_end();
  if (!stands_on_floor()) {
    // After a fork it may never, and a log that is whole can answer retries without one.
    if (is_halted && context_.archive.extent(context_.self).begin.offset == 0)
      std::ignore = replay_.advance({}, end().offset, now);
    return;
  }
  if (!replay_.advance(replay_from(), end().offset, now) || is_halted) return;
  const quorum::Rank last{replay_.seal().incarnation, end().height};
  standings_.catch_up().outbid(last.epoch);
  standings_.catch_up().keep_only(last);
  if (standings_.catch_up().standing(context_.self) != quorum::Standing::kCurrent || awaits_tails(now) ||
      has_no_past() || awaits_callers(now) || standings_.is_alone_and_unproven())
    return;
  // Only a recovery may cut the log at a boundary, and settling would end it.
  if (!sweeper_.is_swept(context_.self)) return;
  if (const std::optional<quorum::EpochProof> proof = standings_.catch_up().prove_epoch(last))
    settle(*proof, now);
}

// Mending begins at the end. With the order, that is mostly a block without batches, and perhaps no voter has
// it. If one of them that is honest has all the batches, nothing is left for an operator to save.
bool Startup::ends_in_lost_entries() const {
  const quorum::CatchUp& catch_up = standings_.catch_up();
  if (!catch_up.has_heard_enough_with({}) || catch_up.end_named() >= end().offset || !is_log_damaged())
    return false;
  const auto has_all = [&](MemberId voter) { return notes_.of(voter).held == ledger::Reach::at(end()); };
  const std::size_t enough = std::min(context_.roster->weak_quorum(), context_.other_voters.size());
  return enough > 0 && std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, has_all), enough);
}

// It goes on as from a backup, and gives up no intact byte.
void Startup::give_up_damaged_end() {
  if (std::exchange(is_giving_up_, true)) return;
  context_.run(
      Executor::kOriginLog,
      [&context = context_] { return before_damaged_end(context.archive, context.self); },
      [this](const std::optional<ledger::Tip>& intact, Instant now) {
        is_giving_up_ = false;
        if (!intact || is_settled_ || !ends_in_lost_entries() || !replicator_.idle(context_.self)) return;
        doubt("the damaged end of its log has no batch that its peers lack: fetching theirs instead", now);
        if (yields(/*is_disk_old=*/true, now)) commits_.give_up_damage(context_.self, *intact, now);
      });
}

bool Startup::does_anybody_hold_more() const {
  const ledger::Tip own = end();
  return std::max(standings_.catch_up().end_named(), floor().tip.offset) > own.offset ||
         std::ranges::any_of(context_.peers,
                             [&](MemberId peer) { return notes_.of(peer).held.next > own.next_sequence; });
}

std::size_t Startup::count_heard(std::span<const MemberId> peers) const {
  return static_cast<std::size_t>(
      std::ranges::count_if(peers, [&](MemberId peer) { return notes_.of(peer).held.next > 0; }));
}

// A liar can keep a block underway, so that counts for a lease. The silent have had their second while the
// node caught up.
bool Startup::awaits_tails(Instant now) {
  current_since_ = std::min(current_since_, now);
  const Duration waited = now - std::max(current_since_, grew_at_);
  if (does_anybody_hold_more())
    return waited < (replicator_.is_underway(context_.self, now) || !replicator_.can_judge(context_.self)
                         ? context_.periods.lease()
                         : kTailPatience);
  return !standings_.was_proven() && now - std::min(in_touch_since_, current_since_) < kTailPatience &&
         count_heard(context_.peers) < context_.peers.size();
}

// The only voter of its roster needs nobody's answer. But on an image, that roster may be long past.
bool Startup::awaits_callers(Instant now) const { return context_.other_voters.empty() && now < alone_from_; }

// Nobody remembers this node, and nobody would if it had a past. Its roster may even be too old to name those
// who do.
bool Startup::has_no_past() const {
  if (is_old_and_alone()) return !begins_anew_;
  return recovering() && memory_.latest().epoch == 0 && end().height == 0 && !begins_anew_ &&
         !standings_.catch_up().has_forgotten_start() &&
         std::ranges::none_of(context_.peers, [&](MemberId peer) { return notes_.of(peer).is_witness; });
}

// Its floor must be stored, and lie on its log.
bool Startup::stands_on_floor() {
  const ledger::Tip& tip = floor().tip;
  // It lies in the hole, or at its beginning. Both are committed, so they are of one history.
  if (const ledger::Checkpoint* foothold = shortcut_.taken();
      foothold != nullptr && foothold->tip.may_follow(tip) && !floors_.is_ordered(context_.self))
    return floors_.stored(context_.self).tip == tip &&
           tip.height >= context_.archive.extent(context_.self).begin.height;
  if (confirmed_floor_ != Landmark::at(tip) && !std::exchange(is_confirming_, true)) {
    context_.run(
        Executor::kOriginLog,
        [&context = context_, tip] { return compare(context.archive, context.self, Landmark::at(tip)); },
        [this, tip](Comparison comparison, Instant) {
          is_confirming_ = false;
          if (comparison == Comparison::kAgrees) confirmed_floor_ = Landmark::at(tip);
          if (comparison == Comparison::kDiffers) fork_detector_.on_stray_floor(floor());
        });
  }
  return floors_.stored(context_.self).tip == tip && confirmed_floor_ == Landmark::at(tip) &&
         tip.height >= context_.archive.extent(context_.self).begin.height;
}

// A disk that is trusted may know of a later point than the floor.
const ledger::Checkpoint& Startup::replay_from() const {
  const ledger::Checkpoint& waypoint = memory_.keeper().latest().waypoints.replay_from;
  const ledger::Checkpoint* foothold = shortcut_.taken();
  const ledger::Checkpoint& base =
      foothold != nullptr && foothold->tip.may_follow(floor().tip) ? *foothold : floor();
  return !recovering() && waypoint.tip.offset > base.tip.offset ? waypoint : base;
}

bool Startup::is_log_among(const std::vector<store::Damage>& holes) const {
  return std::ranges::any_of(holes, [&](const store::Damage& it) {
    return it.origin == context_.self && !shortcut_.is_filling(it);
  });
}

void Startup::settle(const quorum::EpochProof& proof, Instant now) {
  replicator_.set_open(context_.self, false, now);
  standings_.catch_up().on_epoch_opened();
  saver_.begin(epoch_, {end(), replay_.seal()}, replay_.last_sound());
  opens_at_ = epoch_ == quorum::kFirstEpoch ? 0 : end().height + 1;
  proof_ = encode_struct(proof);
  is_settled_ = true;
  OwnMemory& memory = memory_.change(now);
  memory.epoch = epoch_;
  const Disk recovered = is_only_cut_ ? Disk::kCutAtBoundary : Disk::kOld;
  on_settled_(std::exchange(memory.recovering, false) ? recovered : Disk::kKept, now);
  outbox_.inform("start", fmt::format("epoch {} goes on from sequence {}", epoch_, end().next_sequence));
}

// Silent voters that make a quorum may well be going on, and a last resort would then split the network.
std::string_view Startup::advice_on(std::span<const MemberId> silent) const {
  if (standings_.catch_up().standing(context_.self) == quorum::Standing::kUnproven &&
      !standings_.knows_disk_is_behind()) {
    return "if this node last ran on this very disk, and it is not a restored copy, `tallyrun "
           "declare-current` lets it count itself";
  }
  if (silent.size() >= context_.roster->commit_quorum())
    return "they may be going on without this node, so see their status, and whether it has their addresses "
           "and newest roster";
  return "the governors may remove members that are gone for good, which gives up what only they hold";
}

Hindrance Startup::hindrance(Instant now) const {
  if (is_log_damaged()) {
    return {
        "fetching damaged parts of its log; if no member has them, move the origin log aside, restart, and "
        "give the old log to `tallyrun resubmit`, which saves all but the damaged batches again"};
  }
  if (is_log_among(context_.archive.unreadable()))
    return {
        "its disk refuses to read parts of its log, which may be intact; it keeps trying, and asks its "
        "peers"};
  if (floor().tip.height < context_.archive.extent(context_.self).begin.height) {
    return {
        "its floor is lost, and no member has it; move the origin log aside, restart, and give the old "
        "log to `tallyrun resubmit`, which saves again the batches that no other member holds"};
  }
  if (replicator_.cannot_store(context_.self))
    return {"the origin log's disk takes no more; if it is full, move any *.lost-* files to another disk"};
  const quorum::CatchUp& catch_up = standings_.catch_up();
  if (catch_up.standing(context_.self) != quorum::Standing::kCurrent) {
    const std::vector<MemberId> unheard = catch_up.unheard();
    std::vector<MemberId> silent;
    std::ranges::set_intersection(unheard, catch_up.silent_voters(now), std::back_inserter(silent));
    if (unheard.empty() && !catch_up.may_speak()) return {"storing its start"};
    if (unheard.empty()) {
      return {
          "every voter has answered, but too few can vouch for their disks; those that have only rebooted "
          "need `tallyrun declare-current`"};
    }
    if (silent.empty()) return {"fetching its own stream from " + context_.names_of(unheard), unheard};
    return {fmt::format("too few voters count yet: waiting for an answer from {}; {}",
                        context_.names_of(silent), advice_on(silent)),
            silent};
  }
  if (awaits_callers(now))
    return {"it is the only voter of its roster, and listens for members that have a newer one"};
  if (has_no_past() && (memory_.latest().epoch > 0 || end().height > 0)) {
    return {fmt::format(
        "its disk is old, and no member of roster {} can say what it has saved since. If the roster has "
        "changed since, give the node the "
        "newest. If all that came later is lost, `tallyrun declare-current` goes on from sequence {}",
        context_.roster->version, end().next_sequence)};
  }
  if (has_no_past()) {
    return {fmt::format(
        "its disk is empty, and no member of roster {} can say whether it has saved before. If the roster "
        "has "
        "changed since, give the node the newest. If it has never saved, or all is lost, `tallyrun "
        "declare-current` begins its stream at sequence 1",
        context_.roster->version)};
  }
  if (standings_.is_alone_and_unproven()) {
    return {fmt::format(
        "it is the only voter of roster {}, and after a reboot it cannot tell its disk from a backup. If the "
        "roster has changed since, give the node the newest. Otherwise `tallyrun declare-current` goes on "
        "from "
        "sequence {}",
        context_.roster->version, end().next_sequence)};
  }
  if (replay_.has_reached(end().offset) && !catch_up.prove_epoch({replay_.seal().incarnation, end().height}))
    return {
        "waiting for a quorum's promises; if this lasts, see the voters' status for a handover that does not "
        "end"};
  return {"reading its log"};
}

}  // namespace tallyrun::custody
