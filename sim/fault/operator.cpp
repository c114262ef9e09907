#include "sim/fault/operator.h"

#include "sim/fault/oracle/progress.h"
#include "store/salvage.h"

namespace tallyrun::sim::fault {
namespace {

bool asks_to_move_log_aside(const custody::Status& status) {
  return status.detail.find("move the origin log aside") != std::string::npos &&
         status.detail.find("tallyrun resubmit") != std::string::npos;
}

}  // namespace

void Operator::attend(bool is_overdue) {
  if (is_overdue) enact_without_voters();
  faults_.spread_roster();
  // One that has stopped lying heeds this alarm too.
  for (const MemberId member : world_.members()) {
    const Record& record = world_.oracle.record(member);
    if (record.halted_at_commits.empty() || !world_.machine(member).is_up() ||
        (record.has_lied && world_.saboteur.controls(member)))
      continue;
    faults_.wipe(member, Disks::kReplicas, 0s);
    world_.oracle.record(member).halted_at_commits.clear();
  }
  for (const MemberId member : world_.running()) {
    if (!world_.machine(member).is_up()) continue;
    const custody::Status status = world_.machine(member).status().custody;
    if (status.state != custody::State::kServing || (is_overdue && !status.not_committing.empty()))
      restore_quorum(member, is_overdue);
    if (world_.trace.limit(
            status.detail.starts_with("its disk is empty, and no member") && !is_remembered(member),
            "no member remembered an origin"))
      faults_.declare_current(member);
    if (world_.trace.limit(status.detail.starts_with("its disk is old, and no member") &&
                               world_.oracle.record(member).was_ever_harmed() && world_.members().size() == 1,
                           "the only member's disk went back"))
      faults_.declare_current(member);
    if (!is_overdue || status.roster_version < world_.registry.roster()->version) continue;
    wipe_holders_of_ruins(member, status);
    press_withholder(member, status);
    move_stray_ruin_aside(member, status);
  }
}

// Operators who know their disks to be current say so. If that does not help, the governors remove the dead
// and the liars.
void Operator::restore_quorum(MemberId origin, bool is_overdue) {
  const Record& its = world_.oracle.record(origin);
  if (world_.trace.limit(is_overdue && its.settled_at < 0s && !its.was_ever_harmed(),
                         "a first start was cut short"))
    faults_.declare_current(origin);
  if (!world_.trace.limit(!world_.commits.has_working_quorum(origin), "too few voters were left")) return;
  for (const MemberId member : world_.members()) {
    const Record& record = world_.oracle.record(member);
    if (record.dead || (record.has_lied && world_.saboteur.controls(member))) {
      if (is_overdue) dismiss_within_bound(member);
    } else if (!record.was_ever_harmed()) {
      faults_.declare_current(member);
    }
  }
}

// Fewer voters bear fewer liars. So those go first, if they would be a third of the rest.
void Operator::dismiss_within_bound(MemberId member) {
  while (world_.registry.is_member(member)) {
    std::vector<MemberId> rest = world_.registry.roster()->voters();
    std::erase(rest, member);
    const auto has_lied = [&](MemberId it) { return world_.oracle.record(it).has_lied; };
    const auto liar = std::ranges::find_if(rest, has_lied);
    const bool are_too_many =
        liar != rest.end() && 3 * std::ranges::count_if(rest, has_lied) >= std::ssize(rest);
    faults_.dismiss(are_too_many ? *liar : member);
  }
}

void Operator::enact_without_voters() {
  Registry& registry = world_.registry;
  if (registry.enacted()->version == registry.roster()->version || registry.roster()->is_last_resort())
    return;
  // If so many have forgotten that it has ended, they wait for former voters that know better.
  const bool have_forgotten_handover =
      world_.commits.is_beyond_bound() && std::ranges::any_of(world_.running(), [&](MemberId it) {
        return world_.machine(it).status().custody.in_handover;
      });
  const auto has_quorum = [&](const ledger::Member& it) { return world_.commits.has_working_quorum(it.id); };
  if (!world_.trace.limit(
          std::ranges::none_of(registry.enacted()->members, has_quorum) || have_forgotten_handover,
          "too few voters were left"))
    return;
  world_.trace.say(Detail::kFaults, "*** the governors do without the voters");
  world_.trace.count("roster: a last resort");
  registry.take_last_resort();
}

// If the only honest copy of its tail is damaged, a start that needs that member's word waits for the
// operator.
void Operator::wipe_holders_of_ruins(MemberId origin, const custody::Status& status) {
  const Offset end = stream_in(status, origin).retained.end;
  const auto has_lied = [&](MemberId member) { return world_.oracle.record(member).has_lied; };
  for (const Entry& entry : world_.chronicle.stream(origin).entries) {
    if (entry.range().begin == end && !std::ranges::all_of(world_.oracle.holders_of(entry), has_lied)) return;
  }
  std::vector<MemberId> holders = status.waiting_for;
  std::erase_if(holders, [&](MemberId holder) {
    Machine& machine = world_.machine(holder);
    if (!machine.is_up()) return true;
    // The governors make no floor of a liar's word, so what only a liar has trimmed is as good as damaged.
    const custody::StreamStatus copy = stream_in(machine.status().custody, origin);
    return copy.damaged_bytes == 0 && !(has_lied(holder) && copy.retained.begin > end);
  });
  if (!world_.trace.limit(!holders.empty(), "the only copy of a tail was damaged")) return;
  for (const MemberId holder : holders) faults_.wipe(holder, Disks::kReplicas, 0s);
}

// A backup may end in a replaced block. If that is damaged, nobody can mend it, and it proves nothing.
void Operator::move_stray_ruin_aside(MemberId origin, const custody::Status& status) {
  Entry* end = world_.chronicle.find_block(stream_in(status, origin).tip);
  const bool is_ruin = end != nullptr && !world_.chronicle.stream(origin).has(*end) &&
                       !world_.machine(origin).has_bytes_of(*end) && world_.oracle.holders_of(*end).empty();
  if (world_.trace.limit(is_ruin && asks_to_move_log_aside(status),
                         "a backup's damaged end had been replaced"))
    replace_log(origin);
}

// As status says: the log is moved aside, and its intact batches are offered again.
void Operator::replace_log(MemberId origin) {
  Machine& machine = world_.machine(origin);
  machine.hold();
  std::set<const Entry*> salvaged;
  store::salvage(machine.origin_log().files(), "origin", {[&](const store::StoredBlock& block) {
                   const Entry* entry = world_.chronicle.find_block(block.bytes.view());
                   if (entry != nullptr && salvaged.insert(entry).second) offer_again(*entry);
                   return absl::OkStatus();
                 }})
      .IgnoreError();  // judged below
  for (const Entry* entry : world_.chronicle.stream(origin).chain) {
    const bool is_at_stake = !entry->trimmed && machine.origin_log().holds(*entry);
    world_.trace.expect(!is_at_stake || salvaged.contains(entry), "no advice loses a batch",
                        "{} is told to give up its intact block {}", origin, entry->height());
  }
  faults_.wipe(origin, Disks::kOriginLog, 100ms);
  machine.release();
}

void Operator::offer_again(const Entry& entry) {
  for (Producer& producer : world_.producers) {
    for (Submission* submission : entry.submissions) {
      if (submission != nullptr && producer.origin() == entry.origin()) producer.repeat(*submission);
    }
  }
}

// A start may need the word of a member that alone has the next block of its stream, and withholds it.
void Operator::press_withholder(MemberId origin, const custody::Status& status) {
  const std::vector<Entry*>& chain = world_.chronicle.stream(origin).chain;
  const std::uint64_t height = stream_in(status, origin).tip.height;
  if (status.waiting_for.empty() || height >= chain.size()) return;
  const std::vector<MemberId> holders = world_.oracle.holders_of(*chain[height]);
  const bool is_withheld = holders.size() == 1 && std::ranges::count(status.waiting_for, holders[0]) > 0 &&
                           world_.saboteur.zeal(holders[0], Vice::kWithholds) == 1;
  if (world_.trace.limit(is_withheld, "the only copy of a tail was withheld"))
    world_.saboteur.end(holders[0], Vice::kWithholds);
}

// By a founder that has kept its memory, and whose answer must count.
bool Operator::is_remembered(MemberId origin) {
  return std::ranges::any_of(world_.running(), [&](MemberId member) {
    const Record& record = world_.oracle.record(member);
    return member != origin && record.harmed_at < 0s && record.joined_at < 0s &&
           world_.oracle.record(origin).is_truthful() && world_.oracle.record(origin).key_retired_at < 0s;
  });
}

bool Operator::give_up_holes() {
  bool has_acted = false;
  for (const Machine& origin : world_.machines) {
    const Entry* hole = world_.oracle.first_hole(origin.id());
    if (hole == nullptr || world_.oracle.record(origin.id()).has_lied ||
        world_.chronicle.stream(origin.id()).may_fork() || lack_of_whole_stream(world_, origin.id()).empty())
      continue;
    has_acted |= sign_floor_beyond(*hole) || move_log_aside(*hole);
  }
  return has_acted;
}

bool Operator::sign_floor_beyond(const Entry& hole) {
  const std::optional<ledger::Checkpoint> floor = first_checkpoint_beyond(hole);
  if (!world_.trace.limit(floor.has_value(), "the governors signed a floor")) return false;
  world_.trace.say(Detail::kFaults, "*** the governors give up the stream of {} before byte {}",
                   hole.origin(), floor->tip.offset);
  world_.trace.unjudged(!world_.oracle.holders_of(hole).empty(), "whether a floor that is left still counts");
  world_.oracle.on_decreed(*world_.chronicle.find_block(floor->tip));
  world_.registry.decree(*floor);
  // Nodes keep the blocks before the hole for the retention, so the governors shorten a long one.
  if (world_.setup.retention > 1min) world_.registry.set_retention(world_.setup.retention = 20s);
  return true;
}

bool Operator::move_log_aside(const Entry& hole) {
  const MemberId origin = hole.origin();
  if (std::ranges::count(world_.running(), origin) == 0) return false;
  const custody::Status status = world_.machine(origin).status().custody;
  const bool is_asked_for =
      asks_to_move_log_aside(status) && hole.tip.offset <= stream_in(status, origin).retained.end;
  if (!world_.trace.limit(is_asked_for, "an origin's damaged log was moved aside")) return false;
  replace_log(origin);
  return true;
}

std::optional<ledger::Checkpoint> Operator::first_checkpoint_beyond(const Entry& hole) {
  std::optional<ledger::Checkpoint> first;
  for (const MemberId member : world_.running()) {
    for (const bool at_end : {false, true}) {
      const absl::StatusOr<ledger::Checkpoint> named =
          world_.machine(member).engine().checkpoint(hole.origin(), at_end);
      const Entry* last = named.ok() ? world_.chronicle.find_block(named->tip) : nullptr;
      if (last != nullptr && last->descends_from(hole) && (!first || last->height() < first->tip.height))
        first = *named;
    }
  }
  return first;
}

}  // namespace tallyrun::sim::fault
