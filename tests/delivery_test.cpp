#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "node/text_file.h"
#include "tests/load.h"

namespace tallyrun::tests {
namespace {

TEST(Delivery, EveryMemberReadsEveryBatchOnceAndInOrder) {
  Network network{4};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  ASSERT_TRUE(load.flows());
  load.finish_and_check();
}

TEST(Delivery, IsTheSameWithThreadsAndWithoutRelaying) {
  Network network{3, [](node::Config& config) {
                    config.threads = 3;
                    config.relaying = false;
                  }};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  ASSERT_TRUE(load.flows());
  load.finish_and_check();
}

TEST(Delivery, CarriesTheSmallestAndTheLargestBatchToAll) {
  Network network{3, [](node::Config& config) { config.uplink = config.downlink = Rate::megabits(500); }};
  ASSERT_TRUE(network.start_all());
  const auto producer =
      client::Producer::open(network.api(0), *ledger::read_key_file(network.member(0).producer_key)).value();
  for (const std::size_t size : {1, 16 << 20}) {
    const std::string payload(size, 'x');
    const absl::StatusOr<ledger::Receipt> receipt = producer->save(payload);
    ASSERT_EQ(receipt.status(), absl::OkStatus());
    ASSERT_EQ(network.api(0).await(*receipt, v1::LEVEL_DELIVERED_TO_ALL), absl::OkStatus());
    EXPECT_TRUE(network.api(2).fetch(receipt->origin, receipt->sequence).value().batches(0).payload() ==
                payload);
  }
}

TEST(Delivery, ANetworkOfOneWorks) {
  Network network{1};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  ASSERT_TRUE(load.flows());
  load.finish_and_check();
}

TEST(Up, StartsANetworkAndLeavesNothingAfterCtrlC) {
  const node::TemporaryDirectory scratch;
  node::Process up{{TALLYRUN_PROGRAM, "up", "--nodes", "3", "--port", "0", "--json"},
                   scratch.path() / "output"};
  std::string output;
  ASSERT_TRUE(eventually([&] {
    output = node::read_text_file(scratch.path() / "output").value_or("");
    return output.find("are ready") != output.npos;
  })) << output;
  const auto members = nlohmann::json::parse(output.substr(0, output.find('\n')))["members"];
  ASSERT_EQ(members.size(), 3U);
  EXPECT_TRUE(client::Node::at({members[2]["api"]})->status()->ready());

  up.signal(SIGINT);
  EXPECT_EQ(up.wait(), 0);
  for (const auto& member : members) {
    EXPECT_NE(kill(member["pid"], 0), 0);
    EXPECT_FALSE(std::filesystem::exists(member["config"].get<std::string>()));
  }
}

}  // namespace
}  // namespace tallyrun::tests
