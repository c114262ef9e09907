#include "api/serving/lobby.h"

#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <atomic>
#include <future>

#include "net/free_ports.h"

namespace tallyrun::api {
namespace {

TEST(Lobby, LetsNoMachineWaitBehindAllTheCostlyVisitsOfAnother) {
  constexpr int kWasters = 100;
  const std::uint16_t port = net::find_free_ports(1)->front();
  absl::StatusOr<std::vector<Socket>> listeners = listen_on("127.0.0.1:" + std::to_string(port));
  ASSERT_TRUE(listeners.ok());
  asio::io_context context;
  std::vector<asio::ip::tcp::socket> callers;
  for (int count = 0; count <= kWasters; ++count) {
    const bool is_honest = count == kWasters;
    asio::ip::tcp::socket& caller = callers.emplace_back(
        context, asio::ip::tcp::endpoint{asio::ip::make_address(is_honest ? "127.0.0.1" : "127.0.0.9"), 0});
    caller.connect({asio::ip::address_v4::loopback(), port});
    caller.send(asio::buffer(is_honest ? "h" : "w", 1));
  }

  std::atomic<int> wasted = 0;
  std::promise<void> admitted;
  const auto visit = [&](Socket& socket) {
    std::uint8_t first = 0;
    if (socket.read({&first, 1}) == 0) return Socket::Greeting::kUnheard;
    if (first == 'h') return Socket::Greeting::kDone;
    std::this_thread::sleep_for(200ms);
    ++wasted;
    return Socket::Greeting::kFailed;
  };
  Loop loop{"lobby"};
  const Lobby lobby{loop,
                    *std::move(listeners),
                    {.places = 128, .visit_time_max = 1min, .visit = visit, .on_done = [&](Socket) {
                       admitted.set_value();
                     }}};
  admitted.get_future().wait();
  loop.stop();
  EXPECT_LT(wasted, kWasters);
}

TEST(Lobby, LetsASlowVisitorOutlastTheManyWhoFollowFromItsMachine) {
  const std::uint16_t port = net::find_free_ports(1)->front();
  absl::StatusOr<std::vector<Socket>> listeners = listen_on("127.0.0.1:" + std::to_string(port));
  ASSERT_TRUE(listeners.ok());
  std::atomic<int> hellos = 0;
  std::promise<void> admitted;
  const auto visit = [&](Socket& socket) {
    std::uint8_t word = 0;
    if (socket.read({&word, 1}) == 0) return Socket::Greeting::kUnheard;
    ++hellos;
    return word == 'h' ? Socket::Greeting::kWantsToRead : Socket::Greeting::kDone;
  };
  Loop loop{"lobby"};
  const Lobby lobby{
      loop,
      *std::move(listeners),
      {.places = 8, .visit_time_max = 1h, .visit = visit, .on_done = [&](Socket) { admitted.set_value(); }}};

  asio::io_context context;
  std::vector<asio::ip::tcp::socket> callers;
  for (int count = 1; count <= 50; ++count) {
    callers.emplace_back(context).connect({asio::ip::address_v4::loopback(), port});
    callers.back().send(asio::buffer("h", 1));
    while (hellos < count) std::this_thread::sleep_for(1ms);
  }
  callers.front().send(asio::buffer("d", 1));
  EXPECT_EQ(admitted.get_future().wait_for(1min), std::future_status::ready);
  loop.stop();
}

}  // namespace
}  // namespace tallyrun::api
