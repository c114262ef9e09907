// What a node costs, counted and not timed, on eight real engines. Most bounds are a fifth above what was
// counted. A change that passes one should say why, and one that stays far below should lower it.
#include "engine/test_network.h"
#include "tests/costs/counts.h"

namespace tallyrun::costs {
namespace {

constexpr std::size_t kMembers = 8;

struct Costs {
  double wake_ups = 0, hand_overs = 0, datagrams = 0, signature_checks = 0, allocations = 0;
};

class ANode : public testing::Test {
 protected:
  ANode() {
    network.settings.store = {};
    network.polls_only_when_due = true;
    network.passes = [this](auto...) { return ++datagrams > 0; };
    network.start_all();
    network.run(10s);
  }

  // For each node, and each of `units`.
  template <typename Story>
  Costs costs_of(double units, Story story) {
    const Costs before = totals();
    story();
    const Costs after = totals();
    const auto each = [&](double Costs::*cost) { return (after.*cost - before.*cost) / units / kMembers; };
    return {each(&Costs::wake_ups), each(&Costs::hand_overs), each(&Costs::datagrams),
            each(&Costs::signature_checks), each(&Costs::allocations)};
  }
  Costs totals() {
    Costs sum{.datagrams = datagrams,
              .signature_checks = static_cast<double>(signature_checks()),
              .allocations = static_cast<double>(allocations())};
    for (std::size_t index = 0; index < kMembers; ++index) {
      sum.wake_ups += network.node(index).polls;
      sum.hand_overs += network.node(index).jobs;
    }
    return sum;
  }

  // Every member offers `batches`, so many at once in each tenth of a second. Returns the costs of one.
  Costs costs_of_load(std::size_t bytes, std::size_t batches, std::size_t at_once) {
    const Costs costs = costs_of(static_cast<double>(batches * kMembers), [&] {
      for (std::uint64_t number = 1; number <= batches; ++number) {
        for (std::size_t origin = 0; origin < kMembers; ++origin)
          network.offer(origin, network.batch(origin, number, std::string(bytes, 'x')));
        if (number % at_once == 0) network.run(100ms);
      }
      network.run(300ms);
    });
    for (std::size_t origin = 0; origin < kMembers; ++origin)
      EXPECT_EQ(network.read(0, origin).value_or(engine::Payloads{}).size(), batches);
    return costs;
  }

  engine::TestNetwork network{kMembers};
  double datagrams = 0;
};

void expect_within(const Costs& counted, const Costs& bound) {
  EXPECT_LE(counted.wake_ups, bound.wake_ups);
  EXPECT_LE(counted.hand_overs, bound.hand_overs);
  EXPECT_LE(counted.datagrams, bound.datagrams);
  EXPECT_LE(counted.signature_checks, bound.signature_checks);
  EXPECT_LE(counted.allocations, bound.allocations);
}

TEST_F(ANode, CostsLittleInAnIdleSecond) {
  expect_within(
      costs_of(10, [&] { network.run(10s); }),
      {.wake_ups = 100, .hand_overs = 5, .datagrams = 75, .signature_checks = 0, .allocations = 2000});
}

TEST_F(ANode, CostsLittleForABatchThatHasABlockOfItsOwn) {
  expect_within(
      costs_of_load(16'000, 30, 1),
      {.wake_ups = 5, .hand_overs = 3.2, .datagrams = 16, .signature_checks = 2, .allocations = 200});
}

TEST_F(ANode, CostsOneSignatureCheckAndLittleElseForEachOfManySmallBatches) {
  expect_within(
      costs_of_load(500, 200, 20),
      {.wake_ups = 0.2, .hand_overs = 0.15, .datagrams = 0.6, .signature_checks = 1.1, .allocations = 11.5});
}

}  // namespace
}  // namespace tallyrun::costs
