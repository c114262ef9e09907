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
  faults_.spread_roster();
  for (const MemberId member : world_.running()) {
    if (world_.oracle.record(member).halted_at_commits.empty()) continue;
    faults_.wipe(member, Disks::kReplicas, 0s);
    world_.oracle.record(member).halted_at_commits.clear();
  }
  // The chronicle learns that a lost block is given up only from the block that replaces it.
  for (Producer& producer : world_.producers) {
    const bool serves = world_.oracle.record(producer.origin()).state == custody::State::kServing;
    if (serves && producer.is_done() && is_behind_its_chain(producer.origin())) producer.produce(1, 0s);
  }
  for (const MemberId member : world_.running()) {
    const custody::Status status = world_.machine(member).status().custody;
    std::vector<MemberId> dead = status.waiting_for;
    std::erase_if(dead, [&](MemberId other) { return !world_.oracle.record(other).dead; });
    if (!dead.empty() && needs(member, status, dead)) go_on_without(member, status, dead);
    dismiss_stand_in(member, status);
    if (world_.trace.limit(
            status.detail.starts_with("its disk is empty, and no member") && !is_remembered(member),
            "no member remembered an origin"))
      faults_.waive(member, {member});
    if (!is_overdue || status.roster_version < world_.registry.roster()->version) continue;
    waive_holders_of_ruins(member, status);
    waive_liars(member, status);
    press_withholder(member, status);
    for (const custody::StreamStatus& told : status.streams) name_block_if_stranded(told);
    move_stray_ruin_aside(member, status);
  }
}

// Where the node would refuse a waiver, the governors remove those members.
void Operator::go_on_without(MemberId origin, const custody::Status& status,
                             const std::vector<MemberId>& members) {
  if (status.detail.find("safe to waive") != std::string::npos || status.state == custody::State::kHalted)
    return faults_.waive(origin, members);
  for (const MemberId member : members) {
    if (world_.registry.is_member(member)) faults_.dismiss(member);
  }
}

// Once every consumer that it knows of is back.
void Operator::dismiss_stand_in(MemberId member, const custody::Status& status) {
  Machine& machine = world_.machine(member);
  const std::string name{custody::kLostConsumers};
  const auto is_missing = [&](const Subscriber& it) {
    return it.home() == member && it.kind() == Subscriber::Kind::kNamed && !it.is_known();
  };
  const bool has_started = status.state == custody::State::kServing ||
                           status.state == custody::State::kNotReplicated ||
                           status.state == custody::State::kHalted;
  if (!has_started || std::ranges::any_of(world_.subscribers, is_missing) ||
      std::ranges::count(machine.engine().consumers(), name, &custody::Consumer::name) == 0)
    return;
  world_.trace.expect(world_.trace.limit(world_.oracle.record(member).may_doubt_cursors(),
                                         "nobody could name a node's lost consumers"),
                      "an error is true", "{} has lost no disk, but says that it has lost consumers", member);
  machine.enter(0s, [&machine, name](Instant now) {
    machine.engine().remove_consumer(
        name, [](const absl::Status&) {}, now);
  });
}

// If the only honest copy of its tail is damaged, a start that needs that member's word waits for the
// operator.
void Operator::waive_holders_of_ruins(MemberId origin, const custody::Status& status) {
  const Offset end = stream_in(status, origin).retained.end;
  const auto has_lied = [&](MemberId member) { return world_.oracle.record(member).has_lied; };
  for (const Entry& entry : world_.chronicle.stream(origin).entries) {
    if (entry.range().begin == end && !std::ranges::all_of(world_.oracle.holders_of(entry), has_lied)) return;
  }
  std::vector<MemberId> holders = status.waiting_for;
  std::erase_if(holders, [&](MemberId holder) {
    Machine& machine = world_.machine(holder);
    return !machine.is_up() || stream_in(machine.status().custody, origin).damaged_bytes == 0;
  });
  if (world_.trace.limit(!holders.empty() && needs(origin, status, holders),
                         "the only copy of a tail was damaged"))
    faults_.waive(origin, holders, /*is_forced=*/true);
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

// A liar can keep a start waiting that needs its word, but status names it.
void Operator::waive_liars(MemberId origin, const custody::Status& status) {
  std::vector<MemberId> liars = status.waiting_for;
  std::erase_if(liars, [&](MemberId other) { return !world_.oracle.record(other).has_lied; });
  if (world_.trace.limit(!liars.empty() && needs(origin, status, liars), "a liar held up a start"))
    go_on_without(origin, status, liars);
}

// So can a member that alone has the next block of its stream, and withholds it. A waiver would give that
// block up, so the member is made to hand it over.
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

// A start after a mere crash needs only half of its peers, of whom one knew its last run. But one that is new
// or has lost its memory may be no witness, no answer can be compared where either side is damaged, and a
// starter's own garbage may have spoiled what its peers keep. One that begins again, since a waived member is
// back, needs everyone.
bool Operator::needs(MemberId starter, const custody::Status& status, const std::vector<MemberId>& members) {
  const Record& own = world_.oracle.record(starter);
  const auto is_witness = [&](MemberId member) {
    Record& record = world_.oracle.record(member);
    return member != starter && std::ranges::count(members, member) == 0 && record.harmed_at < 0s &&
           (record.joined_at <= own.joined_at || own.heard.contains(member)) &&
           !record.extents[starter].is_damaged && world_.oracle.record(starter).is_truthful();
  };
  const auto witnesses = std::ranges::count_if(world_.running(), is_witness);
  const bool has_voucher = std::ranges::any_of(
      world_.running(), [&](MemberId member) { return is_witness(member) && own.heard.contains(member); });
  return own.next_start != Record::Start::kNeedsMajority || !has_voucher ||
         status.state == custody::State::kRecovering || !own.waivers.empty() ||
         world_.setup.settings[0].custody.restart_needs_everyone ||
         2 * witnesses < std::ssize(world_.members()) - 1 || stream_in(status, starter).damaged_bytes > 0;
}

// By a founder that has kept its memory, and whose answer must count.
bool Operator::is_remembered(MemberId origin) {
  return std::ranges::any_of(world_.running(), [&](MemberId member) {
    const Record& record = world_.oracle.record(member);
    return member != origin && record.harmed_at < 0s && record.joined_at < 0s &&
           world_.oracle.record(origin).is_truthful() && world_.oracle.record(origin).key_retired_at < 0s;
  });
}

bool Operator::is_behind_its_chain(MemberId origin) {
  const std::vector<Entry*>& chain = world_.chronicle.stream(origin).chain;
  return !chain.empty() && !chain.back()->trimmed &&
         chain.back()->sealed_in_run != world_.machine(origin).run() &&
         std::ranges::all_of(world_.oracle.holders_of(*chain.back()), [&](MemberId holder) {
           return world_.oracle.record(holder).has_lied ||
                  world_.oracle.record(origin).waivers.contains(holder);
         });
}

// The last block to which the members can lead a stream that has stopped. Null if the one that the governors
// have named is on the way.
const Entry* Operator::block_to_name(const custody::StreamStatus& told, const ledger::Tip& named) {
  const auto& end = world_.registry.roster()->find_present_or_former(told.origin)->end;
  const Entry* last = nullptr;
  for (const Entry* entry : std::span{world_.chronicle.stream(told.origin).chain}.subspan(told.tip.height)) {
    if (end && entry->height() > end->tip.height) break;
    if (last != nullptr && count_holders(*entry) == 0) break;  // the first has been offered
    if (entry->tip == named) return nullptr;
    last = entry;
  }
  return last;
}

// The oracle is not sure of a copy in a file that was damaged anywhere. The governors go by its node's word.
std::size_t Operator::count_holders(const Entry& entry) {
  const auto says_so = [&](Machine& machine) {
    const custody::StreamStatus copy = stream_in(machine.status().custody, entry.origin());
    const Entry* end = world_.chronicle.find_block(copy.tip);
    return copy.damaged_bytes == 0 && copy.retained.begin <= entry.range().begin && end != nullptr &&
           end->descends_from(entry);
  };
  return std::ranges::count_if(suppliers_of(world_, entry.origin()), [&](MemberId member) {
    Machine& machine = world_.machine(member);
    return !world_.saboteur.controls(member) &&
           (machine.holds(entry) || (machine.has_bytes_of(entry) && says_so(machine)));
  });
}

// Too few can vouch for a block to show that it is older than a revocation, or than the retirement of its
// key.
void Operator::name_block_if_stranded(const custody::StreamStatus& told) {
  const std::vector<Entry*>& chain = world_.chronicle.stream(told.origin).chain;
  if (world_.oracle.record(told.origin).has_lied || told.tip.height >= chain.size()) return;
  const Entry& next = *chain[told.tip.height];
  const std::shared_ptr<const ledger::Roster> roster = world_.registry.roster();
  const ledger::Member& origin = *roster->find_present_or_former(told.origin);
  const bool is_retired = !next.block.signed_by(origin.keys);
  // Of a block beyond the retirement, the log tells.
  const bool is_beyond = is_retired && next.height() > origin.retired_keys.back().last.height;
  if (!told.stalled && !(is_beyond && count_holders(next) > 0)) return;
  const auto vouches = [&](MemberId voter) {
    Machine& machine = world_.machine(voter);
    if (voter == told.origin && !is_retired) return true;
    if (!machine.is_up() || world_.oracle.record(voter).hostile || !machine.holds(next)) return false;
    const custody::StreamStatus copy = stream_in(machine.status().custody, told.origin);
    return copy.tip.height >= next.height() && !copy.reserved;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(roster->voters(), vouches), roster->weak_quorum())) return;
  if (const Entry* last = is_retired ? block_to_name(told, origin.retired_keys.back().last) : nullptr) {
    world_.trace.limit(true, "the governors retired a key again");
    world_.registry.retire_again(told.origin, last->tip);
  }
  const ledger::Producer& producer = *origin.find(Registry::kSecondProducer);
  if (const Entry* last = producer.revoked_in ? block_to_name(told, producer.ratified) : nullptr) {
    world_.trace.limit(true, "the governors ratified a revoked producer's blocks");
    world_.registry.ratify(told.origin, last->tip);
  }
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
