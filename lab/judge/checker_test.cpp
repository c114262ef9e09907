#include <gmock/gmock.h>

#include "lab/judge/example_run.h"

namespace tallyrun::lab {
namespace {

using Kinds = std::map<std::string, std::uint64_t>;

Kinds found_in(const ExampleRun& run) { return run.report().violations.by_kind; }

TEST(Checker, PassesAFlawlessRun) {
  const Report report = ExampleRun{}.report();
  EXPECT_EQ(report.violations.count(), 0);
  EXPECT_EQ(report.order_undecided, 0);
}

TEST(Checker, FindsTheLastBatchMissingAtOneSite) {
  for (const std::size_t site : {0, 1}) {
    ExampleRun run;
    run.withhold(site, 0, 119);
    EXPECT_EQ(found_in(run), (Kinds{{"missing", 1}}));
  }
}

TEST(Checker, FindsASavedBatchThatWasDroppedEverywhere) {
  ExampleRun run;
  run.drop(0, 5, 2);
  EXPECT_EQ(found_in(run), (Kinds{{"missing", 1}}));
}

TEST(Checker, FindsAGap) {
  ExampleRun run;
  run.withhold(1, 0, 50);
  EXPECT_EQ(found_in(run), (Kinds{{"gap", 1}, {"missing", 1}}));
}

TEST(Checker, FindsADuplicateAndDoesNotLetItStandInForAnotherSite) {
  ExampleRun run;
  run.history.sites[1].deliveries.push_back(*run.delivery(1, 0, 119));
  run.withhold(2, 0, 119);
  EXPECT_EQ(found_in(run), (Kinds{{"duplicate", 1}, {"missing", 1}}));
}

TEST(Checker, FindsABatchThatWasSavedTwice) {
  ExampleRun run;
  for (std::size_t site = 0; site < 3; ++site) {
    run.history.sites[site].deliveries.emplace_back(*run.delivery(site, 0, 7)).sequence = 121;
  }
  EXPECT_EQ(found_in(run)["duplicate"], 3);
}

TEST(Checker, FindsReordering) {
  ExampleRun run;
  std::swap(*run.delivery(1, 0, 50), *run.delivery(1, 0, 51));
  EXPECT_EQ(found_in(run), (Kinds{{"gap", 1}, {"reordering", 1}}));
}

TEST(Checker, FindsAWrongPayloadOrSignature) {
  for (const std::uint16_t mark : {kWrongPayload, mark_of(12345)}) {
    ExampleRun run;
    run.delivery(1, 0, 50)->mark = mark;
    EXPECT_EQ(found_in(run), (Kinds{{"missing", 1}, {"wrong_bytes", 1}}));
  }
}

TEST(Checker, FindsBatchesThatNobodyOffered) {
  ExampleRun run;
  run.history.sites[1].deliveries.push_back({.sequence = 121, .serial = 500, .origin = 0, .mark = 1});
  run.history.sites[1].deliveries.push_back({.sequence = 1, .serial = 0, .origin = 9, .mark = 1});
  EXPECT_EQ(found_in(run), (Kinds{{"wrong_bytes", 2}}));
}

TEST(Checker, FindsTwoBatchesDeliveredUnderOneSequence) {
  ExampleRun run;
  const auto first = run.delivery(2, 0, 50), second = run.delivery(2, 0, 51);
  std::swap(first->serial, second->serial);
  std::swap(first->mark, second->mark);
  first->seen = second->seen;
  EXPECT_EQ(found_in(run), (Kinds{{"sequence_not_as_in_receipt", 2}, {"two_batches_one_sequence", 2}}));
}

TEST(Checker, FindsTwoReceiptsOfOneIncarnationUnderOneSequence) {
  ExampleRun run{R"({at_s = 3.05, for_s = 0.01, do = "wipe", sites = [0]})"};
  run.drop(0, 50, 1);
  EXPECT_EQ(found_in(run), (Kinds{{"two_receipts_one_sequence", 1}}));
}

TEST(Checker, FindsARefusedBatchDelivered) {
  ExampleRun run;
  run.offer(0, 50).outcome = Outcome::kRefused;
  EXPECT_EQ(found_in(run), (Kinds{{"refused_but_delivered", 1}}));
}

TEST(Checker, FindsABatchSeenOrAcknowledgedBeforeItWasDurable) {
  ExampleRun run;
  run.history.sites[0].durable[50].at += 10ms;
  EXPECT_EQ(found_in(run), (Kinds{{"receipt_before_durable", 1}}));
  run.history.sites[0].durable.pop_back();
  EXPECT_EQ(found_in(run), (Kinds{{"receipt_before_durable", 2}, {"seen_before_durable", 1}}));
}

TEST(Checker, FindsABatchSeenBeforeItsReceiptUnlessItsOriginHadAFault) {
  for (const char* site : {"0", "1"}) {
    ExampleRun run{std::string{R"({at_s = 3.01, for_s = 0.1, do = "pause", sites = [)"} + site + "]}"};
    run.offer(0, 50).answer = ExampleRun::seen_at(5200ms);
    EXPECT_EQ(found_in(run), (*site == '0' ? Kinds{} : Kinds{{"seen_before_receipt", 1}}));
  }
}

TEST(Checker, BlamesNoNodeForALateClientButSaysThatItCouldNotTell) {
  ExampleRun late_producer;
  late_producer.offer(0, 50).answer.at += 200ms;
  ExampleRun late_subscriber;
  late_subscriber.delivery(1, 0, 50)->seen.absent -= 200ms;
  ExampleRun uncertain_clocks;
  uncertain_clocks.offer(0, 50).answer = ExampleRun::seen_at(5070ms);
  uncertain_clocks.history.clock_error = 10ms;
  for (const ExampleRun* run : {&late_producer, &late_subscriber, &uncertain_clocks}) {
    EXPECT_EQ(found_in(*run), Kinds{});
    EXPECT_EQ(run->report().order_undecided, 1);
  }
}

TEST(Checker, FindsANodeThatDiedOrNeverAnswered) {
  ExampleRun run;
  run.history.sites[2].failures.push_back({3s, "died"});
  run.offer(0, 50).outcome = Outcome::kUnknown;
  EXPECT_EQ(found_in(run), (Kinds{{"node_failed", 1}, {"unanswered", 1}}));
}

TEST(Checker, AllowsALossOnlyWhereADiskWasDestroyedAfterTheReceipt) {
  const std::map<std::string, bool> allowed{{R"(at_s = 3.05, do = "wipe", sites = [0])", true},
                                            {R"(at_s = 3.05, do = "rollback", age_s = 1, sites = [0])", true},
                                            {R"(at_s = 5, do = "rollback", age_s = 1, sites = [0])", false},
                                            {R"(at_s = 1, do = "wipe", sites = [0])", false},
                                            {R"(at_s = 3.05, do = "wipe", sites = [1])", false},
                                            {R"(at_s = 3.05, do = "power_loss", sites = [0])", false}};
  for (const auto& [event, is_allowed] : allowed) {
    ExampleRun run{"{for_s = 0.01, " + event + "}"};
    run.drop(0, 50, 2);
    EXPECT_EQ(found_in(run), (is_allowed ? Kinds{} : Kinds{{"missing", 1}})) << event;
    EXPECT_EQ(run.report().lost_with_disk, is_allowed ? 1 : 0) << event;
  }
}

TEST(Checker, AllowsNoLossOfWhatAPeerHadStored) {
  ExampleRun read{R"({for_s = 0.01, at_s = 3.05, do = "wipe", sites = [0]})"};
  const Delivery reading = *read.delivery(0, 0, 50);
  read.drop(0, 50, 2);
  ASSERT_EQ(read.report().lost_with_disk, 1);
  ExampleRun certified = read, read_tentatively = read;
  read.history.sites[0].deliveries.push_back(reading);
  certified.history.sites[0].certifications.push_back({.serial = 50, .at = reading.seen.at});
  read_tentatively.history.sites[1].tentative.push_back(reading);
  for (const ExampleRun* run : {&read, &certified, &read_tentatively}) {
    EXPECT_EQ(run->report().lost_with_disk, 0);
    EXPECT_EQ(found_in(*run)["missing"], 1);
  }
}

// Batch 50 of site 0 loses its place to a fault, and is saved again after all the others.
ExampleRun run_with_move(const std::string& event) {
  ExampleRun run{"{for_s = 0.01, " + event + "}"};
  Delivery moved = *run.delivery(0, 0, 50);
  moved.sequence = ExampleRun::kBatches;
  moved.seen = ExampleRun::seen_at(12s - 1ms);
  run.drop(0, 50, 2);
  for (SiteHistory& site : run.history.sites) site.deliveries.push_back(moved);
  return run;
}

TEST(Checker, AllowsAMoveOnlyOfWhatNobodyHadReadWhenItsDiskWasDestroyed) {
  const std::map<std::string, bool> allowed{{R"(at_s = 3.05, do = "wipe", sites = [0])", true},
                                            {R"(at_s = 3.05, do = "rollback", age_s = 1, sites = [0])", true},
                                            {R"(at_s = 10, do = "wipe", sites = [0])", false},
                                            {R"(at_s = 3.05, do = "wipe", sites = [1])", false},
                                            {R"(at_s = 3.05, do = "power_loss", sites = [0])", false}};
  for (const auto& [event, is_allowed] : allowed) {
    const ExampleRun run = run_with_move(event);
    EXPECT_EQ(found_in(run), (is_allowed ? Kinds{} : Kinds{{"sequence_not_as_in_receipt", 3}})) << event;
    EXPECT_EQ(run.report().moved_with_disk, is_allowed ? 1 : 0) << event;
  }
}

TEST(Checker, AllowsAMoveOnlyOnceAndToTheSamePlaceEverywhere) {
  ExampleRun differing = run_with_move(R"(at_s = 3.05, do = "wipe", sites = [0])"), twice = differing;
  ++differing.history.sites[1].deliveries.back().sequence;
  EXPECT_EQ(found_in(differing)["sequence_not_as_in_receipt"], 3);
  for (SiteHistory& site : twice.history.sites)
    ++site.deliveries.emplace_back(site.deliveries.back()).sequence;
  EXPECT_EQ(found_in(twice)["duplicate"], 3);
}

TEST(Checker, AllowsNoLossOfWhatAnotherSiteHad) {
  ExampleRun run{R"({at_s = 9.95, do = "wipe", sites = [0]})"};
  run.withhold(2, 0, 119);
  EXPECT_EQ(found_in(run), (Kinds{{"missing", 1}}));
}

}  // namespace
}  // namespace tallyrun::lab
