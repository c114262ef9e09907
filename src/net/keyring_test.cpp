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

TEST_F(KeyringTest, ForgeriesCauseNoDialWhileThePeerIsHeard) {
  const auto session = add(2);
  for (int second = 0; second < 100; ++second, now_ += 1s) {
    keyring_.doubt(kPeer, now_);
    keyring_.heard(*session, now_);
  }
  EXPECT_EQ(dials_, 0);
  keyring_.doubt(kPeer, now_ + Keyring::kDoubtAfter);
  EXPECT_EQ(dials_, 1);
}

class KeyringWithASilentPeer : public KeyringTest {
 protected:
  KeyringWithASilentPeer() { keyring_.heard(*session_, now_); }

  void send_for(Duration span, Duration pause = 250ms) {
    for (const Instant end = now_ + span; now_ < end; now_ += pause) EXPECT_NE(sealing(), nullptr);
  }

  const std::shared_ptr<Session> session_ = add(2);
};

TEST_F(KeyringWithASilentPeer, LeavesTheCallToItIfEveryRosterHasThisNodesAddress) {
  send_for(5min);
  EXPECT_EQ(dials_, 0);
}

TEST_F(KeyringWithASilentPeer, DialsUntilOneExchangeHasSucceeded) {
  keyring_.may_be_unknown();
  send_for(Keyring::kSilentAfter + 1s);
  EXPECT_EQ(dials_, 1);
  keyring_.dial_ended(kPeer, false, now_);
  send_for(1s);
  EXPECT_EQ(dials_, 2);
  add(4);
  keyring_.dial_ended(kPeer, true, now_);
  send_for(5min);
  EXPECT_EQ(dials_, 2);
}

TEST_F(KeyringWithASilentPeer, DoesNotDialOneThatAnswersOrIsSeldomSentTo) {
  keyring_.may_be_unknown();
  for (int answers = 0; answers < 10; ++answers) {
    send_for(Keyring::kSilentAfter - 1s);
    keyring_.heard(*session_, now_);
  }
  send_for(10min, 1min);
  EXPECT_EQ(dials_, 0);
}

TEST_F(KeyringTest, RenewsOnlyASessionThatThePeersNameNoLongerLeadsTo) {
  const auto session = add(2);
  const Endpoint elsewhere{asio::ip::address_v4::loopback(), 1};
  keyring_.located(kPeer, {elsewhere, session->endpoint});
  EXPECT_EQ(sealing(), session);
  EXPECT_EQ(dials_, 0);
  keyring_.located(kPeer, {elsewhere});
  EXPECT_EQ(sealing(), session);
  EXPECT_EQ(dials_, 1);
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
