// A keeper of m0's stream denies that it has taken the floor, and hands that out without m0's signature.
// Among ten voters, the three other keepers are no weak quorum.
#include "engine/test_network.h"
#include "ledger/floor.h"
#include "ledger/keepers.h"

namespace tallyrun::engine {
namespace {

constexpr MemberId kOrigin = member_at(0);
constexpr custody::Subject kFloor{custody::Subject::Kind::kFloor, kOrigin};

class LyingKeeper : public testing::Test {
 protected:
  static constexpr std::size_t kMembers = 10;

  void SetUp() override {
    network.set_retention(1s);
    network.start_all();
    for (const MemberId member : rank_keepers(*network.roster, kOrigin, kMembers))
      ranked.push_back(index_of(member));
    network.save(0, 1, "a");
    for (const std::size_t member : ranked) ASSERT_TRUE(network.run_until_trimmed(member, 0, 2));
    network.run(3s);
    for (const std::size_t member : ranked) network.kill(member);  // or their memory would supply the block
    network.start_all();
  }
  void start_on_empty_disk(std::size_t victim) {
    network.passes = [this, victim](std::size_t from, std::size_t to, ByteView datagram) {
      if (to != victim) return true;
      network[victim].on_datagram({member_at(from), rewritten(from, datagram), network.now}, network.now);
      return false;
    };
    network.wipe(victim);
    network.start(victim);
  }
  Bytes rewritten(std::size_t from, ByteView datagram) {
    Bytes result, body;
    Writer writer{result};
    for (Reader in{datagram}; in.left() > 0;) {
      multicast::Frame frame = multicast::read_frame(in).value();
      auto* envelope = std::get_if<multicast::ControlMessage>(&frame);
      if (envelope != nullptr && envelope->kind == multicast::ControlMessage::Kind::kOneOff) {
        custody::Message message = custody::parse_message(envelope->body).value();
        if (!tamper(from, message)) continue;
        envelope->body = body = encode(message);
      }
      write_frame(writer, frame);
    }
    return result;
  }
  // False if it is lost: the liar's copy of the floor arrives long before any other.
  bool tamper(std::size_t from, custody::Message& message) {
    const bool is_liar = from == ranked[1];
    if (auto* keeping = std::get_if<custody::Keeping>(&message)) {
      if (is_liar && keeping->words.contains(kOrigin)) keeping->words[kOrigin].floor = 0;
      return !hears_only_keepers || std::ranges::find(ranked, from) < ranked.begin() + 5;
    }
    auto* fragment = std::get_if<custody::Fragment>(&message);
    if (fragment == nullptr || fragment->subject != kFloor) return true;
    if (is_liar || is_signature_lost) strip(*fragment);
    if (is_liar) lied_at = std::min(lied_at, network.now);
    return is_liar || lied_at < network.now - 10s;
  }
  void strip(custody::Fragment& fragment) {
    ledger::Floor floor{ledger::parse_floor(fragment.bytes).value().checkpoint};
    for (std::size_t voter = 1; voter <= network.roster->weak_quorum(); ++voter)
      floor.signatures[member_at(voter)] =
          test_key(voter).sign(floor.checkpoint.digest(network.roster->network));
    fragment.bytes = encode(floor);
    fragment.size = fragment.bytes.size();
  }

  TestNetwork network{kMembers};
  Members ranked;
  bool hears_only_keepers = false, is_signature_lost = false;
  Instant lied_at = kNever;
};

TEST_F(LyingKeeper, CannotKeepAWipedOriginFromItsOwnSignature) {
  hears_only_keepers = true;
  start_on_empty_disk(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

// As when the origin's key has been retired since.
TEST_F(LyingKeeper, CannotHoldUpAWipedOriginThoughNoCopyHasItsSignature) {
  is_signature_lost = true;
  start_on_empty_disk(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
}

TEST_F(LyingKeeper, CannotKeepAWipedMemberOffTheStreamOfAnOriginThatIsDown) {
  network.kill(0);
  start_on_empty_disk(ranked.back());
  EXPECT_TRUE(network.run_until_trimmed(ranked.back(), 0, 2));
}

}  // namespace
}  // namespace tallyrun::engine
