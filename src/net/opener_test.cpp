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

  void arrive(Opener& opener, std::uint8_t peer, std::uint32_t counter, std::string_view text,
              bool is_forged = false) {
    Bytes sealed(text.size() + kSealBytes);
    cipher_.seal({{peer}}, {member_at(peer), 0, counter}, Bytes{text.begin(), text.end()}, sealed.data());
    sealed.back() ^= is_forged ? 1 : 0;
    opener.open({.bytes = sealed, .segment_bytes = sealed.size()});
  }
  static std::vector<std::string> texts_of(const Opened& opened) {
    std::vector<std::string> texts;
    for (const Opened::Run& run : opened.runs) {
      texts.emplace_back();
      for (const auto& item : run.items)
        texts.back() += as_text(std::get<Opened::Datagram>(item).plaintext.view());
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
  EXPECT_EQ(std::get<Opened::Datagram>(opened.runs[0].items[2]).missed, 0);
}

TEST_F(OpenerTest, SplicesMingledTrainsAndLeavesOutWhatIsForgedOrRepeated) {
  Opener opener{surroundings_, {}};
  const auto chunk = [](Offset offset, std::string_view text) {
    Bytes datagram;
    Writer out{datagram};
    write_frame(out, multicast::Chunk{.offset = offset, .bytes = as_bytes(text)});
    return std::string{as_text(datagram)};
  };
  for (std::uint32_t counter = 0; counter < 3; ++counter) {
    for (const std::uint8_t peer : {1, 2}) {
      arrive(opener, peer, counter, chunk(counter, "x"), /*is_forged=*/true);
      arrive(opener, peer, counter, chunk(counter, std::to_string(peer + counter)));
      arrive(opener, peer, counter, chunk(counter + 1, "y"));
    }
  }
  std::vector<std::string> texts;
  for (const Opened::Run& run : opener.take().runs) {
    for (const auto& item : run.items)
      texts.emplace_back(as_text(std::get<multicast::Burst>(item).runs.at(0).bytes.view()));
  }
  EXPECT_THAT(texts, ElementsAre("123", "234"));
}

}  // namespace
}  // namespace tallyrun::net
