#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <csignal>
#include <fstream>

#include "base/random.h"
#include "net/address.h"
#include "rpc/convert.h"
#include "tests/load.h"

namespace tallyrun::tests {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// What a node says as it refuses to start with member 0's configuration, changed.
std::string refusal_to_start(Network& network, const std::function<void(node::Config&)>& change) {
  const std::filesystem::path file = network.directory() / "changed.toml";
  node::Config config = network.member(0).config;
  change(config);
  std::ofstream{file} << node::to_toml(config);
  const Ran ran = tallyrun({"node", "--config", file});
  EXPECT_EQ(ran.exit_code, 1) << ran.output;
  return ran.output;
}

grpc::Status submit(const client::Node& node, const ledger::Batch& batch) {
  grpc::ClientContext context;
  v1::SubmitRequest request;
  *request.mutable_batch() = rpc::to_message(batch);
  v1::Receipt receipt;
  return v1::Submission::Stub{node.channel()}.Submit(&context, request, &receipt);
}

TEST(BadInput, AWrongConfigurationIsNamedByFileLineAndRemedy) {
  const node::TemporaryDirectory scratch;
  const std::string file = scratch.path() / "node.toml";
  EXPECT_THAT(tallyrun({"node", "--config", file}).output, HasSubstr("cannot read " + file));
  std::ofstream{file} << "[network]\nuplink = \"10 Gbps\"\n";
  const Ran ran = tallyrun({"node", "--config", file});
  EXPECT_EQ(ran.exit_code, 1);
  EXPECT_THAT(ran.output, AllOf(HasSubstr(file + ":2: network.uplink"), HasSubstr(R"("10 Gbit/s")")));
}

TEST(BadInput, ANodeRefusesWhatIsInUseOrAnothersAndHarmsNobody) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  const node::Config& other = network.member(1).config;
  EXPECT_THAT(refusal_to_start(network, [](node::Config&) {}),
              AllOf(HasSubstr("node0/data"), HasSubstr("lock")));

  network.stop(0, SIGTERM);
  for (const auto address : {&node::Config::listen, &node::Config::api_listen, &node::Config::http_listen}) {
    EXPECT_THAT(refusal_to_start(network, [&](node::Config& config) { config.*address = other.*address; }),
                AllOf(HasSubstr(other.*address), HasSubstr("in use")));
  }
  EXPECT_THAT(
      refusal_to_start(network, [&](node::Config& config) { config.key = network.member(0).producer_key; }),
      HasSubstr("belongs to no member"));

  network.stop(1, SIGTERM);
  for (const auto directory : {&node::Config::origin_log, &node::Config::replicas}) {
    EXPECT_THAT(
        refusal_to_start(network, [&](node::Config& config) { config.*directory = other.*directory; }),
        AllOf(HasSubstr("node1/data"), HasSubstr("member 1")));
  }
  network.start(0);
  network.start(1);
  ASSERT_TRUE(load.flows());
  load.finish_and_check();
}

TEST(BadInput, AForgedEmptyOrOversizedBatchIsRefusedAndNotSaved) {
  Network network{2};
  ASSERT_TRUE(network.start_all());
  const client::Node node = network.api(0);
  const v1::Identity identity = node.describe().value();
  ledger::NetworkId id;
  ASSERT_TRUE(rpc::copy_exactly(identity.network(), id));
  const auto batch = [&](std::size_t size, std::size_t signer) {
    return ledger::sign_batch(id, MemberId{0}, {.producer_sequence = 1, .payload = Slice::adopt(Bytes(size))},
                              *ledger::read_key_file(network.member(signer).producer_key))
        .batch;
  };
  EXPECT_EQ(submit(node, batch(100, 1)).error_code(), grpc::PERMISSION_DENIED);
  EXPECT_EQ(submit(node, batch(0, 0)).error_code(), grpc::INVALID_ARGUMENT);
  EXPECT_EQ(submit(node, batch(identity.payload_bytes_max() + 1, 0)).error_code(), grpc::INVALID_ARGUMENT);
  EXPECT_THAT(submit(node, batch(2 * identity.payload_bytes_max(), 0)).error_message(),
              HasSubstr("larger than max"));

  Load load{network};
  ASSERT_TRUE(load.flows());
  load.finish_and_check();
}

TEST(BadInput, ACursorFromAnotherHistoryIsRefused) {
  Network first{2}, second{2};
  for (Network* network : {&first, &second}) {
    ASSERT_TRUE(network->start_all());
    const auto key = ledger::read_key_file(network->member(0).producer_key);
    ASSERT_TRUE(client::Producer::open(network->api(0), *key).value()->save("alike in both").ok());
  }
  client::Subscriber reader{first.api(1), {}};
  ASSERT_TRUE(reader.next().ok());

  v1::SubscribeRequest request;
  *request.mutable_cursor() = rpc::to_message(reader.cursor());
  const absl::Status refusal = client::Subscriber{second.api(1), request}.next().status();
  EXPECT_TRUE(absl::IsFailedPrecondition(refusal)) << refusal;
  EXPECT_THAT(std::string{refusal.message()}, HasSubstr("history"));
}

TEST(BadInput, AStrangersFloodNeitherStopsDeliveryNorFillsTheLog) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  Load load{network};
  const net::Endpoint target = *net::parse_address(network.member(0).config.listen)->literal();
  std::atomic<int> rounds = 0;
  std::jthread stranger{[&](const std::stop_token& stop) {
    asio::io_context loop;
    asio::ip::udp::socket udp{loop, target.protocol()};
    asio::error_code ignored;
    for (Random random{1}; !stop.stop_requested() && rounds < 20'000; ++rounds) {
      Bytes noise(random.below(1472));
      for (std::uint8_t& byte : noise) byte = random.next();
      if (noise.size() > 2 && random.chance(0.5)) noise[0] = 1, noise[1] = 0;  // in node1's name
      for (int i = 0; i < 20; ++i) udp.send_to(asio::buffer(noise), target, 0, ignored);
      asio::ip::tcp::socket tcp{loop};
      tcp.connect({target.address(), target.port()}, ignored);
      tcp.send(asio::buffer(noise), 0, ignored);
      std::this_thread::sleep_for(200us);
    }
  }};
  network.stop(2, SIGKILL);
  network.start(2);
  do {
    ASSERT_TRUE(load.flows());
  } while (rounds < 2000);
  stranger = {};

  load.finish_and_check();
  const std::string log = network.log(0);
  EXPECT_THAT(log, HasSubstr("caller_refused"));
  EXPECT_LT(std::count(log.begin(), log.end(), '\n'), 100);
}

}  // namespace
}  // namespace tallyrun::tests
