#include "net/opener.h"

#include <gmock/gmock.h>

namespace tallyrun::net {
namespace {

using testing::ElementsAre;

class OpenerTest : public testing::Test {
 protected:
  OpenerTest() {
    for (const std::uint8_t peer : {1, 2, 3}) {
      keyring_.admit(member_at(peer));
      keyring_.add(std::make_shared<Session>(Session{.peer = member_at(peer), .opening_key = {{peer}}}), {});
    }
  }

  void arrive(Opener& opener, std::uint8_t peer, std::uint32_t counter, std::string_view text) {
    Bytes sealed(text.size() + kSealBytes);
    cipher_.seal({{peer}}, {member_at(peer), 0, counter}, Bytes{text.begin(), text.end()}, sealed.data());
    opener.open({.bytes = sealed, .segment_bytes = sealed.size()});
  }
  static std::vector<std::string> texts_of(const Opened& opened) {
    std::vector<std::string> texts;
    for (const Opened::Run& run : opened.runs) {
      texts.emplace_back();
      for (const Opened::Datagram& datagram : run.datagrams) texts.back() += as_text(datagram.plaintext);
    }
    return texts;
  }

  Cipher cipher_;
  Counters counters_;
  Keyring keyring_{MemberId{0}, [](MemberId) {}, 1};
  const Opener::Surroundings surroundings_{MemberId{0}, keyring_, counters_, [](MemberId, Instant) {}};
};

TEST_F(OpenerTest, SortsMingledDatagramsIntoOneRunForEachPeer) {
  Opener opener{surroundings_, {}};
  for (std::uint32_t counter = 0; counter < 3; ++counter) {
    for (const std::uint8_t peer : {2, 1}) arrive(opener, peer, counter, std::to_string(peer * 10 + counter));
  }
  EXPECT_THAT(texts_of(opener.take()), ElementsAre("202122", "101112"));
  arrive(opener, 3, 0, "c"), arrive(opener, 2, 3, "b"), arrive(opener, 1, 3, "a");
  EXPECT_THAT(texts_of(opener.take()), ElementsAre("c", "b", "a"));
}

TEST_F(OpenerTest, LeavesAnotherShardsDatagramsToThatShard) {
  Opener first{surroundings_, {0, 2}}, second{surroundings_, {1, 2}};
  for (const std::uint8_t peer : {1, 2, 3}) {
    for (Opener* opener : {&first, &second}) arrive(*opener, peer, 0, std::to_string(peer));
  }
  EXPECT_THAT(texts_of(first.take()), ElementsAre("1", "3"));
  EXPECT_THAT(texts_of(second.take()), ElementsAre("2"));
}

TEST_F(OpenerTest, DoesNotCountLostPathMessagesAmongTheData) {
  Opener opener{surroundings_, {}};
  for (const std::uint32_t counter : {0U, kPathMessage | 9, kAcknowledges | 1, kPathMessage | 9})
    arrive(opener, 1, counter, "x");
  const Opened opened = opener.take();
  ASSERT_THAT(texts_of(opened), ElementsAre("xxx"));
  EXPECT_EQ(opened.runs[0].datagrams[2].missed, 0);
}

TEST_F(OpenerTest, LendsAsManySingleDatagramsAsFitItsAllowance) {
  constexpr std::size_t kLentBytes = 3 * Arena::kBlockBytes;
  const std::string text(1449, 'x');
  Opener opener{surroundings_, {.lent_bytes_max = kLentBytes}};
  std::vector<Opened> kept;
  do {
    arrive(opener, 1, kept.size(), text);
    kept.push_back(opener.take());
  } while (kept.back().runs.at(0).may_be_kept);
  EXPECT_NEAR(kept.size() * text.size(), kLentBytes, 3 * text.size());
}

}  // namespace
}  // namespace tallyrun::net
