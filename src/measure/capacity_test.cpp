#include "measure/capacity.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace tallyrun::measure {
namespace {

constexpr Rate kLink = Rate::megabits(100);
constexpr Duration kStep = 30ms;
constexpr Capacity::Tuning kTuning{.queue_tolerated = 8ms,
                                   .reaction = 3 * kStep,
                                   .use_to_climb = 0.8,
                                   .startup_gain = 1.6,
                                   .bytes_include_lost = false};

// A link with a drop-tail buffer, fed at the rate that a Capacity chooses. Samples come two steps late.
class Bottleneck {
 public:
  explicit Bottleneck(Rate hint) : estimate{hint} {}

  struct Outcome {
    double share = 0;  // of the link, that carried our bytes
    Duration queue_mean{};
    double loss_worst = 0;
  };

  Outcome run(Duration span) {
    Outcome outcome;
    const auto steps = span / kStep;
    for (int step = 0; step < steps; ++step) {
      if (stands_still && step % (2 * kStepsOfStall) < kStepsOfStall) {
        stall();
        continue;
      }
      const LinkSample& sample = on_the_way_.emplace_back(carry());
      on_the_way_.back().passed_over = std::exchange(stalled_, 0s);
      outcome.share += sample.bytes / capacity.bytes_in(kStep) / static_cast<double>(steps);
      outcome.queue_mean += sample.queue / steps;
      outcome.loss_worst = std::max(outcome.loss_worst, sample.loss());
      now_ += kStep;
      if (on_the_way_.size() <= 2) continue;
      estimate.on_sample(on_the_way_.front(), tuning, now_);
      on_the_way_.pop_front();
    }
    return outcome;
  }

  Capacity estimate;
  Capacity::Tuning tuning = kTuning;
  Rate capacity = kLink;
  Rate demand = kUnlimited;
  Duration buffer = 50ms;
  bool polices = false;       // the buffer is a bucket of tokens, and delays nothing
  bool stands_still = false;  // the host, for half of the time
  double loss = 0;
  // The way beyond the link adds from `delay` to `delay + jitter`.
  Duration delay{}, jitter{};
  // A rival that, like TCP, takes whatever we leave, and keeps the queue this long.
  Duration rival_queue{};

 private:
  static constexpr double kDatagramBytes = 1500;
  static constexpr int kStepsOfStall = 2;

  void stall() {
    queued_ = std::max(0.0, queued_ - capacity.bytes_in(kStep));
    stalled_ += kStep;
    now_ += kStep;
  }

  LinkSample carry() {
    const double sent = std::min(estimate.rate(), demand).bytes_in(kStep);
    const double served = std::min(queued_ + sent, capacity.bytes_in(kStep));
    const double dropped = std::max(0.0, queued_ + sent - served - capacity.bytes_in(buffer));
    queued_ += sent - served - dropped;
    double lost = 0;
    for (int datagram = 0; datagram < served / kDatagramBytes; ++datagram)
      lost += random_.chance(loss) ? 1 : 0;
    const Duration beyond = delay + (jitter > 0s ? random_.up_to(jitter) : 0s);
    const Losses losses{served / kDatagramBytes - lost, lost + dropped / kDatagramBytes};
    const Duration queue = polices ? 0s : std::max(capacity.time_for(queued_), rival_queue);
    return {kStep + delay - std::exchange(delay_before_, delay),
            queue + beyond,
            served,
            losses.received,
            losses.lost,
            losses};
  }

  Random random_{1};
  Instant now_;
  double queued_ = 0;
  Duration delay_before_{}, stalled_{};
  std::deque<LinkSample> on_the_way_;
};

void expect_settled(Bottleneck& link) {
  const Bottleneck::Outcome outcome = link.run(20s);
  EXPECT_GT(outcome.share, 0.95);
  EXPECT_LT(outcome.queue_mean, kTuning.queue_tolerated);
  EXPECT_NEAR(link.estimate.steady() / link.capacity, 1, 0.03);
}

TEST(Capacity, IsFoundWithoutAHint) {
  for (const double megabits : {1, 100, 1000}) {
    SCOPED_TRACE(megabits);
    Bottleneck link{Rate{}};
    link.capacity = Rate::megabits(megabits);
    link.run(10s);
    expect_settled(link);
  }
}

TEST(Capacity, OfAnUnknownLinkIsFoundInSecondsEvenAfterAStall) {
  Bottleneck link{Rate{}};
  link.capacity = Rate::megabits(1000);
  link.run(1s);
  for (const Duration delay : {10ms, 40ms, 70ms, 45ms, 20ms, 0ms}) {
    link.delay = delay;
    link.run(kStep);
  }
  link.run(3s);
  EXPECT_GT(link.estimate.steady(), link.capacity * 0.9);
}

TEST(Capacity, OfAnUnknownUplinkDriftsBackFromItsFirstFallToo) {
  Bottleneck link{Rate{}};
  link.capacity = Rate::megabits(0.5);
  link.run(5s);
  ASSERT_LT(link.estimate.steady(), Rate::megabits(1));
  link.capacity = kLink;
  link.demand = link.estimate.rate() * 0.7;  // too little to climb
  link.run(60s);
  EXPECT_EQ(link.estimate.steady(), Capacity{Rate{}}.steady());
}

TEST(Capacity, IsBackSoonAfterAHeavyLossThatYieldingDidNotEnd) {
  Bottleneck link{kLink};
  link.tuning.bytes_include_lost = true;
  link.demand = kLink / 5;
  link.run(5s);
  link.loss = 0.5;
  link.run(5s);
  ASSERT_LT(link.estimate.steady(), kLink / 20);
  link.loss = 0;
  link.demand = link.estimate.rate() / 2;  // too little to climb
  link.run(10s);
  EXPECT_GT(link.estimate.steady(), kLink * 0.9);
}

TEST(Capacity, DoesNotGoBackToItsFirstGuessBehindAShallowBuffer) {
  Bottleneck link{Rate{}};
  link.capacity = Rate::megabits(9);
  link.buffer = 11ms;
  link.run(1s);
  EXPECT_LT(link.run(5s).loss_worst, kLossHeavy);
}

TEST(Capacity, OfANearlyIdleLinkFallsOnlyByHalfWhenItsBurstsOverflow) {
  Bottleneck link{kLink};
  link.demand = kLink / 10;
  link.run(2s);
  link.loss = 0.4;
  while (link.estimate.steady() == kLink) link.run(kStep);
  EXPECT_GT(link.estimate.steady(), kLink * 0.45);
}

TEST(Capacity, TakesASuppositionOnlyUntilItHasSeenAQueue) {
  Bottleneck link{Rate{}};
  link.estimate.suppose(kLink);
  link.estimate.suppose(kLink / 100);
  EXPECT_EQ(link.estimate.steady(), kLink);
  link.run(3s);
  link.estimate.suppose(kLink * 100);
  EXPECT_LT(link.estimate.steady(), kLink * 1.1);
}

TEST(Capacity, IsFoundWhateverTheHint) {
  for (const double error : {0.1, 0.5, 1.0, 2.0, 10.0}) {
    SCOPED_TRACE(error);
    Bottleneck link{kLink * error};
    link.run(10s);
    expect_settled(link);
  }
}

TEST(Capacity, FollowsADropWithinASecond) {
  Bottleneck link{kLink};
  link.run(10s);
  link.capacity = kLink / 4;
  link.run(1s);
  EXPECT_LT(link.estimate.rate(), link.capacity);
  link.run(5s);
  expect_settled(link);
}

TEST(Capacity, NoticesACollapseAtOnceButNotInItsOwnProbing) {
  Bottleneck link{kLink};
  link.run(30s);
  EXPECT_EQ(link.estimate.last_collapse().noticed, kLongAgo);
  link.capacity = kLink / 3;
  link.run(5 * kStep);
  EXPECT_NE(link.estimate.last_collapse().noticed, kLongAgo);
  EXPECT_NE(link.estimate.last_collapse().overflowed, kLongAgo);
}

TEST(Capacity, NoticesACollapseThatADeepBufferHides) {
  Bottleneck link{kLink};
  link.buffer = 2s;
  link.run(10s);
  link.capacity = kLink / 2;
  link.run(5 * kStep);
  EXPECT_NE(link.estimate.last_collapse().noticed, kLongAgo);
  EXPECT_EQ(link.estimate.last_collapse().overflowed, kLongAgo);
}

TEST(Capacity, FollowsARiseWithinSeconds) {
  Bottleneck link{kLink};
  link.run(10s);
  link.capacity = kLink * 4;
  link.run(8s);
  expect_settled(link);
}

TEST(Capacity, IgnoresRandomLoss) {
  for (const double loss : {0.001, 0.01, 0.03}) {
    SCOPED_TRACE(loss);
    Bottleneck link{kLink};
    link.loss = loss;
    link.run(10s);
    expect_settled(link);
  }
}

TEST(Capacity, YieldsOnlyForAWhileToRandomLossThatTheOtherWayLacks) {
  for (const double loss : {0.01, 0.03, 0.1}) {
    SCOPED_TRACE(loss);
    Bottleneck link{kLink};
    link.tuning.bytes_include_lost = true;
    link.tuning.loss_other_way = 0;
    link.loss = loss;
    EXPECT_GT(link.run(20s).share, 0.8);
    expect_settled(link);
  }
}

TEST(Capacity, DoesNotYieldToJitterThatBeginsUnderLoad) {
  for (const auto& [delay, jitter] : {std::pair{0ms, 15ms}, {10ms, 10ms}, {19ms, 1ms}}) {
    for (const double use : {0.5, 2.0}) {
      SCOPED_TRACE(testing::Message() << delay.count() << " ms, use " << use);
      Bottleneck link{kLink};
      link.demand = kLink * use;
      link.run(5s);
      link.delay = delay;
      link.jitter = jitter;
      link.loss = 0.02;
      link.run(5s);
      const Bottleneck::Outcome outcome = link.run(30s);
      EXPECT_GT(outcome.share, 0.95 * std::min(use, 1.0));
      EXPECT_LT(outcome.queue_mean, delay + jitter + 2 * kTuning.queue_tolerated);
    }
  }
}

TEST(Capacity, YieldsToHalfTheQueueIfTheBufferMayBeShallow) {
  for (const bool may_be_shallow : {false, true}) {
    Capacity estimate{kLink};
    Capacity::Tuning tuning = kTuning;
    tuning.may_be_shallow = may_be_shallow;
    Instant now;
    for (const Duration queue : {0ms, 3ms, 4ms, 5ms, 6ms})
      estimate.on_sample({kStep, queue, kLink.bytes_in(kStep), 250}, tuning, now += kStep);
    EXPECT_EQ(estimate.congested_at() != kLongAgo, may_be_shallow);
  }
}

TEST(Capacity, FollowsADropBehindJitter) {
  Bottleneck link{kLink};
  link.jitter = 15ms;
  link.run(10s);
  link.capacity = kLink / 2;
  link.run(1s);
  EXPECT_LT(link.estimate.rate(), link.capacity * 1.02);
}

TEST(Capacity, IsFoundFromLossAloneBehindAPolicer) {
  Bottleneck link{kLink * 4};
  link.buffer = 0s;
  link.run(10s);
  EXPECT_GT(link.run(20s).share, 0.85);
  EXPECT_LT(link.estimate.rate(), kLink * 1.4);
}

TEST(Capacity, RemembersAPolicersLimitAndStillFollowsItsRise) {
  Bottleneck link{kLink};
  link.polices = true;
  link.run(20s);
  const Bottleneck::Outcome outcome = link.run(60s);
  EXPECT_GT(outcome.share, 0.97);
  EXPECT_LT(outcome.loss_worst, 0.05);

  link.capacity = kLink * 3;
  link.run(25s);
  EXPECT_GT(link.run(10s).share, 0.95);
}

TEST(Capacity, IsFoundByALateHostThatSendsOnlyHalfOfItsRate) {
  for (const Rate hint : {Rate{}, kLink / 10}) {
    Bottleneck link{hint};
    link.stands_still = true;
    link.run(8s);
    EXPECT_GT(link.estimate.steady(), kLink * 0.9);
  }
}

TEST(Capacity, KeepsItsPartBesideAQueueThatNeverDrains) {
  Bottleneck link{kLink};
  link.run(10s);
  link.rival_queue = 30ms;
  link.run(10s);
  EXPECT_NEAR(link.run(30s).share, 0.55, 0.2);

  link.rival_queue = 0s;
  link.run(10s);
  expect_settled(link);
}

TEST(Capacity, LearnsNothingFromAnIdleLinkOrItsHiccups) {
  Bottleneck link{kLink};
  link.demand = kLink / 10;
  link.run(10s);
  link.rival_queue = 20ms;
  link.run(300ms);
  link.rival_queue = 0s;
  link.run(10s);
  EXPECT_EQ(link.estimate.steady(), kLink);
}

TEST(Capacity, IsNotLoweredByADelayThatComesAndGoesGently) {
  Capacity estimate{kLink};
  Instant now;
  Duration before{};
  // The link is always full. Only the way to the probe peer takes longer for a moment.
  for (const Duration delay : {0ms, 0ms, 0ms, 4ms, 10ms, 15ms, 2ms, 0ms}) {
    const Duration span = kStep + delay - std::exchange(before, delay);
    estimate.on_sample({span, delay, kLink.bytes_in(kStep), 250}, kTuning, now += kStep);
  }
  EXPECT_GT(estimate.congested_at(), Instant{});
  EXPECT_GT(estimate.steady(), kLink * 0.99);
}

// A hub among a thousand is mostly idle, but each of its rounds fills a sample or two.
TEST(Capacity, OfAnUplinkDoesNotClimbOnBurstsTooShortToShowAQueue) {
  Capacity::Tuning tuning = kTuning;
  tuning.bytes_include_lost = true;
  Capacity uplink{kLink};
  Instant now;
  const auto send = [&](int samples, double use) {
    for (; samples > 0; --samples, now += kStep)
      uplink.on_sample({kStep, 0s, (uplink.rate() * use).bytes_in(kStep), 100}, tuning, now);
  };
  for (int round = 0; round < 200; ++round) {
    send(20, 0.02);
    send(2, 1);
  }
  EXPECT_LT(uplink.rate() / kLink, 1.01);
  send(200, 1);
  EXPECT_GT(uplink.rate() / kLink, 1.5);
}

// Every sender's uplink is full, and has a short queue of its own now and then.
TEST(Capacity, OfADownlinkWithRoomDoesNotFallForItsSendersQueues) {
  Capacity::Tuning tuning = kTuning;
  tuning.queue_elsewhere = 30ms;
  Capacity downlink{kLink};
  Instant now;
  const auto carry = [&](Duration span, Duration queue) {
    for (const Instant end = now + span; now < end; now += kStep)
      downlink.on_sample({kStep, queue, (kLink * 0.55).bytes_in(kStep), 100}, tuning, now);
  };
  for (int spell = 0; spell < 20; ++spell) {
    carry(1s, 0s);
    carry(300ms, 20ms);
  }
  EXPECT_GT(downlink.steady(), kLink * 0.95);
  carry(300ms, 60ms);
  EXPECT_LT(downlink.steady(), kLink * 0.6);
}

TEST(Capacity, IsNotReadOffWhatALateMachineLetsGoAllAtOnce) {
  constexpr Rate kLink = Rate::megabits(20);
  const Capacity::Tuning tuning{.queue_tolerated = 8ms,
                                .reaction = 80ms,
                                .use_to_climb = 0.8,
                                .startup_gain = 2,
                                .bytes_include_lost = true};
  Capacity uplink{kLink};
  Instant now{};
  const auto send_for_40_ms = [&](Duration span, Duration queue) {
    uplink.on_sample({span, queue, (kLink / 8).bytes_in(40ms)}, tuning, now += 40ms);
  };
  for (int sample = 0; sample < 50; ++sample) send_for_40_ms(40ms, 0s);
  send_for_40_ms(260ms, 220ms);
  for (const Duration queue : {180ms, 140ms}) send_for_40_ms(50us, queue);
  for (int sample = 0; sample < 50; ++sample) send_for_40_ms(40ms, 0s);
  EXPECT_LE(uplink.steady() / kLink, 4);
}

}  // namespace
}  // namespace tallyrun::measure
