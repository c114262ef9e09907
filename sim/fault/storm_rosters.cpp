// What the governors do during a storm.
#include "sim/fault/adversary/conspiracy.h"
#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/oracle/progress.h"
#include "sim/fault/storm.h"

namespace tallyrun::sim::fault {
namespace {

void hand(const std::shared_ptr<const ledger::Roster>& roster, Machine& machine) {
  if (machine.is_up())
    machine.enter(
        0s, [&machine, roster](Instant now) { machine.engine().set_roster(roster, now).IgnoreError(); });
}

}  // namespace

bool Storm::admit() {
  const auto newcomer = std::ranges::find(world_.machines, 0U, &Machine::run);
  if (newcomer == world_.machines.end()) return false;
  world_.trace.say(Detail::kFaults, "*** {} joins", newcomer->id());
  world_.trace.count("roster: a member joins");
  world_.registry.admit(newcomer->id());
  world_.oracle.record(newcomer->id()).joined_at = world_.timeline.now();
  world_.open(newcomer->id());
  faults_.spread_roster();
  return true;
}

void Storm::change_roster(MemberId member) {
  const std::uint64_t change = dice_.below(3);
  if (change == 0 && admit()) return;
  change == 1 && can_bear(world_, {}, {member}) ? faults_.dismiss(member) : faults_.rotate_key(member);
}

// For a while, and often while a disk is lost. Few enough must be hostile, however few vote.
void Storm::change_voters(MemberId member) {
  std::set<MemberId> voters;
  if (world_.members().size() <= ledger::kVotersMin) return;
  for (const std::size_t count = dice_.size(ledger::kVotersMin, world_.members().size() - 1);
       voters.size() < count;)
    voters.insert(anybody());
  const auto is_hostile = [&](const Machine& it) { return world_.oracle.record(it.id()).hostile; };
  if (3 * std::ranges::count_if(world_.machines, is_hostile) >= std::ssize(voters)) return;
  seat(voters);
  if (dice_.chance(0.5)) dice_.chance(0.5) ? wipe(member) : rewind(member);
  faults_.later(length(), [this] {
    const std::vector<MemberId> members = world_.members();
    seat({members.begin(), members.end()});
  });
  if (dice_.chance(0.5)) faults_.later(dice_.spread(1ms, 2s), [this] { change_voters(anybody()); });
}

void Storm::seat(const std::set<MemberId>& voters) {
  world_.trace.say(Detail::kFaults, "*** the voters are {}", fmt::join(voters, ", "));
  world_.trace.count("roster: the voters change");
  world_.registry.set_voters(voters);
  faults_.spread_roster();
}

// Often the member is cut off, so that it alone has its last batches, or a disk is lost during the freeze.
void Storm::upset_boundary(MemberId member) {
  if (dice_.chance(0.6)) faults_.partition({member}, dice_.spread(1s, 20s));
  for (Producer& producer : world_.producers) {
    if (producer.origin() == member) producer.produce(2, 500ms);
  }
  if (dice_.chance(0.3)) faults_.later(dice_.spread(100ms, 3s), [this] { wipe(anybody()); });
}

void Storm::expel(MemberId member) {
  if (!can_bear(world_, {}, {member})) return;
  upset_boundary(member);
  faults_.dismiss(member);
  faults_.later(dice_.spread(100ms, 8s), [=, this] { close(member, world_.timeline.now() + 10s); });
}

ledger::StreamEnd Storm::end_at(const ledger::Tip& tip, bool trims) const {
  ledger::StreamEnd end{tip, trims};
  for (const Entry* last = world_.chronicle.find_block(tip); last != nullptr && last->block.batches.empty();
       last = last->parent)
    end.last_read = last->block.header.previous;
  return end;
}

// As `roster close` does. Mostly it only has the stream erased, once the voters have ended it. The governors
// may also name an end without waiting, and move that.
void Storm::close(MemberId former, Moment deadline) {
  const std::optional<ledger::StreamEnd> before = end_under(*world_.registry.file(), former);
  const auto removal = ledger::Withdrawals::of(*world_.registry.file(), former).removal;
  Machine& asked = world_.machine(anybody());
  const bool can_answer = asked.is_up() && !world_.oracle.record(asked.id()).hostile &&
                          asked.roster()->find(former) == nullptr && (before || dice_.chance(0.05));
  const ledger::Tip tip = can_answer ? stream_in(asked.status().custody, former).tip : ledger::Tip{};
  Entry* last = world_.chronicle.find_block(tip);
  if (last == nullptr || (before && tip.offset < before->tip.offset) || (removal && tip != removal->tip)) {
    if (world_.timeline.now() < deadline) faults_.later(500ms, [=, this] { close(former, deadline); });
    return;
  }
  const bool trims = before && dice_.chance(0.5);
  world_.trace.say(Detail::kFaults, "*** the stream of {} is {} at {}, after block {}", former,
                   trims ? "closed and trimmed" : "closed", asked.id(), tip.height);
  world_.trace.count(trims ? "roster: a closed stream is trimmed" : "roster: a stream is closed at a member");
  if (trims) world_.oracle.on_decreed(*last);
  world_.registry.close(former, end_at(tip, trims));
  faults_.spread_roster();
  if (!trims && dice_.chance(0.4))
    faults_.later(dice_.spread(100ms, 8s), [=, this] { close(former, deadline); });
}

// The governors sign two successors, and every node gets one. Often one is then cut off, or loses its disk.
void Storm::contest(MemberId member) {
  if (world_.registry.is_contested()) return;
  world_.trace.say(Detail::kFaults, "*** the governors sign two rosters");
  world_.trace.count("roster: two rivals");
  const std::array rivals{world_.registry.contest(member), world_.registry.roster()};
  const auto offer = [=, this](MemberId to) { hand(rivals[dice_.below(2)], world_.machine(to)); };
  for (const MemberId each : world_.members())
    faults_.later(dice_.spread(100us, 50ms), std::bind_front(offer, each));
  faults_.later(dice_.spread(5ms, 1s), [=, this] {
    if (dice_.chance(0.7)) faults_.partition({anybody()}, length());
    if (dice_.chance(0.7)) dice_.chance(0.5) ? wipe(member) : rewind(member);
    faults_.later(length(), std::bind_front(offer, member));
  });
}

// The governors withdraw a proposal to remove the member. Somebody completes it, and gives it to a node that
// may not have heard of that.
void Storm::remove_in_vain(MemberId member) {
  Machine& misled = world_.machine(anybody());
  if (!can_bear(world_, {}, {member}) || !misled.is_up() || world_.registry.is_contested()) return;
  std::optional<ledger::StreamEnd> end;
  if (dice_.chance(0.5)) end = end_at(stream_in(misled.status().custody, member).tip, dice_.chance(0.5));
  if (dice_.chance(0.7)) faults_.partition({misled.id()}, dice_.spread(1s, 5s));
  faults_.later(dice_.spread(500ms, 3s),
                [&, member, removal = world_.registry.withdraw_dismissal(member, end)] {
                  if (world_.registry.enacted()->version < removal->version) return;
                  world_.trace.say(Detail::kFaults, "*** {} is given a withdrawn roster that removes {}",
                                   misled.id(), member);
                  world_.trace.count("roster: a removal has lost");
                  hand(removal, misled);
                });
}

// A planned removal, often while another member is away, so that majorities depend on the leaver.
void Storm::leave(MemberId member) {
  if (world_.registry.roster()->find(member)->leaving || !can_bear(world_, {}, {member})) return;
  if (const MemberId other = anybody(); other != member && dice_.chance(0.5))
    faults_.partition({other}, dice_.spread(1s, 5s));
  world_.trace.say(Detail::kFaults, "*** {} is to leave", member);
  world_.oracle.record(member).was_leaving = true;
  world_.registry.mark_leaving(member, true);
  faults_.spread_roster();
  release(member, world_.timeline.now() + 10s);
}

// As `roster release` does. If that cannot be done in time, the member stays.
void Storm::release(MemberId member, Moment deadline) {
  if (!world_.registry.is_member(member) || !world_.registry.roster()->find(member)->leaving) return;
  const MemberId asked = anybody();
  const custody::Status status =
      world_.machine(asked).is_up() ? world_.machine(asked).status().custody : custody::Status{};
  const custody::StreamStatus told = stream_in(status, member);
  const bool is_handed_over = asked != member && status.state == custody::State::kServing &&
                              told.handed_over && status.roster_version == world_.registry.roster()->version;
  const bool is_trusted = !world_.oracle.record(member).hostile && !world_.oracle.record(asked).hostile;
  if (is_handed_over && is_trusted && can_bear(world_, {}, {member})) {
    world_.trace.say(Detail::kFaults, "*** {} is released", member);
    world_.trace.count("roster: a member is released");
    world_.oracle.on_released(member, told.tip);
    world_.registry.dismiss(member);
  } else if (world_.timeline.now() < deadline) {
    return faults_.later(dice_.spread(50ms, 1s), [=, this] { release(member, deadline); });
  } else {
    world_.trace.say(Detail::kFaults, "*** {} stays after all", member);
    world_.registry.mark_leaving(member, false);
  }
  faults_.spread_roster();
}

// Mostly while it is down, so that it misses batches for good.
void Storm::suspend(MemberId member) {
  if (dice_.chance(0.7)) faults_.kill(member, dice_.spread(5s, 25s));
  const auto set = [this, member](bool suspended) {
    if (!world_.registry.is_member(member)) return;
    world_.trace.say(Detail::kFaults, "*** {} is {}", member, suspended ? "suspended" : "reinstated");
    world_.trace.count("roster: a suspension begins or ends");
    world_.registry.suspend(member, suspended);
    faults_.spread_roster();
  };
  set(true);
  if (dice_.chance(0.8)) faults_.later(dice_.spread(1s, 25s), std::bind_front(set, false));
}

// The governors sign a longest lag, which the member is likely to exceed.
void Storm::outrun(MemberId member) {
  if (dice_.chance(0.7)) faults_.kill(member, dice_.spread(5s, 25s));
  const bool is_in_time = dice_.chance(0.7);
  const Duration time = is_in_time ? dice_.spread(100ms, 10s) : 0s;
  const std::uint64_t bytes = !is_in_time || dice_.chance(0.3) ? dice_.size(1000, 1 << 20) : 0;
  world_.trace.say(Detail::kFaults, "*** the longest lag is {:.3f} s and {} bytes", to_seconds(time), bytes);
  world_.trace.count("roster: a longest lag");
  world_.registry.set_longest_lag(time, bytes);
  faults_.spread_roster();
  if (dice_.chance(0.6)) return;
  faults_.later(dice_.spread(500ms, 15s), [this] {
    world_.trace.say(Detail::kFaults, "*** there is no longest lag");
    world_.trace.count("roster: a longest lag is withdrawn");
    world_.registry.set_longest_lag(0s, 0);
    faults_.spread_roster();
  });
}

void Storm::revoke(MemberId member) {
  if (world_.registry.revocation_of(member)) return;
  upset_boundary(member);
  faults_.revoke(member);
}

// As the guide says: first a new key, and once the member has used that for a while, the end of the old one.
void Storm::retire_key(MemberId member) {
  faults_.rotate_key(member);
  faults_.later(dice_.spread(2s, 8s), [this, member, version = world_.registry.roster()->version] {
    const auto has_it = [&](MemberId other) { return world_.machine(other).roster()->version >= version; };
    const Record& record = world_.oracle.record(member);
    if (world_.registry.is_member(member) && std::ranges::all_of(world_.members(), has_it) &&
        !record.hostile && record.state == custody::State::kServing && world_.machine(member).is_up())
      faults_.retire_key(member);
  });
}

}  // namespace tallyrun::sim::fault
