#include "net/paths.h"

#include <gtest/gtest.h>

#include <thread>

namespace tallyrun::net {
namespace {

// Under ThreadSanitizer, this also shows that the thread which opens datagrams leaves the sealing count
// alone.
TEST(Paths, DialForAnUnreadableDatagramOnlyWithoutKeysWhileAnotherThreadSeals) {
  constexpr MemberId kSelf{0}, kPeer{1};
  const Instant start = Instant{} + 1h;
  int dials = 0;
  Keyring keyring{kSelf, [&](MemberId) { ++dials; }, /*seed=*/1};
  keyring.admit(kPeer);
  const auto socket = UdpSocket::bind({asio::ip::address_v4::loopback(), 0}, 1 << 20).value();
  Counters counters;
  Paths paths{kSelf, *socket, keyring, counters, {}, {}};
  paths.on_unreadable(kPeer, start);
  EXPECT_EQ(dials, 1);

  const auto session = std::make_shared<Session>(Session{.peer = kPeer});
  keyring.add(session, start);
  keyring.confirm(*session);
  keyring.dial_ended(kPeer, /*succeeded=*/true, start);
  std::jthread opener{[&] { paths.on_unreadable(kPeer, start + 1min); }};
  ++session->datagrams_sealed;
  opener.join();
  EXPECT_EQ(dials, 1);
}

}  // namespace
}  // namespace tallyrun::net
