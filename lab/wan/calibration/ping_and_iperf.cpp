// The emulator, as tools that know nothing of it see it: delay within 2 ms, and rate within 3%.
#include <nlohmann/json.hpp>

#include "lab/wan/calibration/bench.h"

namespace tallyrun::lab::wan {
namespace {

// What the receiver got, from site 0 to site 1.
nlohmann::json iperf(const Emulator& emulator, const std::string& options) {
  const absl::StatusOr<Process> server = emulator.site(1).spawn({{"iperf3", "--server", "--one-off"}});
  EXPECT_TRUE(server.ok()) << server.status();
  output_of(emulator.site(1), "timeout 10 sh -c 'until grep -q :1451 /proc/net/tcp*; do sleep 0.01; done'");
  const std::string text =
      output_of(emulator.site(0), fmt::format("iperf3 --json -c {} {}", address_of(1), options));
  return nlohmann::json::parse(text).at("end").at("sum_received");
}

class Delay : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, Delay, testing::Values(2, 20, 300), testing::PrintToStringParamName());

TEST_P(Delay, PingReadsIt) {
  const auto emulator = start(uniform(2, 200, 200, GetParam() * 1ms));
  const RoundTrips times = ping(emulator->site(0), 1, 100);
  EXPECT_GE(times.least, GetParam());
  EXPECT_NEAR(times.mean, GetParam(), 2);
}

TEST(Jitter, PingReadsItsMean) {
  const auto emulator = start(uniform(2, 200, 200, 20ms));
  emulator->set_jitter(10ms);
  EXPECT_NEAR(ping(emulator->site(0), 1, 200).mean, 20 + 10, 2);
}

class Megabits : public testing::TestWithParam<int> {
 protected:
  static constexpr double kWide = 40000;

  // TCP uses segmentation offload. Its timestamps leave 1,448 bytes of each 1,500.
  void expect_tcp_to_fill(const Emulator& emulator) {
    for (const std::size_t site : {0, 1}) {
      ASSERT_TRUE(
          emulator.site(site).allow_tcp_window(Rate::megabits(GetParam()).bytes_in(40ms) + 64e3).ok());
    }
    const double megabits =
        iperf(emulator, "--omit 1 --time 3").at("bits_per_second").get<double>() / 1e6 * 1500 / 1448;
    fmt::print("iperf3: {:.1f} Mbit/s of IP packets, for {}\n", megabits, GetParam());
    EXPECT_NEAR(megabits / GetParam(), 1, 0.03);
  }
};
INSTANTIATE_TEST_SUITE_P(Rates, Megabits, testing::Values(20, 200, 1000, 10000),
                         testing::PrintToStringParamName());

TEST_P(Megabits, IperfReadsAnUplink) { expect_tcp_to_fill(*start(uniform(2, GetParam(), kWide, 10ms))); }
TEST_P(Megabits, IperfReadsADownlink) { expect_tcp_to_fill(*start(uniform(2, kWide, GetParam(), 10ms))); }

TEST(Loss, IperfReadsIt) {
  const auto emulator = start(uniform(2, 1000, 1000, 10ms));
  emulator->set_loss(0.01);
  const double percent = iperf(*emulator, "--udp --bitrate 200M --time 3 --window 4M").at("lost_percent");
  fmt::print("iperf3: {:.2f}% lost, for 1%\n", percent);
  EXPECT_NEAR(percent, 1, 0.2);
}

}  // namespace
}  // namespace tallyrun::lab::wan
