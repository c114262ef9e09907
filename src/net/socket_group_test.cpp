#include "net/socket_group.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "base/codec.h"
#include "net/free_ports.h"
#include "net/session.h"

namespace tallyrun::net {
namespace {

constexpr std::size_t kBufferBytes = 1 << 20;

class Sockets : public testing::Test {
 protected:
  bool receives(UdpSocket& socket, ByteView bytes) {
    pollfd readable{socket.descriptor(), POLLIN};
    poll(&readable, 1, 30'000);
    socket.receive(inbox_);
    return inbox_.messages().size() == 1 && std::ranges::equal(inbox_.messages()[0].bytes, bytes);
  }

  static constexpr MemberId kSelf{300};
  const Endpoint local_{asio::ip::address_v4::loopback(), find_free_ports(1)->front()};
  SocketGroup group_{kSelf, local_, UdpSocket::bind(local_, kBufferBytes).value()};
  const std::unique_ptr<UdpSocket> peer_ = UdpSocket::bind({local_.address(), 0}, kBufferBytes).value();
  Inbox inbox_;
};

TEST_F(Sockets, GetEachTheirOwnShardOfThePeersAsTheGroupGrows) {
  for (const std::size_t shards : {1, 2, 3, 7}) {
    ASSERT_EQ(group_.grow_to(shards, kBufferBytes), absl::OkStatus());
    for (const std::uint16_t sender : {0, 1, 2, 255, 256, 299, 301, 302, 999, 65535}) {
      Bytes datagram;
      Writer{datagram}.fixed(sender);
      peer_->send(std::vector{Message{local_, datagram, datagram.size()}});
      ASSERT_TRUE(receives(group_[shard_of(MemberId{sender}, kSelf, shards)], datagram)) << sender;
    }
  }
}

TEST_F(Sockets, SegmentAgainAfterAMessageThatCouldNotBe) {
  const Bytes bytes(3000);
  const std::vector train{Message{local_, bytes, 1000}};
  for (const int without_checksums : {1, 0}) {  // the kernel then refuses to segment
    setsockopt(peer_->descriptor(), SOL_SOCKET, SO_NO_CHECK, &without_checksums, sizeof(int));
    const UdpSocket::Losses losses = peer_->send(train);
    EXPECT_EQ(losses.messages, 0U);
    EXPECT_EQ(losses.unsegmented, std::vector(without_checksums, local_));
  }
}

TEST_F(Sockets, TellOnceOfEachMessageThatTheyHadNoRoomFor) {
  const Bytes bytes(1000);
  const std::vector one{Message{local_, bytes, bytes.size()}};
  std::size_t sent = 0, read = 0, dropped = 0;
  for (int floods = 0; floods < 2; ++floods) {
    for (std::size_t count = 0; count < 4 * kBufferBytes / bytes.size(); ++count, ++sent) peer_->send(one);
    // Only a message that comes afterwards brings the news.
    for (const Instant end = Instant::clock::now() + 2min; read + dropped < sent;) {
      ASSERT_LT(Instant::clock::now(), end);
      group_[0].receive(inbox_);
      read += inbox_.messages().size();
      dropped += inbox_.dropped();
      if (inbox_.messages().empty()) peer_->send(one), ++sent;
    }
    EXPECT_EQ(read + dropped, sent);
  }
  EXPECT_GT(dropped, 0U);
}

TEST(ASession, AdmitsWhatIsOvertakenForATenthOfASecondAtTenGigabits) {
  constexpr std::uint32_t kDatagrams = 10'000'000'000 / 8 / 1500 / 10;
  Session session;
  ASSERT_TRUE(session.admit(1'000'000 + kDatagrams));
  EXPECT_EQ(session.admit(1'000'000), -1);
  EXPECT_EQ(session.admit(1'000'000), std::nullopt);
}

}  // namespace
}  // namespace tallyrun::net
