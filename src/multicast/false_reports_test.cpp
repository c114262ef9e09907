// Whatever fewer than a third of the members report, the others go on at a tenth of their rate or more.
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

constexpr std::size_t kMembers = 10;
constexpr std::array<std::size_t, 3> kLiars{7, 8, 9};
constexpr MemberId kSlow{9};
constexpr Rate kOffered = TestNode::kLink / 2, kHuge{1e12};
constexpr Duration kStep = 50ms;

// The part of what is offered to Ann that she may send, on average.
double part_admitted(
    TestNode& ann, Duration span, const std::function<void()>& each_step = [] {}) {
  double parts = 0;
  for (const Instant end = ann.now + span; ann.now < end;) {
    each_step();
    ann.node.on_offered(static_cast<std::size_t>(kOffered.bytes_in(kStep)), ann.now);
    ann.run(kStep);
    parts += std::min(1.0, ann.node.admission(0, ann.now).rate / kOffered);
  }
  return parts / ratio(span, kStep);
}

double part_admitted_at_last(TestNode& ann) {
  part_admitted(ann, 10s);
  return part_admitted(ann, 2s);
}

TEST(ASlowReceiver, HoldsTheOriginsBackAsFarAsATenth) {
  TestNode ann{kMembers};
  ann.reports[index_of(kSlow)].intake = kOffered * 0.12;
  EXPECT_NEAR(part_admitted_at_last(ann), 0.12, 0.01);
  EXPECT_FALSE(ann.status_of(kSlow).absent);
}

TEST(ASlowReceiver, BelowATenthIsAbsentUntilItIsFaster) {
  for (const std::size_t members : {std::size_t{2}, std::size_t{3}, kMembers}) {
    for (const double part : {0.0, 0.08}) {
      TestNode ann{members};
      ann.reports[1].intake = kOffered * part;
      EXPECT_GT(part_admitted_at_last(ann), 0.9) << members << " members, at " << part;
      EXPECT_TRUE(ann.status_of(kBob).absent);

      ann.reports[1].intake = kOffered / 2;
      EXPECT_NEAR(part_admitted_at_last(ann), 0.5, 0.02);
      EXPECT_FALSE(ann.status_of(kBob).absent);
    }
  }
}

// The links' estimates follow their use, which the slow receiver itself keeps low.
TEST(ASlowReceiver, IsAbsentAlsoWhileUndeclaredLinksAreAtTheirFirstGuess) {
  constexpr Rate kGuess = Rate::megabits(20);
  TestNode ann{kMembers, {}};
  for (Report& report : ann.reports) {
    report.output = report.intake = kGuess;
    report.output_untried = report.intake_untried = true;
  }
  part_admitted_at_last(ann);
  EXPECT_FALSE(ann.status_of(kSlow).absent);
  ann.reports[index_of(kSlow)].intake = kOffered * 0.08;
  EXPECT_GT(part_admitted_at_last(ann), 0.3);
  EXPECT_TRUE(ann.status_of(kSlow).absent);
}

TEST(UntriedDownlinks, AreNotAbsentHoweverMuchIsOffered) {
  TestNode ann{kMembers, {}};
  for (Report& report : ann.reports) {
    report.intake = Rate::megabits(20);
    report.output_untried = report.intake_untried = true;
  }
  part_admitted(ann, 10s, [&] { ann.node.on_offered(100 << 20, ann.now); });
  for (const MemberStatus& member : ann.node.status(ann.now).members) EXPECT_FALSE(member.absent);
}

TEST(ASlowReceiver, IsNotAbsentWhileTheOnlyBusyStreamIsItsOwn) {
  TestNode ann{kMembers, {.uplink_hint = TestNode::kLink, .downlink_hint = kOffered / 20}};
  part_admitted_at_last(ann);
  EXPECT_FALSE(ann.status_of(kAnn).absent);
}

// Ann lacks a gigabyte of each stream. Repairs would take nearly half of her link, and leave less than the
// floor.
TEST(ASlowReceiver, IsNotAbsentForWhatItKeepsToCatchUp) {
  TestNode ann{kMembers};
  Group group = group_of(kMembers, kAnn);
  group.receiver_floor = TestNode::kLink * 0.7;
  ann.node.set_group(group, ann.now);
  for (Report& report : ann.reports) report.demand = TestNode::kLink, report.stream_end = 1 << 30;
  const Bytes bytes(1000);
  for (int step = 0; step < 1000; ++step) {
    for (std::size_t peer = 1; peer < kMembers; ++peer)
      ann.hear(member_at(peer), {Chunk{Leg::kFanOut, member_at(peer), (1 << 30) - bytes.size(), bytes}});
    ann.run(10ms);
    ASSERT_FALSE(ann.status_of(kAnn).absent) << step;
  }
  Rate least = kUnlimited;
  for (const ControlMessage& message : ann.sent_to<ControlMessage>(kBob)) {
    const Report told = decode_heartbeat(message.body)->report;
    if (told.catching_up) least = std::min(least, told.intake);
  }
  EXPECT_GT(least, group.receiver_floor);
  EXPECT_LT(least, TestNode::kLink * 0.9);
}

TEST(TheFloor, DoesNotSinkWithClientsThatOfferOnlyWhatIsTaken) {
  TestNode ann{kMembers};
  ann.reports[index_of(kSlow)].intake = kOffered * 0.12;
  part_admitted_at_last(ann);
  for (int step = 0; step < 400; ++step) {
    ann.reports[index_of(kSlow)].intake = ann.node.status(ann.now).receiver_floor * 1.01;
    ann.node.on_offered(static_cast<std::size_t>((kOffered / 5).bytes_in(kStep)), ann.now);
    ann.run(kStep);
  }
  EXPECT_GT(ann.node.admission(0, ann.now).rate / kOffered, 0.09);
}

// Clients that are refused wait before they try again. Once that let the floor sink to a trickle, and stay
// there.
TEST(TheFloor, IsAHundredthOfTheLinksHoweverLittleIsOffered) {
  TestNode ann{kMembers};
  ann.reports[index_of(kSlow)].intake = {};
  ann.run(10s);
  EXPECT_GT(ann.node.status(ann.now).receiver_floor, TestNode::kLink / 200);
  EXPECT_GT(ann.node.status(ann.now).allowance, TestNode::kLink / 200);
}

TEST(TheFloor, IsTheRostersIfThatNamesOne) {
  TestNode ann{kMembers};
  Group group = group_of(kMembers, kAnn);
  group.receiver_floor = kOffered / 100;
  ann.node.set_group(group, ann.now);
  ann.reports[index_of(kSlow)].intake = kOffered / 50;
  EXPECT_NEAR(part_admitted_at_last(ann), 0.02, 0.002);
}

TEST(TheFloor, IsNotMovedByFewerThanAThird) {
  for (const Rate figure : {Rate{}, kHuge}) {
    for (const double load : {1, 10}) {
      TestNode honest{kMembers}, misled{kMembers};
      for (const std::size_t liar : kLiars) {
        Report& report = misled.reports[liar];
        report.output = report.intake = report.demand = figure;
        report.output_untried = report.intake_untried = true;
      }
      for (TestNode* ann : {&honest, &misled}) {
        part_admitted(*ann, 10s, [&] {
          ann->node.on_offered(static_cast<std::size_t>(kOffered.bytes_in(kStep) * (load - 1)), ann->now);
        });
      }
      EXPECT_NEAR(
          misled.node.status(misled.now).receiver_floor / honest.node.status(honest.now).receiver_floor, 1,
          0.1);
    }
  }
}

TEST(FalseReports, CannotHoldAnOriginBelowATenth) {
  using Lie = std::function<void(Report&)>;
  const Lie attract = [](Report& it) { it.terms->capacity = kHuge; };
  const std::map<std::string, std::vector<Lie>> lies{
      {"nothing at all", {[](Report& it) { it = {}; }}},
      {"no intake", {[](Report& it) { it.intake = {}; }}},
      {"no intake, while catching up",
       {[](Report& it) { it.intake = {}, it.intake_limit = IntakeLimit::kBacklog; }}},
      {"a narrow downlink, wanted by all",
       {[](Report& it) { it.intake = kOffered * 0.11, it.demand = kHuge; }}},
      {"endless demand", {[](Report& it) { it.output = it.demand = kHuge; }}},
      {"a tiny relay", {[](Report& it) { it.terms->capacity = kOffered / 100; }}},
      {"an overloaded relay", {attract, [](Report& it) { it.terms->load = 1e6; }}},
      {"a relay with a large penalty", {attract, [](Report& it) { it.terms->penalty = 60s; }}},
      {"a relay with a long queue", {attract, [](Report& it) { it.terms->queue = 60s; }}},
      {"a relay with a queue that is just believed", {attract, [](Report& it) { it.terms->queue = 190ms; }}},
      {"far away and late", {[](Report& it) { it.round_trip_farthest = it.lateness = 60s; }}}};
  for (const auto& [name, parts] : lies) {
    TestNode ann{kMembers};
    for (const std::size_t liar : kLiars) {
      for (const Lie& lie : parts) lie(ann.reports[liar]);
    }
    part_admitted(ann, 5s);
    EXPECT_GT(part_admitted(ann, 30s), 0.095) << name;
    EXPECT_EQ(ann.node.round_trip_max(), 100ms) << name;
  }
}

}  // namespace
}  // namespace tallyrun::multicast
