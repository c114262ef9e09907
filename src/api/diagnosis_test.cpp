#include "api/diagnosis.h"

#include <gmock/gmock.h>

#include "api/metrics.h"
#include "api/wording.h"

namespace tallyrun::api {
namespace {

class Diagnosis : public testing::Test {
 protected:
  Diagnosis() {
    status_.set_ready(true);
    for (const char* name : {"basel", "lagos", "lima", "osaka", "oslo", "perth"}) {
      v1::MemberStatus& added = *status_.add_members();
      added.set_id(status_.members_size() - 1);
      added.set_name(name);
      added.set_live(true);
      added.set_direct(true);
    }
  }

  v1::MemberStatus& member(int id) { return *status_.mutable_members(id); }
  std::string answer(std::size_t question) const { return diagnose(status_)[question].text; }

  v1::NodeStatus status_;
};

TEST_F(Diagnosis, FindsNothingWrongWithAHealthyNetwork) {
  for (const Answer& each : diagnose(status_)) EXPECT_EQ(each.concern, Concern::kNone) << each.question;
  EXPECT_EQ(answer(0), "Yes, all 6 members.");
}

TEST_F(Diagnosis, NamesAMemberWhoseReleaseCannotFollowTheRoster) {
  status_.set_roster_feature_level(4);
  member(2).set_version("0.5.0");
  member(2).set_feature_level(3);
  member(3).set_version("0.6.0");
  member(3).set_feature_level(4);
  EXPECT_EQ(answer(0), "No. On a release that cannot follow the roster: lima.");
  member(2).set_feature_level(4);
  member(2).set_standby_feature_level(3);
  EXPECT_EQ(answer(0), "No. On a release that cannot follow the roster: the standby of lima.");
}

TEST_F(Diagnosis, NamesASuspendedMemberThoughItIsCurrent) {
  member(2).set_suspended(true);
  EXPECT_EQ(answer(0), "Yes, all 6 members. Suspended, so nothing is kept for: lima.");
  status_.set_ready(false);
  EXPECT_TRUE(answer(0).ends_with("But trimming waits for commits, and for nodes that are starting."));
}

TEST_F(Diagnosis, ANodeThatIsCatchingUpIsNotHealthy) {
  EXPECT_TRUE(is_healthy(status_));
  status_.add_catching_up_on(2);
  EXPECT_FALSE(is_healthy(status_));
  v1::NodeStatus stalled = status_;
  stalled.add_stalled_on(2);
  EXPECT_EQ(diagnose(stalled)[0].text, "No. Stalled at this node: " + stalled.members(2).name() + ".");
  EXPECT_EQ(answer(0), "No. This node is behind on: lima.");
}

TEST_F(Diagnosis, AStandbyCallsNoStreamStalled) {
  status_.set_state("standby");
  status_.add_stalled_on(2);
  EXPECT_EQ(answer(0), "This node stands by, and cannot tell.");
}

TEST_F(Diagnosis, ANodeWhoseOwnBatchesDoNotCommitIsNotHealthy) {
  status_.add_not_committing(status_.member() + 1);
  EXPECT_TRUE(is_healthy(status_));
  status_.add_not_committing(status_.member());
  EXPECT_FALSE(is_healthy(status_));
}

TEST_F(Diagnosis, AMemberThatStoresNoMoreIsNotCurrent) {
  member(2).set_not_storing(true);
  EXPECT_EQ(answer(0), "No. Storing no more of our stream: lima.");
  EXPECT_EQ(diagnose(status_)[0].concern, Concern::kAlarm);
}

TEST_F(Diagnosis, ACopyWithAHoleIsNotCurrent) {
  member(2).set_damaged_bytes(200);
  EXPECT_EQ(answer(0), "No. Part of our copy of the stream of lima cannot be read.");
}

TEST_F(Diagnosis, WhatArrivesBeyondTheOptimumIsBacklog) {
  v1::NodeStatus after = status_;
  after.set_uptime_seconds(2);
  after.set_optimum_rate(100);
  (*after.mutable_counters())["stream_bytes_received"] = 500;
  EXPECT_EQ(throughput_between(status_, after).goodput, 100);
  EXPECT_EQ(throughput_between(status_, after).backlog, 150);
}

TEST_F(Diagnosis, NamesWhoIsNotCurrentWorstFirst) {
  member(1).set_catching_up(true);
  member(2).set_live(false);
  member(3).set_live(false);
  EXPECT_EQ(answer(0), "No. Silent: lima and osaka. Catching up: lagos.");
  EXPECT_EQ(diagnose(status_)[0].concern, Concern::kAlarm);
}

TEST_F(Diagnosis, RaisesAnAlarmForAMemberBelowTheReceiverFloor) {
  member(1).set_absent(true);
  EXPECT_EQ(answer(0), "No. Absent, for being too slow to wait for: lagos.");
  EXPECT_EQ(diagnose(status_)[0].concern, Concern::kAlarm);
}

TEST_F(Diagnosis, DoesNotTakeBytesInFlightForLag) {
  member(1).set_fair_rate(100e6);
  member(1).set_bytes_behind(30'000'000);
  member(2).set_bytes_behind(30'000'000);
  EXPECT_EQ(answer(0), "No. This node is behind on: lima.");
}

TEST_F(Diagnosis, NamesTheReceiverThatSetsThePace) {
  status_.set_limit(v1::LIMIT_DOWNLINK);
  status_.set_limiting_member(5);
  status_.set_allowed_rate(1.25e6);
  EXPECT_EQ(answer(1), "The downlink, disk or CPU of perth. This member may send 1.25 MB/s.");
  EXPECT_EQ(answer(2), "perth sets everyone's pace.");
}

TEST_F(Diagnosis, SaysWhoPinsTheLogAndHowLongTheDiskLasts) {
  for (std::uint32_t id = 1; id < 6; ++id) status_.add_pinned_by(id);
  status_.set_full_in_seconds(9000);
  EXPECT_EQ(answer(2), "Our log is kept for lagos, lima, osaka and 2 more; the disk is full in 2.5 h.");
}

TEST_F(Diagnosis, PointsToTheConsumersIfThisNodeHoldsTheRoom) {
  status_.add_pinned_by(status_.member());
  EXPECT_THAT(answer(2), testing::HasSubstr("`tallyrun consumer list`"));
}

TEST_F(Diagnosis, SaysThatTheOthersNoLongerWaitForThisNode) {
  member(1).set_trimmed_ahead(true);
  EXPECT_EQ(answer(0), "No. The others trim what this node or its consumers lack, of lagos.");
}

TEST_F(Diagnosis, SuspectsOnlyOnProof) {
  member(1).set_altered_chunks(1);
  for (const int id : {2, 3}) {
    member(id).set_withheld_chunks(40);
    member(id).set_excess_requests(9);
  }
  member(2).set_strained(true);
  EXPECT_EQ(answer(2), "Seen to misbehave: lagos. Relaying poorly or asking too much: lima.");
}

TEST_F(Diagnosis, AndTheMetricsTellOfAFormerMembersStream) {
  v1::MemberStatus& former = *status_.add_former_members();
  former.set_id(6);
  former.set_name("oslo");
  former.set_invalid(true);
  EXPECT_EQ(answer(0), "No. Stopped at a block that is not valid: oslo.");
  former.set_incomplete(true);
  for (const char* series : {R"(invalid{member="oslo#6"} 1)", R"(incomplete{member="oslo#6"} 1)"})
    EXPECT_THAT(to_metrics(status_), testing::HasSubstr(series));
}

TEST(Wording, NeverRoundsIntoAnExponent) {
  EXPECT_EQ(bytes_text(0), "0 B");
  EXPECT_EQ(bytes_text(999.4), "999 B");
  EXPECT_EQ(bytes_text(999'600), "1 MB");
  EXPECT_EQ(link_text(1.25e9), "10 Gbit/s");
}

}  // namespace
}  // namespace tallyrun::api
