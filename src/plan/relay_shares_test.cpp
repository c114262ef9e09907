#include "plan/relay_shares.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numeric>

#include "base/random.h"
#include "plan/fair_rates.h"

namespace tallyrun::plan {
namespace {

constexpr Duration kSoftness = 20ms;
constexpr Rate kTrickle{100};
constexpr MemberId kFirst{0}, kSecond{1}, kThird{2};

double sum_of(const std::vector<RelayShare>& shares) {
  return std::accumulate(shares.begin(), shares.end(), 0.0,
                         [](double sum, const RelayShare& share) { return sum + share.fraction; });
}

TEST(RelayShares, GoByWhatIsSpareAndFallWithTheCost) {
  const std::vector<RelayOffer> offers{
      {kFirst, {2e6}, 100ms}, {kSecond, {1e6}, 100ms}, {kThird, {2e6}, 100ms + kSoftness}};
  const std::vector<RelayShare> shares = relay_shares(offers, kTrickle, kSoftness);
  EXPECT_NEAR(sum_of(shares), 1, 1e-9);
  EXPECT_NEAR(share_of(shares, kSecond) / share_of(shares, kFirst), 0.5, 0.03);
  EXPECT_NEAR(share_of(shares, kThird) / share_of(shares, kFirst), 0.37, 0.03);
}

TEST(RelayShares, LeaveOutAFarRelayAndOneWithNothingSpare) {
  const std::vector<RelayOffer> offers{{kFirst, {}, 0s}, {kSecond, {1e6}, 1min}, {kThird, {1e6}, 1h}};
  EXPECT_EQ(share_of(relay_shares(offers, kTrickle, kSoftness), kSecond), 1);
  EXPECT_TRUE(relay_shares(std::span{offers}.first(1), kTrickle, kSoftness).empty());
}

TEST(RelayShares, SpreadALongBlockOverMoreAndSmallerRelays) {
  std::vector<RelayOffer> offers;
  for (std::size_t i = 0; i < 50; ++i) offers.push_back({member_at(i), {i < 15 ? 1e7 : 1e6}, 0s});
  EXPECT_EQ(relay_shares(offers, kTrickle, kSoftness, spread_for(0.1)).size(), 15);
  EXPECT_EQ(relay_shares(offers, kTrickle, kSoftness, spread_for(2)).size(), 50);
}

TEST(RelayShares, SpillABusyStreamOverToAsManyRelaysAsItNeeds) {
  std::vector<RelayOffer> offers;
  for (int i = 0; i < 100; ++i) offers.push_back({member_at(i), {1e6}, i * kSoftness});
  EXPECT_LT(relay_shares(offers, {1e5}, kSoftness).size(), 6);
  for (const Rate stream : {Rate{3e6}, Rate{40e6}, Rate{95e6}}) {
    for (const RelayShare& share : relay_shares(offers, stream, kSoftness))
      EXPECT_LT(stream * share.fraction, Rate{1e6});
  }
}

TEST(RelayShares, LetARelayLeaveWithoutAJump) {
  double before = 0.5;
  for (Duration cost = 0s; cost < 10 * kSoftness; cost += 100us) {
    const std::vector<RelayOffer> offers{{kFirst, {1e6}, 0s}, {kSecond, {1e6}, cost}};
    const double share = share_of(relay_shares(offers, kTrickle, kSoftness), kSecond);
    ASSERT_NEAR(share, std::exchange(before, share), 0.002);
  }
  EXPECT_EQ(before, 0);
}

TEST(RelayShares, AreAllDirectWhenNothingIsOnOffer) {
  std::vector<RelayShare> shares;
  add_direct(shares, kFirst, 0.3);
  EXPECT_EQ(share_of(shares, kFirst), 1);
}

TEST(RelayShares, IgnoreNoiseButFollowARealChange) {
  const std::vector<RelayShare> present{{kFirst, 0.5}, {kSecond, 0.5}};
  EXPECT_NEAR(share_of(follow(present, {{kFirst, 0.505}, {kSecond, 0.495}}, 1), kFirst), 0.5, 1e-9);
  const std::vector<RelayShare> moved = follow(present, {{kFirst, 0.5}, {kThird, 0.5}}, 1);
  EXPECT_NEAR(share_of(moved, kThird), 0.5, 0.05);
  EXPECT_NEAR(sum_of(moved), 1, 1e-9);
}

TEST(RelayPrice, RisesAtABusierRelayThanTheRestAndFallsAtAnIdlerOne) {
  const std::vector<Seller> market{{{1e6}, {1e6}, 1.2, 300ms}, {{1e6}, {1e6}, 0.8, 300ms}};
  EXPECT_GT(next_price(market[0], market, kSoftness), 300ms);
  EXPECT_LT(next_price(market[1], market, kSoftness), 300ms);
}

// A random network on a ring of 300 ms, whose members run the iteration on reports that are two rounds old.
class Market {
 public:
  Market(std::uint64_t seed, double load) : load_{load} {
    Random random{seed};
    std::vector<Site> sites(4 + random.below(57));
    for (Site& site : sites) {
      site = {Rate::megabits(10 * std::pow(20, random.fraction())), kUnlimited,
              Rate::megabits(100 * random.fraction())};
      members_.push_back({.place = random.up_to(300ms)});
    }
    const std::vector<Rate> rates = fair_rates(sites);
    for (std::size_t i = 0; i < sites.size(); ++i) {
      Member& member = members_[i];
      member.rate = rates[i] * load;
      member.own.capacity = (sites[i].uplink - member.rate) / static_cast<double>(sites.size() - 2);
      sellers_.push_back({member.own.capacity, member.own.spare(member.rate)});
    }
    heard_.assign(2, sellers_);
  }

  void step() {
    for (Seller& seller : sellers_) seller.pressure = 0;
    for (std::size_t origin = 0; origin < members_.size(); ++origin) {
      for (const RelayShare& share : choose_shares(origin)) {
        Seller& relay = sellers_[index_of(share.relay)];
        relay.pressure += members_[origin].rate * share.fraction / relay.capacity;
      }
    }
    for (Seller& seller : sellers_) seller.price = next_price(seller, heard_.front(), kSoftness);
    heard_.pop_front();
    heard_.push_back(sellers_);
  }

  // The part of all streams that is planned beyond some relay's capacity.
  double excess() const {
    Rate beyond, all;
    for (const Seller& seller : sellers_) {
      beyond += seller.capacity * std::max(0.0, seller.pressure - 1);
      all += seller.capacity * seller.pressure;
    }
    return beyond / all;
  }
  double pressure_max() const { return std::ranges::max(sellers_, {}, &Seller::pressure).pressure; }

 private:
  struct Member {
    Duration place{};
    Rate rate;
    OwnRelay own;
    std::vector<RelayShare> shares;
  };

  const std::vector<RelayShare>& choose_shares(std::size_t origin) {
    Member& member = members_[origin];
    std::vector<RelayOffer> offers;
    for (std::size_t relay = 0; relay < members_.size(); ++relay) {
      const Duration apart = std::chrono::abs(member.place - members_[relay].place);
      const Seller& terms = heard_.front()[relay];
      offers.push_back(
          {member_at(relay), terms.spare, std::min<Duration>(apart, 300ms - apart) + terms.price});
    }
    const double direct = member.own.direct_fraction(member.rate, load_);
    std::vector<RelayShare> ideal = relay_shares(offers, member.rate * (1 - direct), kSoftness);
    add_direct(ideal, member_at(origin), direct);
    member.shares = follow(member.shares, std::move(ideal), load_);
    EXPECT_NEAR(sum_of(member.shares), 1, 1e-9);
    return member.shares;
  }

  double load_;
  std::vector<Member> members_;
  std::vector<Seller> sellers_;
  std::deque<std::vector<Seller>> heard_;
};

Market settled(std::uint64_t seed, double load) {
  Market market{seed, load};
  for (int round = 0; round < 150; ++round) market.step();
  return market;
}

TEST(RelayMarket, SettlesWithinEveryRelaysCapacityWhileThereIsRoom) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    for (const double load : {0.5, 0.9})
      EXPECT_LE(settled(seed, load).pressure_max(), 1) << seed << " at " << load;
  }
}

// With no room at all, what the dead bands leave uneven is for the relays' queues to correct.
TEST(RelayMarket, CarriesNearlyAllOfTheOptimum) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) EXPECT_LT(settled(seed, 1).excess(), 0.01) << seed;
}

}  // namespace
}  // namespace tallyrun::plan
