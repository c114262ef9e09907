#include "sim/fault/story.h"

#include "sim/fault/adversary/conspiracy.h"
#include "sim/fault/adversary/sounding.h"
#include "sim/fault/operator.h"
#include "sim/fault/oracle/progress.h"
#include "sim/fault/storm.h"

namespace tallyrun::sim::fault {
namespace {

// Beyond the retention: a member has as long to sign its watermarks, and to hand them to the voters.
constexpr int kLeasesInTurn = 5;

class Story {
 public:
  Story(World& world, Dice dice) : world_{world}, faults_{world}, storm_{world, faults_}, dice_{dice} {}

  void tell() {
    weather_the_storm();
    settle("progress after the storm");
    if (world_.trace.failed()) return;
    switch (dice_.below(5)) {
      case 0:
        endure_cuts();
        break;
      case 1:
        endure_absences();
        break;
      case 2:
        endure_hostility();
        break;
      case 3:
        dice_.chance(0.85) ? endure_conspiracy() : endure_theft();
        break;
      default:
        if (dice_.chance(0.3)) endure_retired_key();
        break;
    }
    if (dice_.chance(0.25)) endure_orphans();
    expect_rescues();
    audit();
    take_the_last_resort();
    if (world_.order.stands_still()) world_.run_for(30s);  // governors take their time
    if (!world_.trace.failed() && world_.order.resume()) settle("progress after the order is resumed");
    if (dice_.chance(0.5) && can_all_trim()) expect_trimming("logs are trimmed");
    if (dice_.chance(0.3) && can_all_trim()) dice_.chance(0.7) ? endure_turns() : endure_lag();
  }

 private:
  void weather_the_storm() {
    world_.network.set_weather(world_.setup.weather);
    for (Producer& producer : world_.producers)
      producer.produce(dice_.below(2 * world_.setup.load.batches), world_.setup.storm);
    if (world_.setup.order == Order::kInTheStorm)
      faults_.later(dice_.up_to(world_.setup.storm), [this] { begin_order(); });
    world_.run_for(world_.setup.storm);
    while (!faults_.are_over() && !world_.trace.failed()) world_.run_for(200ms);
    if (dice_.chance(0.7) && !world_.setup.profile.is_scarce) world_.network.set_weather({});
  }

  // As `roster begin-order` does, at the last cut that an honest node has given.
  void begin_order() {
    const CommittedClient& asked = dice_.pick(world_.committed_clients);
    if (world_.oracle.record(asked.home()).hostile) return;
    world_.trace.say(Detail::kFaults, "*** the order begins at the last cut of {}", asked.home());
    world_.trace.count("roster: the order begins");
    world_.registry.begin_order(asked.last_cut());
    faults_.spread_roster();
  }

  // Adds a little load, and plays the operator until all is delivered.
  // A member that sends garbage as its own stream can hold that up; it is let off only at the last moment.
  void settle(std::string_view promise, std::optional<MemberId> babbler = {}) {
    for (Producer& producer : world_.producers) producer.produce(1, 300ms);
    world_.expect_soon(promise, [=, this, deadline = world_.timeline.now() + kPatience] {
      const bool is_overdue = world_.timeline.now() > deadline - kPatience / 2;
      const std::size_t running = world_.running().size();
      operator_.attend(is_overdue);
      if (world_.running().size() < running) return std::string{"an operator has stopped a node"};
      if (is_overdue) stop_starving_flooders();
      if (!babbler || world_.timeline.now() < deadline) return lack_of_progress(world_);
      world_.trace.limit(true, "a babbler held up its own stream");
      return lack_of_progress(world_, babbler);
    });
    if (!lack_of_alarms(world_).empty())
      world_.expect_soon("no fork is hidden", [this] { return lack_of_alarms(world_); });
    if (!world_.trace.failed() && !world_.commits.lack_of_commits().empty())
      world_.expect_soon("commits go on while a quorum does",
                         [this] { return world_.commits.lack_of_commits(); });
    if (!world_.trace.failed() && !world_.order.lack_of_order().empty())
      world_.expect_soon("the order goes on", [this] { return world_.order.lack_of_order(); });
  }

  // Its own requests wait behind its flood. In a network of two, its peer can do nothing without it.
  // What it has held up must then arrive in the time that is left.
  void stop_starving_flooders() {
    const std::vector<MemberId> members = world_.running();
    for (const MemberId member : members) {
      if (world_.saboteur.zeal(member, Vice::kFloods) == 0 || lack_of_progress(world_).empty()) continue;
      if (members.size() > 2 && !lack_of_progress_without(world_, member).empty()) continue;
      world_.trace.limit(true, "a flooder starved itself");
      world_.saboteur.reform();
    }
  }

  // Only a tree of paths is sure to be open. Saving needs a quorum within two hops, so it is a star unless
  // the network is so small that any tree will do.
  void endure_cuts() {
    std::vector<MemberId> members = world_.running();
    const bool is_star = members.size() > 4 || members != world_.registry.roster()->voters() ||
                         members != world_.members() || dice_.chance(0.5);
    std::swap(members.front(), dice_.pick(members));
    const double severity = dice_.spread(0.3, 1.5);
    std::vector<std::pair<MemberId, MemberId>> cuts;
    for (std::size_t one = 1; one < members.size(); ++one) {
      const std::size_t parent = is_star ? 0 : dice_.below(one);
      for (std::size_t other = 0; other < one; ++other) {
        if (other != parent && dice_.chance(severity)) cuts.emplace_back(members[one], members[other]);
        if (other != parent && dice_.chance(severity)) cuts.emplace_back(members[other], members[one]);
      }
    }
    world_.trace.count("ordeal: lasting cuts");
    for (const auto& [from, to] : cuts) {
      world_.trace.say(Detail::kFaults, "*** {} is cut off from {}", from, to);
      world_.network.cut(from, to);
    }
    if (is_star && dice_.chance(0.5)) faults_.kill(dice_.pick(members), 100ms);
    world_.run_for(dice_.spread(200ms, 8s));
    settle("progress despite cuts");
    for (const auto& [from, to] : cuts) world_.network.mend(from, to);
  }

  // As many stay away as can, while one of the others restarts.
  void endure_absences() {
    if (!is_unscathed()) return;
    world_.trace.count("ordeal: a restart with a minority absent");
    const bool loses_power = dice_.chance(0.3);
    std::vector<MemberId> absent;
    for (std::size_t tries = world_.members().size(); tries > 0 && world_.running().size() > 1; --tries) {
      const std::vector<MemberId> present = world_.running();
      const MemberId member = dice_.pick(present);
      if (!has_quorum_without(member)) continue;
      world_.machine(absent.emplace_back(member)).hold();
      world_.trace.say(Detail::kFaults, "*** {} stays away", member);
    }
    const std::vector<MemberId> members = world_.running();
    const MemberId starter = dice_.pick(members);
    const std::uint64_t run = world_.machine(starter).run();
    if (loses_power) {
      faults_.cut_power(starter, 100ms);
    } else {
      dice_.chance(0.5) ? faults_.stop(starter, 100ms) : faults_.kill(starter, 100ms);
    }
    while (world_.machine(starter).run() == run && !world_.trace.failed()) world_.run_for(200ms);
    // Its operator knows that the disk has not gone back since it was last current.
    if (loses_power && !world_.commits.has_working_quorum(starter)) faults_.declare_current(starter);
    settle("progress with a minority absent");
    for (const MemberId member : absent) world_.machine(member).release();
  }

  bool can_all_trim() {
    return !world_.trace.failed() && world_.setup.retention < 1min && is_unscathed() &&
           world_.running() == world_.members() && !world_.order.stands_still();
  }

  void expect_trimming(std::string_view promise, Moment sealed_before = Moment::max()) {
    world_.expect_soon(promise, [=, this, overdue_at = world_.timeline.now() + kPatience / 2] {
      operator_.attend(world_.timeline.now() > overdue_at);
      return lack_of_trimming(world_, sealed_before);
    });
  }

  // It misses some batches of every other member.
  void stay_away(MemberId member) {
    world_.trace.say(Detail::kFaults, "*** {} stays away", member);
    world_.machine(member).hold();
    settle("progress with a minority absent");
  }

  // From the first absence on, the members are never all there. The second begins before the first ends.
  void endure_turns() {
    const std::vector<MemberId> members = world_.running();
    const MemberId first = dice_.pick(members), second = dice_.pick(members);
    if (first == second || !has_quorum_without(first) || !has_quorum_without(second)) return;
    world_.trace.count("ordeal: absences in turn");
    stay_away(first);
    const Moment missed_before = world_.timeline.now();
    world_.run_for(world_.setup.retention + kLeasesInTurn * world_.oracle.record(second).lease_max);
    world_.trace.say(Detail::kFaults, "*** {} stays away in turn", second);
    world_.machine(second).hold();
    world_.run_for(dice_.spread(100ms, 8s));
    world_.machine(first).release();
    expect_trimming("logs are trimmed though somebody is always away", missed_before);
    settle("progress while the second is still away");
    world_.machine(second).release();
    settle("progress after absences in turn");
  }

  // Nobody waits for ever for a member that stays away. On its return it goes on after the gap.
  void endure_lag() {
    const std::vector<MemberId> members = world_.running();
    const MemberId laggard = dice_.pick(members);
    if (!has_quorum_without(laggard)) return;
    world_.trace.count("ordeal: a member past the longest lag");
    world_.registry.set_longest_lag(dice_.spread(100ms, 10s), 0);
    stay_away(laggard);
    expect_trimming("logs are trimmed after the longest lag");
    world_.machine(laggard).release();
    settle("progress after the longest lag");
  }

  // Only one member gets the end of a stream, and is away while its origin loses its disk, once or twice.
  void endure_orphans() {
    const std::vector<MemberId> members = world_.running();
    if (world_.trace.failed() || members.size() < 4 || !is_unscathed()) return;
    const MemberId origin = dice_.pick(members), holder = dice_.pick(members);
    if (origin == holder || !has_quorum_without(holder)) return;
    world_.trace.count("ordeal: orphans");
    faults_.partition({origin, holder}, 2s);
    for (Producer& producer : world_.producers) {
      if (producer.origin() == origin) producer.produce(4, 500ms);
    }
    world_.run_for(1500ms);
    faults_.kill(holder, dice_.spread(2s, 15s));
    for (std::size_t losses = dice_.between(1, 2); losses > 0; --losses) {
      faults_.wipe(origin, Disks::kOriginLog, 600ms);
      world_.run_for(dice_.spread(1s, 8s));
    }
    while (!faults_.are_over() && !world_.trace.failed()) world_.run_for(200ms);
    if (dice_.chance(0.3)) {
      world_.run_for(dice_.spread(100ms, 2s));
      faults_.cut_power(holder, 100ms);
      world_.run_for(200ms);
    }
    settle("progress after orphans");
  }

  // Before the audit, in which the producers send everything again.
  void expect_rescues() {
    if (!world_.trace.failed() && !world_.rescues.lack_of_rescues().empty())
      world_.expect_soon("an orphan is saved again", [this] { return world_.rescues.lack_of_rescues(); });
  }

  bool has_quorum_without(MemberId member) {
    const std::vector<MemberId> voters = world_.registry.roster()->voters();
    const auto votes = [&](MemberId other) {
      return other != member && std::ranges::count(voters, other) > 0;
    };
    const auto hands_over = [&](MemberId other) {
      return world_.machine(other).status().custody.in_handover;
    };
    return 3 * std::ranges::count_if(world_.running(), votes) >= 2 * std::ssize(voters) &&
           std::ranges::none_of(world_.running(), hands_over);
  }

  void endure_hostility() {
    const std::vector<MemberId> members = world_.running();
    const MemberId culprit =
        world_.saboteur.members().empty() ? dice_.pick(members) : dice_.pick(world_.saboteur.members());
    if (!world_.machine(culprit).is_up() || !world_.registry.is_member(culprit)) return;
    const auto vice = static_cast<Vice>(dice_.below(kPettyViceCount - 1));
    world_.trace.count("ordeal: a hostile member");
    world_.saboteur.corrupt(culprit, vice, 1);
    for (Producer& producer : world_.producers) producer.produce(world_.setup.load.batches / 2, 1s);
    settle("progress despite a hostile member",
           vice == Vice::kBabbles ? std::optional{culprit} : std::nullopt);
    if (vice == Vice::kBabbles && members.size() > 1) {
      world_.expect_soon("a culprit is named", [&] {
        return world_.oracle.record(culprit).was_named ? "" : "nobody minds the garbage";
      });
    }
    world_.saboteur.reform();
  }

  void endure_conspiracy() {
    const std::vector<MemberId> liars = recruit(world_, dice_);
    if (liars.empty()) return;
    world_.trace.count("ordeal: a conspiracy");
    if (dice_.chance(0.3)) {
      const Vice vice = dice_.chance(0.5) ? Vice::kRepairsUnasked : Vice::kHoards;
      for (const MemberId liar : liars) world_.saboteur.corrupt(liar, vice, 1);
      world_.run_for(3s);
      expect_arrivals_to_be_kept(world_, dice_);
    }
    // Each round adds vices, and has other lies.
    for (std::size_t rounds = dice_.between(1, 3); rounds > 0; --rounds) {
      conspire(world_, liars, dice_);
      for (Producer& producer : world_.producers) producer.produce(world_.setup.load.batches / 2 + 1, 2s);
      world_.run_for(1s);
      expect_origins_to_keep_a_tenth(world_, 3s);
    }
    // A start believes more than a running node does.
    if (const std::vector<MemberId> honest = world_.running(); dice_.chance(0.5)) {
      const MemberId victim = dice_.pick(honest);
      dice_.chance(0.5) ? faults_.cut_power(victim, 100ms)
                        : faults_.wipe(victim, static_cast<Disks>(dice_.below(3)), 100ms);
      world_.run_for(200ms);
    }
    settle("progress despite a conspiracy");
    world_.saboteur.reform();
  }

  // A thief has a node and a producer's key, and goes on using that long after it has been revoked.
  void endure_theft() {
    const std::vector<MemberId> liars = recruit(world_, dice_);
    if (liars.empty() || !world_.registry.is_member(liars.front()) ||
        world_.registry.revocation_of(liars.front()))
      return;
    world_.trace.count("ordeal: a revoked producer");
    const MemberId thief = liars.front();
    world_.saboteur.corrupt(thief, Vice::kIgnoresRevocation, 1);
    for (const MemberId liar : liars) world_.saboteur.corrupt(liar, Vice::kVouches, 1);
    faults_.revoke(thief);
    const Duration length = 4 * world_.oracle.record(thief).lease_max + 5s;
    for (Producer& producer : world_.producers) {
      if (producer.origin() == thief) producer.produce(8, length);
    }
    world_.run_for(length);
    if (const std::vector<MemberId> honest = world_.running(); dice_.chance(0.5))
      faults_.wipe(dice_.pick(honest), Disks::kReplicas, 100ms);
    settle("progress despite a thief");
    world_.saboteur.reform();
  }

  // Liars have a key that was retired, an honest member's or one of their own. Some members must fetch the
  // blocks that it once signed.
  void endure_retired_key() {
    const std::vector<MemberId> liars = recruit(world_, dice_), members = world_.running();
    if (liars.empty() || !is_unscathed()) return;
    const MemberId owner = dice_.pick(dice_.chance(0.4) ? liars : members);
    if (world_.oracle.record(owner).hostile) return;
    world_.trace.count("ordeal: a retired key");
    faults_.rotate_key(owner);
    settle("progress under a new key");
    faults_.retire_key(owner);
    settle("progress after a key's retirement");
    for (const MemberId liar : liars) world_.saboteur.corrupt(liar, Vice::kUsesRetiredKeys, 1);
    for (int victims = 0; victims < 2; ++victims)
      faults_.wipe(dice_.pick(members), static_cast<Disks>(dice_.below(3)), 100ms);
    world_.run_for(200ms);
    settle("progress despite a retired key");
    world_.saboteur.reform();
  }

  // New subscribers read everything again, which finds hidden damage, and producers repeat everything.
  void audit() {
    for (const MemberId member : world_.running())
      world_.subscribers.emplace_back(world_, world_.machine(member), Subscriber::Kind::kAuditor);
    for (Producer& producer : world_.producers) producer.repeat_all();
    settle("all is still there");
    for (const MemberId member : world_.running()) {
      for (std::size_t index = 0; index < Registry::kProducersOfMember; ++index) {
        const auto producer = static_cast<ledger::ProducerId>(index);
        const absl::StatusOr<std::uint64_t> high_water = world_.machine(member).engine().high_water(producer);
        if (high_water.ok()) world_.oracle.on_high_water(member, producer, *high_water);
      }
    }
  }

  // A stream that has lost a block for good is stuck, but no longer than people let it be.
  void take_the_last_resort() {
    const auto stuck = [this] {
      std::vector<MemberId> origins = world_.running();
      std::erase_if(origins, [&](MemberId origin) {
        return world_.chronicle.stream(origin).may_fork() || lack_of_whole_stream(world_, origin).empty();
      });
      return origins;
    };
    if (world_.trace.failed() || (!operator_.give_up_holes() && stuck().empty())) return;
    world_.expect_soon("progress after the last resort", [&] {
      operator_.give_up_holes();
      operator_.attend(true);
      return stuck().empty() ? lack_of_progress(world_) : lack_of_whole_stream(world_, stuck().front());
    });
  }

  bool is_unscathed() {
    return std::ranges::all_of(world_.running(), [&](MemberId member) {
      return world_.oracle.record(member).state == custody::State::kServing;
    });
  }

  World& world_;
  Faults faults_;
  Operator operator_{world_, faults_};
  Storm storm_;
  Dice dice_;
};

}  // namespace

Verdict simulate(std::uint64_t seed, Detail detail, const Profile* forced, bool is_ordered) {
  Dice dice{Dice{seed}.next()};
  const Profile& drawn = draw_profile(dice);
  Setup setup = draw_setup(forced != nullptr ? *forced : drawn, dice);
  setup.order = draw_order(setup, is_ordered, Dice{Dice{~seed}.next()});
  World world{std::move(setup), dice.split(), detail};
  world.trace.count(fmt::format("profile: {}", world.setup.profile.name));
  Story story{world, dice};
  story.tell();
  return world.trace.verdict();
}

}  // namespace tallyrun::sim::fault
