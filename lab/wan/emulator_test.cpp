#include "lab/wan/emulator.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <netinet/udp.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "base/bytes.h"
#include "base/random.h"
#include "lab/wan/privileges.h"

namespace tallyrun::lab::wan {
namespace {

const absl::Status kPrivileges = gain_network_privileges();

Bytes noise(std::size_t size) {
  Random random{size};
  Bytes bytes(size);
  for (std::uint8_t& byte : bytes) byte = random.next();
  return bytes;
}

class Emulated : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(kPrivileges.ok()) << kPrivileges;
    auto started =
        Emulator::start({.sites = std::vector<Access>(3, {Rate::megabits(200), Rate::megabits(200)}),
                         .one_way_delay = [](auto, auto) { return 1ms; }});
    ASSERT_TRUE(started.ok()) << started.status();
    emulator = *std::move(started);
  }

  // Every socket has the same port. The time limit only turns a hang into a failure.
  Descriptor open(std::size_t site, int type) {
    Descriptor socket;
    emulator->site(site).run_inside([&] { socket = Descriptor{::socket(AF_INET, type, 0)}; });
    const timeval limit{.tv_sec = 60};
    ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    EXPECT_EQ(with_address(::bind, socket, site), 0);
    return socket;
  }

  static int with_address(int (*call)(int, const sockaddr*, socklen_t), const Descriptor& socket,
                          std::size_t site) {
    const sockaddr_in address{AF_INET, htons(7000), {::inet_addr(address_of(site).c_str())}};
    return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  }

  static void send(const Descriptor& socket, ByteView bytes) {
    while (!bytes.empty()) {
      const ssize_t sent = TEMP_FAILURE_RETRY(::send(socket.get(), bytes.data(), bytes.size(), 0));
      ASSERT_GT(sent, 0);
      bytes = bytes.subspan(sent);
    }
  }

  static Bytes receive(const Descriptor& socket, std::size_t most) {
    Bytes bytes(most);
    bytes.resize(std::max<ssize_t>(0, TEMP_FAILURE_RETRY(::recv(socket.get(), bytes.data(), most, 0))));
    return bytes;
  }

  static Bytes receive_all(const Descriptor& stream, std::size_t count) {
    Bytes bytes;
    for (Bytes part; bytes.size() < count && !(part = receive(stream, count - bytes.size())).empty();)
      bytes.insert(bytes.end(), part.begin(), part.end());
    return bytes;
  }

  std::unique_ptr<Emulator> emulator;
};

TEST_F(Emulated, OffloadedDatagramsArriveIntactAndCostTheirHeaders) {
  const Descriptor sender = open(0, SOCK_DGRAM), receiver = open(1, SOCK_DGRAM);
  ASSERT_EQ(with_address(::connect, sender, 1), 0);
  const int segment = 1400;
  ASSERT_EQ(::setsockopt(sender.get(), SOL_UDP, UDP_SEGMENT, &segment, sizeof segment), 0);
  const Bytes sent = noise(40 * segment + 123);
  send(sender, sent);

  for (ByteView rest = sent; !rest.empty();) {
    const ByteView expected = rest.first(std::min<std::size_t>(segment, rest.size()));
    ASSERT_EQ(receive(receiver, 65536), Bytes(expected.begin(), expected.end()));
    rest = rest.subspan(expected.size());
  }
  EXPECT_EQ(emulator->uplink_counters(0).bytes, sent.size() + 41 * 28);
  EXPECT_EQ(emulator->downlink_counters(1).packets, 41U);
}

TEST_F(Emulated, ATcpStreamSurvivesLossAndSplitting) {
  emulator->set_loss(0.005);
  const Descriptor listener = open(1, SOCK_STREAM), sender = open(0, SOCK_STREAM);
  ASSERT_EQ(::listen(listener.get(), 1), 0);
  ASSERT_EQ(with_address(::connect, sender, 1), 0);
  const Bytes sent = noise(4 << 20);
  auto received = std::async([&] {
    return receive_all(
        Descriptor{static_cast<int>(TEMP_FAILURE_RETRY(::accept(listener.get(), nullptr, nullptr)))},
        sent.size());
  });
  send(sender, sent);

  EXPECT_TRUE(received.get() == sent);
  // Pieces with bad headers would be resent until they got through, and go unnoticed but for this.
  EXPECT_LT(emulator->uplink_counters(0).bytes, sent.size() * 1.15);
}

TEST_F(Emulated, ACutLosesOneDirectionUntilItEnds) {
  const Descriptor first = open(0, SOCK_DGRAM), second = open(1, SOCK_DGRAM), third = open(2, SOCK_DGRAM);
  ASSERT_EQ(with_address(::connect, second, 0), 0);
  emulator->set_cut(0, 1, true);
  send(second, Bytes{1});
  EXPECT_EQ(receive(first, 9), Bytes{1});

  ASSERT_EQ(with_address(::connect, first, 1), 0);
  send(first, Bytes{2});
  ASSERT_EQ(with_address(::connect, first, 2), 0);
  send(first, Bytes{3});
  EXPECT_EQ(receive(third, 9), Bytes{3});  // So the one before it has met the cut.

  emulator->set_cut(0, 1, false);
  ASSERT_EQ(with_address(::connect, first, 1), 0);
  send(first, Bytes{4});
  EXPECT_EQ(receive(second, 9), Bytes{4});
}

TEST_F(Emulated, AProcessRunsInsideItsSite) {
  const auto finds = [&](std::size_t site, const std::string& address) {
    const Command search{{"sh", "-c", "grep -qwF $ADDRESS /proc/net/fib_trie"}, {"ADDRESS=" + address}};
    return emulator->site(site).spawn(search)->wait() == 0;
  };
  EXPECT_TRUE(finds(2, address_of(2)));
  EXPECT_FALSE(finds(2, address_of(1)));
}

TEST(Process, AMissingProgramIsAnError) {
  EXPECT_TRUE(absl::IsNotFound(Process::spawn({{"/no/such/program"}}).status()));
}

TEST(Process, OutlivesTheThreadThatAskedForIt) {
  absl::StatusOr<Process> process = std::async(std::launch::async, [] {
                                      return Process::spawn({{"sleep", "600"}});
                                    }).get();
  process->signal(SIGTERM);
  EXPECT_EQ(process->wait(), 128 + SIGTERM);
}

TEST(ProcessDeathTest, DiesWithAParentThatIsKilled) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  ASSERT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  const auto spawn_and_die = [] {
    const absl::StatusOr<Process> orphan = Process::spawn({{"sleep", "120"}});
    ::raise(SIGKILL);
  };
  EXPECT_EXIT(spawn_and_die(), testing::KilledBySignal(SIGKILL), "");
  int status = 0;
  ASSERT_GT(::wait(&status), 0);
  EXPECT_TRUE(testing::KilledBySignal(SIGKILL)(status));
}

}  // namespace
}  // namespace tallyrun::lab::wan
