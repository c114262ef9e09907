#include "multicast/planning/host_controller.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Its appends take no time. The origins follow its intake once they have heard of it.
class AHostBehindAPageCache : public testing::TestWithParam<double> {
 protected:
  AHostBehindAPageCache() { context.report.downlink = load * 2; }

  void run(Duration span) {
    lag_most = 0s;
    intake_least = kUnlimited;
    const std::uint64_t received_before = received;
    for (const Instant end = now + span; now < end; now += 1ms) {
      const auto bytes = static_cast<std::size_t>(std::min(load, heard).bytes_in(1ms));
      received += bytes;
      host.on_stored(bytes, 0s, now);
      if (now >= sync_ends) begin_next_sync();
      if (now < heartbeat_due) continue;
      heartbeat_due = now + context.timing.heartbeat;
      heard = host.intake();
      host.judge(received, /*sent_bytes=*/0, now);
      intake_least = std::min(intake_least, host.intake());
    }
    carried = Rate::of(static_cast<double>(received - received_before), span);
  }

  void begin_next_sync() {
    host.on_sync_ended(now);
    lag_most = std::max(lag_most, now - std::exchange(sync_before_began, std::exchange(sync_began, now)));
    host.on_sync_begun(now);
    const auto bytes = static_cast<double>(received - std::exchange(synced, received));
    sync_ends = now + latency + std::exchange(pause, 0s) + scaled(disk.time_for(bytes), 1 + swing);
    swing = -swing;
  }

  TestContext context{60, kAnn};
  HostController host{context};
  Rate load = Rate::megabits(800), disk = load * 4, heard = kUnlimited, intake_least, carried;
  Duration latency = 5ms, pause{}, lag_most{};
  Instant now = kStart, heartbeat_due = kStart;
  Instant sync_ends = kStart, sync_began = kStart, sync_before_began = kStart;
  double swing = 0;  // every other sync is longer by this part, and the rest shorter
  std::uint64_t received = 0, synced = 0;
};

INSTANTIATE_TEST_SUITE_P(PartOfTheLoad, AHostBehindAPageCache, testing::Values(0.9, 0.6, 0.3, 0.1));

TEST_P(AHostBehindAPageCache, TakesInWhatItsDiskCanSyncAndAllOnceThatIsQuickAgain) {
  run(5s);
  disk = load * GetParam();
  run(60s);
  EXPECT_LT(lag_most, 20s);
  run(600s);
  EXPECT_LT(lag_most, 2s);
  EXPECT_GT(carried, disk * 0.85);

  disk = load * 4;
  run(10s);
  EXPECT_EQ(host.intake(), kUnlimited);
}

TEST_F(AHostBehindAPageCache, IsNotMisledByEveryOtherSyncBeingQuick) {
  disk = load * 0.6;
  swing = 0.4;
  run(600s);
  EXPECT_LT(lag_most, 10s);
}

TEST_F(AHostBehindAPageCache, SlowsNobodyForOnePauseOfItsDisk) {
  run(5s);
  pause = 700ms;
  run(10s);
  EXPECT_GE(intake_least, load);
}

TEST_F(AHostBehindAPageCache, SlowsNobodyForSyncsThatAreLongThoughTheyWriteLittle) {
  load = Rate::megabits(2);
  latency = 1s;
  run(30s);
  EXPECT_EQ(intake_least, kUnlimited);
}

TEST_F(AHostBehindAPageCache, SlowsNobodyWhileASyncHangs) {
  run(5s);
  pause = 60s;
  run(50s);
  EXPECT_EQ(intake_least, kUnlimited);
}

TEST_F(AHostBehindAPageCache, TakesBackALimitThatDoesNotShortenItsSyncs) {
  disk = load * 100;
  run(5s);
  latency = 1s;
  run(30s);
  run(60s);
  EXPECT_GT(carried, load * 0.99);
}

TEST_F(AHostBehindAPageCache, CarriesAllOnADiskThatIsOnlySlowToAnswer) {
  latency = 400ms;
  disk = load * 100;
  run(30s);
  run(60s);
  EXPECT_GT(carried, load * 0.99);
}

}  // namespace
}  // namespace tallyrun::multicast
