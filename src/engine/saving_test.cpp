#include "engine/test_network.h"

namespace tallyrun::engine {
namespace {

using custody::Level;
using custody::Reason;
using custody::State;

TEST(Saving, EveryMemberReadsEveryStreamInOrder) {
  TestNetwork network{4};
  network.start_all();
  for (std::size_t origin = 0; origin < 4; ++origin) {
    EXPECT_EQ(network.save(origin, 1, "a").sequence, 1);
    EXPECT_EQ(network.save(origin, 2, std::string(100'000, 'b')).sequence, 2);
  }
  for (std::size_t origin = 0; origin < 4; ++origin) {
    EXPECT_TRUE(network.run_until_read({0, 1, 2, 3}, origin, {"a", std::string(100'000, 'b')}));
  }
}

TEST(Saving, AMemberOnItsOwnReadsItsStream) {
  TestNetwork network{1};
  network.start_all();
  network.save(0, 1, "a");
  EXPECT_TRUE(network.run_until_read({0}, 0, {"a"}));
}

TEST(Saving, NothingIsForwardedWhileTheReceiptIsUnwritten) {
  TestNetwork network{3};
  network.start_all();
  network.node(0).keeps_holds = true;
  custody::Outcome held = network.submit(0, network.batch(0, 1, "a"));
  network.run(5s);
  for (std::size_t reader = 0; reader < 3; ++reader) EXPECT_EQ(*network.read(reader, 0), Payloads{});
  held = custody::Refusal{};
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a"}));
}

TEST(Saving, TheOriginsSubscribersWaitUntilAQuorumHasTheBatch) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({0});
  network.save(0, 1, "a");
  network.run(2s);
  EXPECT_EQ(network.read_committed(0, 0), Payloads{});
  EXPECT_TRUE(absl::IsUnavailable(network[0].delivery().fetch_committed(member_at(0), 1).status()));
  network.heal();
  EXPECT_TRUE(network.run_until_committed({0}, 0, {"a"}));
}

TEST(Saving, ARetryGetsTheFirstReceiptAlsoAfterARestart) {
  TestNetwork network{3};
  network.start_all();
  const Reply first = network.offer(0, network.batch(0, 5, "a"));
  const ledger::Receipt receipt = network.save(0, 5, "a");
  EXPECT_EQ(std::get<custody::Saved>(first->value()).receipt, receipt);
  network.kill(0);
  network.node(0).disk.lose_power();
  network.start(0);
  EXPECT_EQ(network.save(0, 5, "a"), receipt);
  EXPECT_GT(network.save(0, 6, "b").incarnation, receipt.incarnation);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a", "b"}));
}

TEST(Saving, ANumberThatIsUnderWayIsNotFresh) {
  TestNetwork network{3};
  network.start_all();
  network.node(0).slow_executor = custody::Executor::kOriginLog;
  network.offer(0, network.batch(0, 1, "is being saved"));
  network.run(100ms);
  ASSERT_EQ(network[0].high_water({}).value(), 0);
  EXPECT_EQ(network[0].fresh_number({}), 2);
  network.offer(0, network.batch(0, 3, "waits"));
  network.offer(0, network.batch(0, UINT64_MAX - 1, "may be forged"));
  EXPECT_EQ(network[0].fresh_number({}), 4);
}

TEST(Saving, AStartReadsOnlyTheEndOfALongLog) {
  TestNetwork network{3};
  network.settings.custody.replay_bytes = 1000;
  network.start_all();
  const std::string payload(400, '.');
  std::vector<ledger::Receipt> receipts;
  while (receipts.size() < 12) {
    receipts.push_back(network.save(0, receipts.size(), payload));
    network.run(10s);
  }
  network.kill(0);
  network.start(0);
  EXPECT_EQ(network.save(0, 10, payload), receipts[10]);
  EXPECT_EQ(network.refusal(0, network.batch(0, 0, payload)), Reason::kAlreadySaved);
}

TEST(Saving, ANumberInAGapIsSavedButATakenOneIsAConflict) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 9, "a");
  EXPECT_EQ(network.save(0, 4, "b").sequence, 2);
  EXPECT_EQ(network.refusal(0, network.batch(0, 9, "c")), Reason::kConflict);
  EXPECT_EQ(*network[0].high_water({}), 9);
}

TEST(Saving, BadBatchesAreRefusedAndDoNotTakeTheirNumber) {
  TestNetwork network{3};
  network.settings.custody.payload_bytes_max = 10;
  network.start_all();
  ledger::Batch forged = network.batch(0, 1, "a");
  forged.payload = Slice::adopt(std::string{"x"});
  ledger::Batch stranger = network.batch(0, 1, "a");
  stranger.producer = ledger::ProducerId{3};
  EXPECT_EQ(network.refusal(0, forged), Reason::kBadSignature);
  EXPECT_EQ(network.refusal(0, stranger), Reason::kUnknownProducer);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "")), Reason::kBadSize);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "eleven long")), Reason::kBadSize);
  EXPECT_EQ(network.save(0, 1, "a").sequence, 1);
  EXPECT_EQ(network.refusal(0, forged), Reason::kBadSignature);
}

TEST(Saving, AnOvertakenNumberIsRefusedWithoutALookAtItsSignature) {
  TestNetwork network{3};
  network.start_all();
  constexpr std::uint64_t kLast = 2 * ledger::SavedNumbers::kRunsMax + 4;
  for (std::uint64_t number = 2; number < kLast; number += 2) network.offer(0, network.batch(0, number, "a"));
  network.save(0, kLast, "a");
  const auto forged = [&](std::uint64_t number) {
    ledger::Batch batch = network.batch(0, number, "a");
    batch.signature = {};
    return batch;
  };
  EXPECT_EQ(network.refusal(0, forged(1)), Reason::kOvertaken);
  EXPECT_EQ(network.refusal(0, forged(2)), Reason::kBadSignature) << "a forgery is never called saved";
}

TEST(Saving, OverloadIsRefusedWithAHintWhileTheAllowanceIsUsed) {
  TestNetwork network{3};
  network.settings.multicast.stream_rate_max = Rate::megabytes(0.1);
  network.settings.custody.memory_bytes = 4 << 20;
  network.start_all();
  std::vector<Reply> replies;
  const auto payload_of = [](std::size_t number) { return std::to_string(number) + std::string(6000, '.'); };
  while (replies.size() < 1000) {
    replies.push_back(network.offer(0, network.batch(0, replies.size(), payload_of(replies.size())), 1s));
    network.run(10ms);
  }
  network.run(2s);

  Payloads saved;
  for (std::size_t number = 0; number < replies.size(); ++number) {
    const auto* refusal = std::get_if<custody::Refusal>(&replies[number]->value());
    if (refusal == nullptr) saved.push_back(payload_of(number));
    if (refusal != nullptr) {
      EXPECT_TRUE(refusal->reason == Reason::kNetworkBusy && refusal->retry_after > 0s);
    }
  }
  EXPECT_NEAR(saved.size(), 11 * 100'000 / 6200, 15) << "ten seconds of load, and one of waiting";
  EXPECT_TRUE(network.run_until_read({1}, 0, saved));
}

TEST(Saving, ABatchThatIsLargerThanTheQueueWaitsBehindSmallOnes) {
  TestNetwork network{3};
  network.settings.custody.memory_bytes = 64 << 10;
  network.start_all();
  network.offer(0, network.batch(0, 1, "small"), 1min);
  const Reply large = network.offer(0, network.batch(0, 2, std::string(100'000, '.')), 1min);
  network.run(10s);
  EXPECT_TRUE(std::holds_alternative<custody::Saved>(large->value()));
}

TEST(Saving, TheQueueIsBoundedButNeverRefusesASavedBatch) {
  TestNetwork network{3};
  network.settings.multicast.stream_rate_max = Rate::megabytes(0.001);
  network.settings.custody.memory_bytes = 64 << 10;
  network.start_all();
  const ledger::Receipt receipt = network.save(0, 1, "a");
  Reply last;
  for (int number = 2; number < 100; ++number)
    last = network.offer(0, network.batch(0, number, std::string(1000, '.')), 1min);
  EXPECT_EQ(std::get<custody::Refusal>(last->value()).reason, Reason::kQueueFull);
  EXPECT_LE(network.status(0).waiting_bytes, 32 << 10);
  EXPECT_EQ(network.save(0, 1, "a"), receipt);
}

TEST(Saving, RetriesThatFoundNoRoomTogetherAreNotToldToComeBackTogether) {
  TestNetwork network{3};
  network.settings.custody.memory_bytes = 64 << 10;  // for checking one at a time
  network.start_all();
  const std::string payload(50'000, '.');
  network.save(0, 1, payload);
  const ledger::Batch batch = network.batch(0, 1, payload);
  std::multiset<Instant> due;
  while (due.size() < 50) due.insert(network.now);
  int attempts = 0, receipts = 0;
  const auto on_outcome = [&](custody::Outcome outcome) {
    const auto* refusal = std::get_if<custody::Refusal>(&outcome);
    refusal != nullptr ? void(due.insert(network.now + refusal->retry_after)) : void(++receipts);
  };
  ASSERT_TRUE(network.run_until([&] {
    for (; !due.empty() && *due.begin() <= network.now; due.erase(due.begin()), ++attempts)
      network[0].submit(batch, network.now + 2s, on_outcome, network.now);
    return receipts == 50;
  }));
  EXPECT_LT(attempts, 4 * receipts);
}

TEST(SlowDisk, IsNamedAsTheReasonAndNotAMissingMajority) {
  TestNetwork network{4};
  network.start_all();
  network.node(0).slow_executor = custody::Executor::kSync;
  ASSERT_TRUE(network.run_until([&] { return network.state(0) != State::kServing; }));
  EXPECT_EQ(network.state(0), State::kDiskSlow);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kDiskSlow);

  network.node(0).slow_executor.reset();
  for (custody::Completion& completion : network.node(0).hanging) network.node(0).post(std::move(completion));
  EXPECT_TRUE(network.run_until_serving(0));
}

TEST(Saving, StopsWithoutAMajority) {
  TestNetwork network{3};
  network.start_all();
  network.isolate({0});
  ASSERT_TRUE(network.run_until([&] { return network.state(0) == State::kNoMajority; }));
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kNoMajority);
  network.save(1, 1, "the others go on");
  network.heal();
  EXPECT_EQ(network.save(0, 1, "a").sequence, 1);
}

TEST(Saving, AFullDiskRefusesUntilThereIsRoom) {
  TestNetwork network{3};
  network.start_all();
  network.node(0).disk.set_capacity(network.node(0).disk.used_bytes());
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, std::string(50'000, 'a'))), Reason::kDiskFull);
  network.node(0).disk.set_capacity(1 << 30);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"b"}));
}

// `roster close` would name it, and after a loss of power all readers would wait for a block that nobody has.
TEST(Saving, ABlockWhoseSyncHasFailedIsNotTheTipInStatus) {
  TestNetwork network{3};
  network.start_all();
  network.save(0, 1, "a");
  network.node(0).disk.fail_syncs(true);
  ASSERT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kDiskFailed);
  EXPECT_EQ(network.status(0).streams[0].tip.next_sequence, 2);
}

TEST(Saving, AFailedSyncGivesNoReceiptAndForwardsNothing) {
  TestNetwork network{3};
  network.start_all();
  network.node(0).disk.fail_syncs(true);
  EXPECT_EQ(network.refusal(0, network.batch(0, 1, "a")), Reason::kDiskFailed);
  network.node(0).disk.fail_syncs(false);
  network.run(2s);
  EXPECT_EQ(network.refusal(0, network.batch(0, 2, "b")), Reason::kDiskFailed);
  EXPECT_EQ(*network.read(1, 0), Payloads{});

  network.kill(0);
  network.start(0);
  EXPECT_EQ(network.save(0, 1, "a").sequence, 1);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a"}));
}

TEST(Awaiting, AMajorityDoesNotWaitForTheAbsentButEveryoneDoes) {
  TestNetwork network{3};
  network.start_all();
  network.kill(2);
  ledger::Receipt receipt = network.save(0, 1, "a");
  std::optional<absl::Status> majority, everyone, impatient, mistaken;
  const auto await = [&](Level level, Duration patience, std::optional<absl::Status>& result) {
    network[0].await(
        receipt, level, network.now + patience, [&](absl::Status status) { result = status; }, network.now);
  };
  await(Level::kHeldByMajority, 1h, majority);
  await(Level::kDeliveredToAll, 1h, everyone);
  await(Level::kDeliveredToAll, 1s, impatient);
  ++receipt.incarnation;
  await(Level::kSaved, 1h, mistaken);
  EXPECT_FALSE(majority);
  network.run(3s);
  EXPECT_EQ(majority, absl::OkStatus());
  EXPECT_TRUE(absl::IsDeadlineExceeded(impatient.value()));
  EXPECT_TRUE(absl::IsNotFound(mistaken.value()));
  EXPECT_FALSE(everyone);

  network.start(2);
  ASSERT_TRUE(network.run_until([&] { return everyone.has_value(); }));
  EXPECT_EQ(*network.read(2, 0), Payloads{"a"});
}

}  // namespace
}  // namespace tallyrun::engine
