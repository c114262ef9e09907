#include "plan/fair_rates.h"

#include <glpk.h>
#include <gtest/gtest.h>

#include <cmath>
#include <memory>
#include <numeric>

#include "base/random.h"

namespace tallyrun::plan {
namespace {

constexpr double kTolerance = 1e-6;

// The trees themselves as a linear program, which knows nothing of the three conditions.
// Column (origin, relay) is the part of a stream that goes through that relay, or directly if they are one.
class Trees {
 public:
  explicit Trees(const std::vector<Site>& sites) : count_{static_cast<int>(sites.size())} {
    glp_term_out(GLP_OFF);
    glp_set_obj_dir(program_.get(), GLP_MAX);
    glp_add_cols(program_.get(), count_ * count_);
    for (int column = 1; column <= count_ * count_; ++column)
      glp_set_col_bnds(program_.get(), column, GLP_LO, 0, 0);
    for (int site = 0; site < count_; ++site) {
      add_row(GLP_UP, sites[site].uplink, [&](int origin, int relay) {
        return (origin == site ? 1 : 0) + (relay == site ? count_ - 2 : 0);
      });
      add_row(GLP_UP, sites[site].downlink, [&](int origin, int) { return origin != site; });
      add_row(GLP_UP, sites[site].demand, [&](int origin, int) { return origin == site; });
    }
  }

  // Sums run over the origins that `counts` accepts.
  template <typename Counts>
  void require_at_least(Rate rate, Counts counts) {
    add_row(GLP_LO, rate, [&](int origin, int) { return counts(origin); });
  }
  // Minus one if nothing is feasible.
  template <typename Counts>
  double maximise(Counts counts) {
    for (int at = 0; at < count_ * count_; ++at)
      glp_set_obj_coef(program_.get(), at + 1, counts(at / count_));
    glp_simplex(program_.get(), nullptr);
    return glp_get_status(program_.get()) == GLP_OPT ? glp_get_obj_val(program_.get()) : -1;
  }

 private:
  template <typename Coefficient>
  void add_row(int kind, Rate bound, Coefficient coefficient) {
    std::vector<int> columns{0};
    std::vector<double> values{0};
    for (int at = 0; at < count_ * count_; ++at) {
      columns.push_back(at + 1);
      values.push_back(coefficient(at / count_, at % count_));
    }
    const int row = glp_add_rows(program_.get(), 1);
    glp_set_row_bnds(program_.get(), row, kind, bound.bytes_per_second, bound.bytes_per_second);
    glp_set_mat_row(program_.get(), row, count_ * count_, columns.data(), values.data());
  }

  int count_;
  std::unique_ptr<glp_prob, void (*)(glp_prob*)> program_{glp_create_prob(), glp_delete_prob};
};

constexpr auto kAll = [](int) { return true; };
auto only(int site) {
  return [site](int origin) { return origin == site; };
}

std::vector<Site> draw_sites(std::uint64_t seed) {
  Random random{seed};
  const auto rate = [&](double most) {
    return Rate{random.chance(0.03) ? 0 : std::pow(most, random.fraction())};
  };
  const double downlink_most = random.chance(0.5) ? 30 : 1000;
  std::vector<Site> sites(2 + random.below(7));
  for (Site& site : sites) {
    site = {rate(100), rate(downlink_most), rate(100), static_cast<double>(1 + random.below(3))};
  }
  return sites;
}

double total_of(const std::vector<Rate>& rates) {
  return std::accumulate(rates.begin(), rates.end(), Rate{}).bytes_per_second;
}

bool trees_can_carry(const std::vector<Site>& sites, const std::vector<Rate>& rates) {
  Trees trees{sites};
  for (int site = 0; site < std::ssize(sites); ++site)
    trees.require_at_least(rates[site] * (1 - 1e-9), only(site));
  return trees.maximise(kAll) >= 0;
}

TEST(Optimum, IsWhatALinearProgramOverAllTreesFinds) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    const std::vector<Site> sites = draw_sites(seed);
    ASSERT_NEAR(optimum(sites).bytes_per_second, Trees{sites}.maximise(kAll), kTolerance) << "seed " << seed;
  }
}

TEST(FairRates, ReachTheOptimumAndFitTheTrees) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    const std::vector<Site> sites = draw_sites(seed);
    ASSERT_NEAR(total_of(fair_rates(sites)), optimum(sites).bytes_per_second, kTolerance) << "seed " << seed;
    ASSERT_TRUE(trees_can_carry(sites, fair_rates(sites))) << "seed " << seed;
  }
}

TEST(FairRates, LetNobodyGainExceptFromOneWhoHasNoMore) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    const std::vector<Site> sites = draw_sites(seed);
    const std::vector<Rate> rates = fair_rates(sites);
    const auto level = [&](int site) { return rates[site].bytes_per_second / sites[site].weight; };
    for (int gainer = 0; gainer < std::ssize(sites); ++gainer) {
      Trees trees{sites};
      trees.require_at_least(optimum(sites) * (1 - 1e-10), kAll);
      for (int other = 0; other < std::ssize(sites); ++other) {
        if (level(other) <= level(gainer) + kTolerance)
          trees.require_at_least(rates[other] * (1 - 1e-10), only(other));
      }
      ASSERT_NEAR(trees.maximise(only(gainer)), rates[gainer].bytes_per_second, kTolerance)
          << "seed " << seed;
    }
  }
}

TEST(FairRates, GiveALoneSiteWhatItsUplinkAndDemandAllow) {
  EXPECT_EQ(fair_rates(std::vector<Site>{{{5}, {0}, {7}}}), std::vector{Rate{5}});
  EXPECT_EQ(guarded_rates(std::vector<Site>{{{5}, {1}, {3}}}), std::vector{Rate{3}});
  EXPECT_TRUE(guarded_rates({}).empty());
}

TEST(FairRates, StayExactBesideUnlimitedInputs) {
  const std::vector<Site> sites{{kUnlimited, kUnlimited, kUnlimited},
                                {kUnlimited, kUnlimited, kUnlimited, 3},
                                {{0}, {8.5}, {0}},
                                {{1}, kUnlimited, {0.5}}};
  const std::vector<Rate> rates = fair_rates(sites);
  EXPECT_NEAR(rates[0].bytes_per_second, 2, 1e-9);
  EXPECT_NEAR(rates[1].bytes_per_second, 6, 1e-9);
  EXPECT_EQ(rates[2], Rate{0});
  EXPECT_EQ(rates[3], Rate{0.5});
}

TEST(FairRates, GiveAWeightOfZeroOnlyWhatIsLeft) {
  const std::vector<Site> sites{{{10}, {99}, {4}, 1}, {{10}, {99}, {99}, 0}, {{0}, {7}, {0}, 1}};
  EXPECT_NEAR(fair_rates(sites)[0].bytes_per_second, 4, kTolerance);
  EXPECT_NEAR(fair_rates(sites)[1].bytes_per_second, 3, kTolerance);
}

TEST(GuardedRates, FeedTheOriginThatTwoNarrowDownlinksWouldStarve) {
  const std::vector<Site> sites{{{100}, {10}, {100}}, {{100}, {10}, {100}}, {{100}, {100}, {100}}};
  EXPECT_NEAR(fair_rates(sites)[2].bytes_per_second, 0, kTolerance);
  EXPECT_GT(guarded_rates(sites)[2], Rate{0.3});
  EXPECT_GT(total_of(guarded_rates(sites)), 0.98 * optimum(sites).bytes_per_second);
}

TEST(GuardedRates, FitTheTreesStarveNobodyAndCostLittle) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    const std::vector<Site> sites = draw_sites(seed);
    const std::vector<Rate> rates = guarded_rates(sites);
    ASSERT_TRUE(trees_can_carry(sites, rates));
    ASSERT_GE(total_of(rates), 0.95 * optimum(sites).bytes_per_second - kTolerance);
    if (std::ranges::any_of(sites, [](const Site& site) { return site.downlink == Rate{}; })) continue;
    for (std::size_t site = 0; site < sites.size(); ++site) {
      ASSERT_EQ(rates[site] > Rate{}, std::min(sites[site].uplink, sites[site].demand) > Rate{});
    }
  }
}

TEST(GuardedRates, AreTheFairRatesWhileAtMostOneDownlinkIsNarrow) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::vector<Site> sites = draw_sites(seed);
    for (std::size_t site = 1; site < sites.size(); ++site) sites[site].downlink = kUnlimited;
    for (std::size_t site = 0; site < sites.size(); ++site) {
      ASSERT_NEAR(guarded_rates(sites)[site].bytes_per_second, fair_rates(sites)[site].bytes_per_second,
                  kTolerance);
    }
  }
}

}  // namespace
}  // namespace tallyrun::plan
