#include "multicast/assembly/gaps.h"

#include "base/random.h"
#include "multicast/assembly/reassembler.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// For each byte up to the known end: the attempts made for it, or nothing if it is here.
using Model = std::vector<std::optional<int>>;

Model model_of(const Gaps& gaps) {
  Model model(gaps.known_end());
  for (const Gap* gap = gaps.after(0); gap != nullptr; gap = gaps.after(gap->range.end)) {
    for (Offset at = gap->range.begin; at < gap->range.end; ++at) model.at(at) = gap->attempts;
  }
  return model;
}

std::size_t count_of(const Gaps& gaps) {
  std::size_t count = 0;
  for (const Gap* gap = gaps.after(0); gap != nullptr; gap = gaps.after(gap->range.end)) ++count;
  return count;
}

void change_both(Gaps& gaps, Model& model, Random& random) {
  const Offset begin = random.below(model.size() + 10);
  const Range range{begin, begin + 1 + random.below(30)};
  const auto for_each_missing = [&](auto visit) {
    for (Offset at = range.begin; at < std::min<Offset>(range.end, model.size()); ++at) {
      if (model[at]) visit(model[at]);
    }
  };
  if (random.chance(0.2)) {
    gaps.extend(range.end + 20, kStart);
    model.resize(std::max<Offset>(model.size(), range.end + 20), 0);
  } else if (random.chance(0.02)) {
    gaps.truncate(range.end);
    model.resize(std::min<Offset>(model.size(), range.end));
  } else if (random.chance(0.5)) {
    gaps.change(range, [](Gap& gap) { ++gap.attempts; });
    for_each_missing([](std::optional<int>& attempts) { ++*attempts; });
  } else if (range.begin >= model.size()) {
    gaps.append(range, kStart);
    model.resize(range.begin, 0);
    model.resize(range.end);
  } else {
    gaps.fill(range, [](const Gap& gap) { return gap.attempts != 1; });
    for_each_missing(
        [](std::optional<int>& attempts) { attempts = attempts == 1 ? attempts : std::nullopt; });
  }
}

TEST(Gaps, AgreeWithAnAccountOfEveryByte) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Random random{seed};
    Gaps gaps;
    Model model;
    for (int step = 0; step < 300; ++step) {
      change_both(gaps, model, random);
      ASSERT_EQ(model_of(gaps), model) << "seed " << seed << ", step " << step;
      const auto missing =
          std::find_if(model.begin(), model.end(), [](auto byte) { return byte.has_value(); });
      ASSERT_EQ(gaps.first_missing(), missing - model.begin());
    }
  }
}

TEST(Gaps, WhenCrowdedChangeWholeGapsAndMakeNoMore) {
  Gaps gaps{0, 10};
  gaps.extend(1000, kStart);
  for (Offset at = 0; at < 1000; at += 2) gaps.change({at, at + 1}, [](Gap& gap) { gap.attempts = 1; });
  EXPECT_EQ(count_of(gaps), 10);
  EXPECT_EQ(gaps.after(999)->attempts, 1);
}

TEST(Gaps, WhenCrowdedDoNotLetEndlessClaimsPutOffTheAsking) {
  Gaps gaps{0, 1};
  for (Offset end = 1; end < 100; ++end) gaps.extend(end, kStart + end * 1s);
  EXPECT_EQ(gaps.first().range, (Range{0, 99}));
  EXPECT_EQ(gaps.first().due, kStart + 1s);
}

TEST(Gaps, ThatAPeerTalksIntoEveryStreamAreBoundedInAll) {
  TestContext context{60, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  reassembler.on_group(kStart);
  std::size_t count = 0;
  for (const Peer& origin : context.peers) {
    for (Offset at = 0; at < 6000; at += 2) reassembler.on_sent({origin.id, {at, at + 1}}, kStart);
    count += count_of(reassembler.stream(origin.id).inflow.gaps());
  }
  EXPECT_LE(count, 65'536);
}

TEST(Gaps, JoinsTheGapsOfOneMoment) {
  const Instant due = Instant{} + 1h;
  Gaps gaps;
  for (Offset end = 1000; end <= 100'000; end += 1000) gaps.extend(end, due + end * 1ns);
  gaps.extend(200'000, due + 1s);
  EXPECT_EQ(gaps.first().range, (Range{0, 100'000}));
  EXPECT_EQ(gaps.after(100'000)->due, due + 1s);
}

}  // namespace
}  // namespace tallyrun::multicast
