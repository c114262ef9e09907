#include "lab/remote/host.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/udp.h>

#include <numeric>

#include "lab/load/connection.h"
#include "lab/remote/forwarder.h"
#include "lab/wan/emulator.h"
#include "lab/wan/privileges.h"
#include "net/free_ports.h"

namespace tallyrun::lab {
namespace {

const absl::Status kPrivileges = wan::gain_network_privileges();

sockaddr_in address_at(const std::string& host, int port) {
  return *resolve(fmt::format("{}:{}", host, port));
}

int with_address(int (*call)(int, const sockaddr*, socklen_t), const wan::Descriptor& socket,
                 sockaddr_in address) {
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

// The time limit only turns a hang into a failure.
wan::Descriptor open_socket(int type) {
  wan::Descriptor socket{::socket(AF_INET, type, 0)};
  const timeval limit{.tv_sec = 120};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
  return socket;
}

void send(const wan::Descriptor& socket, const Bytes& bytes) {
  EXPECT_EQ(::send(socket.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
}

Bytes receive(const wan::Descriptor& socket, std::size_t size) {
  Bytes bytes(size);
  std::size_t filled = 0;
  for (ssize_t more = 1; more > 0 && filled < size; filled += std::max<ssize_t>(more, 0))
    more = ::recv(socket.get(), &bytes[filled], size - filled, 0);
  bytes.resize(filled);
  return bytes;
}

// Each host has one site. The links are so fast that a whole GSO batch is one flight, and overfills a bundle.
class TwoHosts : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(kPrivileges.ok()) << kPrivileges;
    const std::vector hosts{address_at("127.0.0.1", ports[0]), address_at("127.0.0.1", ports[1])};
    for (const std::size_t host : {0, 1}) {
      auto started = wan::Emulator::start(
          {.sites = std::vector<wan::Access>(2, {Rate::megabits(2500), Rate::megabits(2500)}),
           .one_way_delay = [](auto, auto) { return 1ms; },
           .buffer = 1ms,
           .placement = {hosts, host, {0, 1}}});
      ASSERT_TRUE(started.ok()) << started.status();
      emulators.push_back(*std::move(started));
    }
  }

  wan::Descriptor open_in(std::size_t site, int type) {
    wan::Descriptor socket;
    emulators[site]->site(site).run_inside([&] { socket = open_socket(type); });
    return socket;
  }

  const std::vector<std::uint16_t> ports = net::find_free_ports(3).value();
  std::vector<std::unique_ptr<wan::Emulator>> emulators;
};

TEST_F(TwoHosts, DatagramsPassTheUplinkOnOneAndTheDownlinkOnTheOther) {
  const wan::Descriptor sender = open_in(0, SOCK_DGRAM), receiver = open_in(1, SOCK_DGRAM);
  ASSERT_EQ(with_address(::bind, receiver, address_at(wan::address_of(1), 7000)), 0);
  ASSERT_EQ(with_address(::connect, sender, address_at(wan::address_of(1), 7000)), 0);
  const int segment = 1400;
  ASSERT_EQ(::setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &segment, sizeof segment), 0);
  Bytes sent(40 * segment + 123);
  std::iota(sent.begin(), sent.end(), 0);
  send(sender, sent);

  // The first bundles may change places, while the lag between the clocks is being learned.
  Bytes received = receive(receiver, sent.size());
  std::ranges::sort(sent);
  std::ranges::sort(received);
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(emulators[0]->uplink_counters(0).packets, 41U);
  EXPECT_EQ(emulators[1]->downlink_counters(1).bytes, sent.size() + 41 * 28);
}

TEST_F(TwoHosts, AClientOutsideTalksToASitesLoopbackUntilThatHangsUp) {
  const sockaddr_in outside = address_at("127.0.0.1", ports[2]), inside = address_at("127.0.0.1", 7000);
  const wan::Descriptor listener = open_in(0, SOCK_STREAM), client = open_socket(SOCK_STREAM);
  ASSERT_EQ(with_address(::bind, listener, inside), 0);
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  Forwarder forwarder;
  ASSERT_TRUE(forwarder.add(outside, emulators[0]->site(0), inside).ok());

  ASSERT_EQ(with_address(::connect, client, outside), 0);
  send(client, {1, 2});
  {
    const wan::Descriptor node{::accept(listener.get(), nullptr, nullptr)};
    EXPECT_EQ(receive(node, 2), (Bytes{1, 2}));
    send(node, {3});
  }
  EXPECT_EQ(receive(client, 1), Bytes{3});
  std::uint8_t none = 0;
  EXPECT_EQ(::recv(client.get(), &none, 1, 0), 0);
}

TEST(DealSites, SpreadsTheLargeUplinks) {
  scenario::Scenario scenario;
  for (const double megabits : {200, 10, 200, 10})
    scenario.sites.emplace_back().uplink = Rate::megabits(megabits);
  EXPECT_THAT(deal_sites(scenario, 2), testing::ElementsAre(0, 0, 1, 1));
}

}  // namespace
}  // namespace tallyrun::lab
