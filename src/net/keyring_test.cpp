#include "net/keyring.h"

#include <gtest/gtest.h>

namespace tallyrun::net {
namespace {

constexpr MemberId kPeer{1};

class KeyringTest : public testing::Test {
 protected:
  KeyringTest() { keyring_.admit(kPeer); }

  std::shared_ptr<Session> add(std::uint8_t key_number, bool confirmed = true) {
    auto session = std::make_shared<Session>(Session{.peer = kPeer, .key_number = key_number});
    keyring_.add(session, now_);
    if (confirmed) keyring_.confirm(*session);
    return session;
  }
  std::shared_ptr<Session> sealing() { return keyring_.for_sealing(kPeer, now_); }

  Instant now_ = Instant{} + 1h;
  int dials_ = 0;
  Keyring keyring_{MemberId{0}, [this](MemberId) { ++dials_; }, 1};
};

TEST_F(KeyringTest, DialsOnceOnFirstNeedAndNeverAStranger) {
  EXPECT_EQ(sealing(), nullptr);
  EXPECT_EQ(sealing(), nullptr);
  keyring_.doubt(MemberId{7}, now_);
  keyring_.doubt(MemberId{0}, now_);
  EXPECT_EQ(dials_, 1);
}

TEST_F(KeyringTest, BacksOffFromADeadPeerButKeepsTrying) {
  for (const Instant end = now_ + 60s; now_ < end; now_ += 10ms) {
    const int before = dials_;
    sealing();
    if (dials_ > before) keyring_.dial_ended(kPeer, false, now_);
  }
  EXPECT_GE(dials_, 30);
  EXPECT_LE(dials_, 66);
}

TEST_F(KeyringTest, SealsWithTheNewestThatThePeerIsKnownToHave) {
  const auto older = add(2);
  const auto newer = add(4, false);
  EXPECT_EQ(sealing(), older);
  EXPECT_EQ(keyring_.for_opening(kPeer, 4, now_), newer);
  keyring_.heard(*newer, now_);
  EXPECT_EQ(sealing(), newer);
  EXPECT_EQ(keyring_.for_opening(kPeer, 2, now_), older);

  now_ += Keyring::kGrace + 1s;
  keyring_.heard(*newer, now_);
  EXPECT_EQ(keyring_.for_opening(kPeer, 2, now_), nullptr);
}

TEST_F(KeyringTest, FailedHandshakesAndProbesDoNotDisplaceTheKeyInUse) {
  const auto working = add(2);
  add(kProbeKeyNumber);
  for (int i = 0; i < 300; ++i) add(keyring_.unused_key_number(kPeer), false);
  EXPECT_EQ(sealing(), working);
}

TEST_F(KeyringTest, RenewsAnOldKeyWhileStillUsingIt) {
  const auto session = add(2);
  now_ += Keyring::kRenewAfter;
  EXPECT_EQ(sealing(), session);
  EXPECT_EQ(dials_, 1);
}

TEST_F(KeyringTest, RenewsAWornKeyAndStopsBeforeItsCounterWraps) {
  const auto session = add(2);
  session->datagrams_sealed = Keyring::kRenewAfterDatagrams;
  EXPECT_EQ(sealing(), session);
  EXPECT_EQ(dials_, 1);
  session->datagrams_sealed = Keyring::kDatagramsMax;
  EXPECT_EQ(sealing(), nullptr);
}

TEST_F(KeyringTest, DoesNotDoubtTheKeysOfAPeerThatIsHeard) {
  const auto session = add(2);
  for (int second = 0; second < 100; ++second, now_ += 1s) {
    keyring_.doubt(kPeer, now_);
    keyring_.heard(*session, now_);
  }
  EXPECT_EQ(dials_, 0);
  keyring_.doubt(kPeer, now_ + Keyring::kDoubtAfter);
  EXPECT_EQ(dials_, 1);
}

TEST_F(KeyringTest, DialsASilentPeerUntilOneExchangeHasSucceeded) {
  keyring_.heard(*add(2), now_);
  keyring_.doubt(kPeer, now_ += 5s);
  keyring_.dial_ended(kPeer, false, now_);
  keyring_.doubt(kPeer, now_ += 1s);
  EXPECT_EQ(dials_, 2);
  add(4);
  keyring_.dial_ended(kPeer, true, now_);
  keyring_.doubt(kPeer, now_ += 10s);
  EXPECT_EQ(dials_, 2);
  keyring_.end_trust(kPeer);
  keyring_.doubt(kPeer, now_);
  EXPECT_EQ(dials_, 3);
}

TEST_F(KeyringTest, ExchangesKeysEverMoreRarelyWithAPeerThatStaysSilent) {
  for (const Instant end = now_ + 1h; now_ < end; now_ += 1s) {
    const int before = dials_;
    keyring_.doubt(kPeer, now_);
    if (dials_ == before) continue;
    add(2);
    keyring_.dial_ended(kPeer, true, now_);
  }
  EXPECT_EQ(dials_, 12);
}

TEST_F(KeyringTest, DialsFewOfAThousandPeersThatStallAtOnceButAnyThatHasNoKeys) {
  for (std::size_t peer = 1; peer <= 1000; ++peer) keyring_.admit(member_at(peer));
  const auto exchanges = [&] {
    int count = 0;
    for (std::size_t index = 2; index <= 1000; ++index) {
      const MemberId peer = member_at(index);
      keyring_.doubt(peer, now_);
      if (keyring_.still_wanted(peer, now_)) keyring_.charge(peer, now_), ++count;
      keyring_.dial_ended(peer, true, now_);
    }
    return count;
  };
  EXPECT_EQ(exchanges(), 3);
  now_ += 10s;
  EXPECT_EQ(exchanges(), 1);
  sealing();
  EXPECT_TRUE(keyring_.still_wanted(kPeer, now_));
}

TEST_F(KeyringTest, KeysOfAFormerIdentityExpire) {
  const auto session = add(2);
  keyring_.identity_changed(kPeer, now_);
  EXPECT_EQ(sealing(), session);
  EXPECT_EQ(dials_, 1);
  now_ += Keyring::kGrace;
  EXPECT_EQ(sealing(), nullptr);
  EXPECT_EQ(keyring_.for_opening(kPeer, 2, now_), nullptr);
}

}  // namespace
}  // namespace tallyrun::net
