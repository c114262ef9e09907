#include <gtest/gtest.h>

#include "lab/judge/example_run.h"

namespace tallyrun::lab {
namespace {

using Kinds = std::map<std::string, std::uint64_t>;

// Each tentative subscriber is 30 ms ahead of its site's other.
class Tentative : public testing::Test {
 protected:
  Tentative() {
    run.history.setup.tentative = true;
    for (SiteHistory& site : run.history.sites) {
      site.tentative = site.deliveries;
      for (Delivery& reading : site.tentative) reading.seen = ExampleRun::seen_at(reading.seen.at - 30ms);
    }
  }
  Kinds found() const { return run.report().violations.by_kind; }

  ExampleRun run{R"({at_s = 9.95, do = "wipe", sites = [2]})"};
  SiteHistory& first = run.history.sites[0];
};

TEST_F(Tentative, IsTimedToTheReadingThatStands) {
  EXPECT_NEAR(run.report().tentative_p99_ms, 40, 1e-6);
  first.retractions.push_back({first.tentative.size(), 2, 111});
  for (Serial serial = 110; serial < ExampleRun::kBatches; ++serial)
    first.tentative.emplace_back(*run.delivery(0, 2, serial)).seen.at += 2s;
  EXPECT_EQ(found(), Kinds{});
  EXPECT_NEAR(run.report().tentative_p99_ms, 2050, 1e-6);
  EXPECT_NEAR(run.report().p99_ms, 70, 1e-6);
}

TEST_F(Tentative, MustBeToldOfARetraction) {
  const Delivery last = first.tentative.back(), before = first.tentative[first.tentative.size() - 4];
  first.tentative.pop_back();
  Delivery& orphan = first.tentative[first.tentative.size() - 3] = last;
  orphan.sequence = before.sequence;
  EXPECT_EQ(found(), (Kinds{{"missing", 1}, {"untold_retraction", 1}}));

  first.retractions.push_back({first.tentative.size(), 2, before.sequence});
  first.tentative.insert(first.tentative.end(), {before, last});
  EXPECT_EQ(found(), Kinds{});
}

TEST_F(Tentative, SeesNothingBeforeItIsDurableNorWrongNorTwice) {
  first.tentative.back().seen = ExampleRun::seen_at(11902ms);
  first.tentative.push_back(first.tentative.front());
  first.tentative[1].mark = kWrongPayload;
  EXPECT_EQ(found(), (Kinds{{"missing", 1},
                            {"reordering", 1},
                            {"seen_before_durable", 1},
                            {"seen_before_receipt", 1},
                            {"wrong_bytes", 1}}));
}

}  // namespace
}  // namespace tallyrun::lab
