// The emulator keeps time while it carries as much as the largest scenarios ask of it.
#include <arpa/inet.h>
#include <netinet/udp.h>

#include <atomic>
#include <thread>

#include "base/bytes.h"
#include "base/random.h"
#include "lab/wan/calibration/bench.h"

namespace tallyrun::lab::wan {
namespace {

constexpr int kPayload = 1472;

struct Load {
  std::size_t sites;
  double link_mbit;
  double packets_a_second;  // In all.
  std::size_t segments;     // In each send.
  Duration beat;
};

sockaddr_in endpoint(std::size_t site) {
  return {AF_INET, htons(7000), {::inet_addr(address_of(site).c_str())}};
}

// A site that sends at a steady rate to others at random, and reads what comes.
class Talker {
 public:
  Talker(const Site& site, std::size_t index, const Load& load) : index_{index}, load_{load} {
    site.run_inside([&] { socket_ = Descriptor{::socket(AF_INET, SOCK_DGRAM, 0)}; });
    const sockaddr_in self = endpoint(index);
    TALLYRUN_CHECK(::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&self), sizeof self) == 0);
    set(SOL_UDP, UDP_SEGMENT, kPayload);
    set(SOL_UDP, UDP_GRO, 1);
    set(SOL_SOCKET, SO_RCVBUF, 4 << 20);
  }

  void talk(Instant from, Instant until) {
    Random random{index_};
    Bytes buffer(65536);
    const Duration gap = from_seconds(load_.sites * load_.segments / load_.packets_a_second);
    for (Instant due = from + random.up_to(gap); due < until; std::this_thread::sleep_for(load_.beat)) {
      for (const Instant now = Instant::clock::now(); due <= now; due += gap) {
        const sockaddr_in to = endpoint((index_ + 1 + random.below(load_.sites - 1)) % load_.sites);
        ::sendto(socket_.get(), buffer.data(), load_.segments * kPayload, 0,
                 reinterpret_cast<const sockaddr*>(&to), sizeof to);
      }
      while (::recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT) > 0) continue;
    }
  }

 private:
  void set(int level, int option, int value) {
    ::setsockopt(socket_.get(), level, option, &value, sizeof value);
  }

  std::size_t index_;
  Load load_;
  Descriptor socket_;
};

double emulator_cpu_seconds() {
  double seconds = 0;
  for (const auto& task : std::filesystem::directory_iterator{"/proc/self/task"}) {
    std::string name;
    double nanoseconds = 0;
    std::ifstream{task.path() / "comm"} >> name;
    if (name.starts_with("wan-") && std::ifstream{task.path() / "schedstat"} >> nanoseconds)
      seconds += nanoseconds / 1e9;
  }
  return seconds;
}

void expect_to_carry(const Load& load) {
  constexpr Duration kLength = 5s;
  const Instant asked = Instant::clock::now();
  const auto emulator = start(uniform(load.sites, load.link_mbit, load.link_mbit, 200ms));
  const Instant started = Instant::clock::now();
  std::vector<Talker> talkers;
  for (std::size_t site = 0; site < load.sites; ++site)
    talkers.emplace_back(emulator->site(site), site, load);

  const Instant from = Instant::clock::now() + 500ms;
  std::vector<std::jthread> threads;
  for (Talker& talker : talkers) threads.emplace_back(&Talker::talk, &talker, from, from + kLength);
  std::this_thread::sleep_until(from);
  const double cpu_before = emulator_cpu_seconds();
  std::this_thread::sleep_for(1s);
  EXPECT_NEAR(ping(emulator->site(0), 1, 200).mean, 200, 2);
  threads.clear();
  const double cores = (emulator_cpu_seconds() - cpu_before) / to_seconds(Instant::clock::now() - from);
  std::this_thread::sleep_for(300ms);

  double carried = 0;
  for (std::size_t site = 0; site < load.sites; ++site) carried += emulator->downlink_counters(site).packets;
  const Lateness late = emulator->lateness();
  fmt::print(
      "started in {:.2f} s; {:.0f} packets/s on {:.1f} cores; late by 1 ms {:.2f}%, by 10 ms {:.2f}%, at "
      "most {:.1f} ms\n",
      to_seconds(started - asked), carried / to_seconds(kLength), cores, 100.0 * late.over_1ms / late.packets,
      100.0 * late.over_10ms / late.packets, ratio(late.worst, 1ms));
  EXPECT_NEAR(carried / to_seconds(kLength) / load.packets_a_second, 1, 0.01);
  EXPECT_LT(late.over_10ms, late.packets / 100);
}

TEST(UnderLoad, EightSites) { expect_to_carry({8, 500, 100e3, 8, 1ms}); }
TEST(UnderLoad, SixtySitesSendSinglePackets) { expect_to_carry({60, 200, 550e3, 1, 1ms}); }
TEST(UnderLoad, ThreeSitesNearlyFillTenGigabits) { expect_to_carry({3, 10000, 2.4e6, 44, 100us}); }
TEST(UnderLoad, AThousandSites) { expect_to_carry({1000, 20, 300e3, 1, 10ms}); }

}  // namespace
}  // namespace tallyrun::lab::wan
