// A block that a recovery has gone on without, by the word of every member, is void wherever it turns up.
#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "ledger/roster_chain.h"
#include "multicast/wire/train_builder.h"

namespace tallyrun::engine {
namespace {

using custody::Cutoff;
using custody::CutoffNews;
using custody::State;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using Image = std::shared_ptr<const store::MemoryFileSystem::Image>;

constexpr MemberId kOrigin = member_at(0);

template <typename Kind>
bool carries(ByteView datagram) {
  return std::ranges::any_of(messages_in(datagram),
                             [](const auto& it) { return std::holds_alternative<Kind>(it); });
}

// So that nothing is committed, which no node would give up.
bool lacks_votes(std::size_t, std::size_t, ByteView datagram) {
  for (Reader in{datagram}; in.left() > 0;) {
    const multicast::Frame frame = multicast::read_frame(in).value();
    const auto* envelope = std::get_if<multicast::ControlMessage>(&frame);
    if (envelope && envelope->kind == multicast::ControlMessage::Kind::kVotes) return false;
  }
  return true;
}

void expect_no_fork(TestNetwork& network, const Members& members) {
  for (const std::size_t index : members)
    EXPECT_THAT(network.node(index).log, Not(HasSubstr("two histories"))) << index;
}

bool is_told_of_dispute(TestNetwork& network, std::size_t member) {
  const std::vector<custody::StreamFault> faults = network.read_all(member).faults;
  return network.status(member).streams[0].disputed && faults.size() == 1 &&
         faults[0].kind == custody::StreamFault::Kind::kDisputed;
}

// Or back again.
void flip_bit_before(store::MemoryFileSystem& disk, std::string_view text) {
  for (const auto& [path, size] : disk.files()) {
    if (!path.ends_with(".segment")) continue;
    Bytes bytes(size);
    ASSERT_TRUE(disk.open(path, store::Access::kRead).value()->read(0, bytes).ok());
    const std::size_t at = as_text(bytes).find(text);
    if (at != std::string_view::npos) disk.flip_bit(path, 8 * (at - 1));
  }
}

// Gives the roster to m1, which passes it on.
void enact(TestNetwork& network, const std::function<void(ledger::Roster&)>& edit) {
  ledger::Roster next = *network.roster;
  edit(next);
  ASSERT_TRUE(network[1].set_roster(network.roster = network.enact(next), network.now).ok());
  network.run(3s);
}

void rotate_key(TestNetwork& network, std::size_t member) {
  network.node(member).keys.push_back(test_key(member, kNextKey));
  if (network.node(member).engine) network[member].add_key(test_key(member, kNextKey), network.now);
  enact(network, [&](ledger::Roster& roster) {
    roster.members[member].keys = {test_key(member, kNextKey).public_key(), test_key(member).public_key()};
  });
}

void retire_first_key(TestNetwork& network, std::size_t member, const ledger::Tip& last = {}) {
  enact(network, [&](ledger::Roster& roster) {
    roster.members[member].keys.pop_back();
    roster.members[member].retired_keys = {{test_key(member).public_key(), last}};
  });
}

// Only m0 and m1 have had the batch "a", and both have lost their disks. There are backups of both.
class LostBlock : public testing::Test {
 protected:
  void SetUp() override { lose_it(/*is_committed=*/false); }
  void lose_it(bool is_committed) {
    network.start_all();
    network.run(2s);
    network.isolate({2});
    if (!is_committed) network.passes = lacks_votes;
    network.save(0, 1, "a");
    network.run(2s);
    for (const std::size_t index : {0, 1}) backups.push_back(network.node(index).disk.snapshot());
    for (const std::size_t index : {0, 1}) network.wipe(index);
    network.heal();
    network.passes = [](auto...) { return true; };
    for (const std::size_t index : {0, 1}) network.start(index);
    ASSERT_TRUE(network.run_until_serving(0));
  }
  void replace_it() {
    network.save(0, 2, "b");
    ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"b"}));
    network.run(10s);
  }
  void restore(std::size_t index) {
    network.rewind(index, *backups[index]);
    network.start(index);
  }

  TestNetwork network{3};
  std::vector<Image> backups;
};

class LostCommit : public LostBlock {
  void SetUp() override { lose_it(/*is_committed=*/true); }
};

TEST_F(LostCommit, HaltsOnlyTheNodeThatKnowsOfItUntilItsReplicasAreWiped) {
  replace_it();
  restore(1);
  for (int starts = 0; starts < 2; ++starts) {
    network.run(30s);
    EXPECT_THAT(std::exchange(network.node(1).log, ""), HasSubstr("were committed, but"));
    EXPECT_TRUE(network.status(1).streams[0].forked);
    const custody::Reading reading = network.read_all(1);
    EXPECT_EQ(as_text(reading.runs.at(0).batches[0].payload.view()), "a");
    EXPECT_EQ(reading.faults.at(0).kind, custody::StreamFault::Kind::kForked);
    network.kill(1);
    network.start(1);
  }
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({0, 2}, 0, {"b", "c"}));
  network.wipe_replicas(1);
  network.start(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b", "c"}));
}

TEST_F(LostBlock, InAPeersBackupHaltsNothing) {
  replace_it();
  restore(1);
  network.run(30s);
  expect_no_fork(network, {0, 1, 2});
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"b", "c"}));
}

TEST_F(LostBlock, IsVoidThoughItsOriginIsGone) {
  replace_it();
  network.kill(0);
  restore(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}));
  expect_no_fork(network, {1, 2});
}

// Only a peer can show that it does not lead to the end.
TEST_F(LostBlock, IsVoidThoughItsStreamIsClosedFurtherOn) {
  replace_it();
  network.save(0, 3, "c");
  ASSERT_TRUE(network.run_until_read({1, 2}, 0, {"b", "c"}));
  network.kill(0);
  enact(network, [&](ledger::Roster& roster) {
    roster.former_members = {roster.members.front()};
    roster.members.erase(roster.members.begin());
    roster.former_members[0].end = {network.status(2).streams[0].tip};
  });
  restore(1);
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height == 2; }));
  EXPECT_TRUE(network.run_until_read_to_end({1}, 0, {"b", "c"}));
  EXPECT_FALSE(network.status(1).streams[0].disputed);
}

TEST_F(LostBlock, IsVoidThoughAllHaveStartedAgain) {
  replace_it();
  for (const std::size_t index : {0, 2}) network.kill(index);
  restore(1);
  for (const std::size_t index : {0, 2}) network.start(index);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}));
  EXPECT_TRUE(network.run_until_serving(0));
  expect_no_fork(network, {0, 1, 2});
}

TEST_F(LostBlock, IsVoidInItsOriginsNextRecovery) {
  replace_it();
  network.wipe(0);
  restore(1);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 3, "c");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"b", "c"}));
  expect_no_fork(network, {0, 1, 2});
}

// In the end m2 alone can show it, and one word is too little.
TEST_F(LostBlock, IsVoidOnACertificateThatWasDamagedAndFetchedAgain) {
  replace_it();
  network.kill(2);
  for (const char* path : {"origin/record-certificates-0.0", "origin/record-certificates-0.1"})
    network.node(2).disk.truncate_file(path, 10);
  network.start(2);
  network.run(30s);
  network.kill(0);
  restore(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}));
}

// Nobody can check the certificate any more, but the others have.
TEST_F(LostBlock, IsVoidThoughAKeyThatCountersignedIsRetired) {
  replace_it();
  rotate_key(network, 2);
  retire_first_key(network, 2);
  restore(1);
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}));
  expect_no_fork(network, {0, 1, 2});
}

// Nothing has taken its place yet, so no later block would show the reader that it has gone astray.
TEST_F(LostBlock, IsNotTakenBackInSilence) {
  network.run(10s);
  restore(1);
  const auto subscription = network[1].delivery().subscribe({.origins = {kOrigin}}, [] {});
  ASSERT_EQ(subscription->read(1000).value().runs.size(), 1);
  network.run(10s);
  const custody::Reading reading = subscription->read(1000).value();
  ASSERT_EQ(reading.faults.size(), 1);
  EXPECT_EQ(reading.faults[0].kind, custody::StreamFault::Kind::kOtherHistory);
  EXPECT_THAT(network.node(1).log, HasSubstr("batches 1 to 1 of m0"));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 1);
}

TEST_F(LostBlock, HaltsAMemberThatCannotAskOnlyUntilItCan) {
  replace_it();
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || !carries<CutoffNews>(datagram);
  };
  restore(1);
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked; }));
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until_read({1}, 0, {"b"}));
  expect_no_fork(network, {0, 2});
}

TEST_F(LostBlock, LeavesAMemberUnreadyAfterItsHaltUntilItHasCaughtUp) {
  replace_it();
  bool may_ask = false;
  network.passes = [&](std::size_t, std::size_t to, ByteView datagram) {
    return to != 1 || (may_ask ? !carries_chunk(datagram) : !carries<CutoffNews>(datagram));
  };
  restore(1);
  const auto is_ready = [&] { return !network[1].is_catching_up(network.now); };
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].forked && is_ready(); }));
  network.run(10s);
  may_ask = true;
  ASSERT_TRUE(network.run_until([&] { return !network.status(1).streams[0].forked; }));
  EXPECT_FALSE(network.run_until(is_ready));
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until(is_ready));
  EXPECT_EQ(network.read(1, 0).value(), Payloads{"b"});
}

// Nothing has replaced it, so the batch need not be lost.
TEST_F(LostBlock, ThatItsOriginGetsBackInTimeIsDeliveredAfterAll) {
  network.run(10s);
  restore(0);
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a"}));
  EXPECT_EQ(network.save(0, 2, "b").sequence, 2);
  expect_no_fork(network, {0, 1, 2});
}

// Every ledger has read the batch, and it is trimmed. That every member has lost it too does not make it
// void.
TEST(LostFloor, ThatTurnsUpIsAFork) {
  TestNetwork network{3};
  network.set_retention(1s);
  network.start_all();
  network.run(2s);
  std::vector<Image> before;
  for (const std::size_t index : {1, 2}) before.push_back(network.node(index).disk.snapshot());
  for (std::uint64_t number = 1; number <= 3; ++number) network.save(0, number, "a");
  ASSERT_TRUE(network.run_until_trimmed(1, 0, 4));
  network.run(2s);
  const Image backup = network.node(1).disk.snapshot();
  network.wipe(0);
  for (const std::size_t index : {1, 2}) network.rewind(index, *before[index - 1]);
  network.start_all();
  ASSERT_EQ(network.save(0, 4, "b").sequence, 1);
  network.run(1s);
  network.rewind(1, *backup);
  network.start(1);
  for (const std::size_t index : {0, 1, 2})
    EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; })) << index;
}

// No attestation under the old key counts, so m0 cannot tell that it has a past.
TEST(Cutoffs, AreSignedThoughTheKeyWasLostWithTheDisk) {
  TestNetwork network{3};
  network.start_all();
  network.wipe(0);
  ledger::Roster next = *network.roster;
  next.members[0].retired_keys = {{next.members[0].key(), {}}};
  next.members[0].keys = {test_key(0, kNextKey).public_key()};
  ASSERT_TRUE(network[1].set_roster(network.roster = network.enact(next), network.now).ok());
  network.node(0).keys.push_back(test_key(0, kNextKey));
  bool is_countersigned = false;
  network.passes = [&](std::size_t, std::size_t, ByteView datagram) {
    is_countersigned |= carries<custody::Countersignature>(datagram);
    return true;
  };
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(is_countersigned);
}

TEST(Cutoffs, OfManyRecoveriesMakeRoomForTheNext) {
  TestNetwork network{3};
  network.start_all();
  for (std::uint64_t number = 1; number <= custody::Cutoffs::kCountMax + 2; ++number) {
    network.wipe(0);
    network.start(0);
    ASSERT_TRUE(network.run_until_serving(0)) << number;
    ASSERT_EQ(network.save(0, number, "a").sequence, number);
    network.run(1s);
  }
}

TEST(Cutoffs, AreFinalAtAMemberThatHasNoRoomForTheirCertificates) {
  TestNetwork network{3};
  network.settings.custody.certificate_bytes = 0;
  network.start_all();
  network.wipe(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.run(2s);
  multicast::Multicast& asker = network.turn_liar(2);
  network.run(2s);
  std::set<std::size_t> say_final, show_certificate;
  network.passes = [&](std::size_t from, std::size_t, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram)) {
      const auto* news = std::get_if<CutoffNews>(&message);
      if (news && news->cutoffs.void_after(0, 1)) say_final.insert(from);
      if (std::holds_alternative<custody::Fragment>(message)) show_certificate.insert(from);
    }
    return true;
  };
  const custody::Message request = custody::FragmentRequest{{custody::Subject::Kind::kCertificates, kOrigin}};
  for (const std::size_t index : {0, 1}) asker.send_message(member_at(index), encode(request));
  network.run(5s);
  EXPECT_THAT(say_final, ElementsAre(0, 1));
  EXPECT_THAT(show_certificate, ElementsAre(0));
}

// m3 has stolen m0's first key. m0 withdraws its forgery under the present one, and no start could outbid
// that.
TEST(Cutoffs, ThatAThiefHasSignedHoldUpNoRecoveryOnceItsKeyIsRetired) {
  TestNetwork network{4};
  network.start_all();
  rotate_key(network, 0);
  Cutoff forged{UINT64_MAX, 0, network.roster->version};
  forged.signature = test_key(0).sign(forged.digest(*network.roster, kOrigin));
  multicast::Multicast& thief = network.turn_liar(3);
  network.run(2s);
  thief.send_message(kOrigin,
                     encode(custody::Message{CutoffNews{.cutoffs = {.is_final = {{forged, false}}}}}));
  network.run(2s);
  retire_first_key(network, 0);
  network.kill(3);
  network.wipe(0);
  for (const std::size_t index : {0, 3}) network.start(index);
  EXPECT_TRUE(network.run_until_serving(0));
}

// m3 answers, but does not countersign.
TEST(Cutoffs, AreAwaitedUntilWhoeverWithholdsTheirSignatureIsWaived) {
  TestNetwork network{4};
  network.start_all();
  network.passes = [](std::size_t from, std::size_t, ByteView datagram) {
    return from != 3 || !carries<custody::Countersignature>(datagram);
  };
  network.wipe(0);
  network.start(0);
  network.run(30s);
  EXPECT_THAT(network.status(0).waiting_for, ElementsAre(member_at(3)));
  ASSERT_TRUE(network[0].force_waiver({member_at(3)}, network.now).ok());
  EXPECT_EQ(network.save(0, 1, "a").sequence, 1);
}

// That is the remedy which status advises, since it leaves the lost blocks void.
TEST(Cutoffs, BecomeFinalOnceWhoeverWithholdsTheirSignatureIsRemoved) {
  TestNetwork network{4};
  network.start_all();
  bool is_final_at_m2 = false;
  network.passes = [&](std::size_t from, std::size_t, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram)) {
      const auto* news = std::get_if<CutoffNews>(&message);
      is_final_at_m2 |= from == 2 && news && news->cutoffs.void_after(0, 1);
    }
    return from != 3 || !carries<custody::Countersignature>(datagram);
  };
  network.wipe(0);
  network.start(0);
  network.run(30s);
  ASSERT_FALSE(is_final_at_m2);
  enact(network, [](ledger::Roster& roster) {
    roster.former_members = {roster.members.back()};
    roster.members.pop_back();
  });
  EXPECT_TRUE(network.run_until_serving(0));
  EXPECT_TRUE(network.run_until([&] { return is_final_at_m2; }));
}

// m3 asks m0 for the seal of a block that reaches nobody, and keeps it until m0 has replaced that block.
TEST(KeptSeal, OfALostBlockHaltsNothing) {
  TestNetwork network{4};
  network.start_all();
  std::vector<ledger::Seal> seals;
  multicast::Multicast& liar = network.turn_liar(3);
  network.node(3).on_liar_polled = [&](const multicast::Actions& actions) {
    network.countersign(3, actions);
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      if (const auto* reply = std::get_if<custody::ChainReply>(&message))
        seals.push_back(reply->instead.value());
    }
  };
  const auto say = [&](std::size_t to, const custody::Message& message) {
    liar.send_message(member_at(to), encode(message));
    network.run(1s);
  };
  network.run(1s);
  network.isolate({0, 3});
  network.save(0, 1, "lost");
  say(0, custody::ChainQuery{kOrigin, {1}});
  network.wipe(0);
  network.run(1s);
  network.heal();
  network.start(0);
  ASSERT_TRUE(network.run_until([&] {
    network.tell(3, 0,
                 {.promised = network.status(0).incarnation, .answer = custody::Answer{.intact = true}});
    return network.state(0) == State::kServing;
  }));
  network.save(0, 2, "a");
  say(0, custody::ChainQuery{kOrigin, {1}});
  ASSERT_EQ(seals.size(), 2);

  // m2 has forgotten the cutoff.
  network.wipe(2);
  network.start(2);
  network.run(500ms);
  for (const std::size_t index : {2, 1, 0}) say(index, custody::Fork{seals[0], seals[1]});
  network.run(30s);
  expect_no_fork(network, {0, 1, 2});
  network.save(0, 3, "b");
  EXPECT_TRUE(network.run_until_read({0, 1, 2}, 0, {"a", "b"}));
}

// The backup has two lost blocks, and the first is damaged, so that nothing shows it to be void.
TEST(DamagedLostBlock, IsGivenUpOnItsOriginsWord) {
  TestNetwork network{3};
  network.start_all();
  network.run(2s);
  network.isolate({2});
  network.passes = lacks_votes;
  network.save(0, 1, "damaged");
  network.save(0, 2, "lost");
  network.run(2s);
  network.passes = [](auto...) { return true; };
  const Image backup = network.node(1).disk.snapshot();
  for (const std::size_t index : {0, 1}) network.wipe(index);
  network.heal();
  for (const std::size_t index : {0, 1}) network.start(index);
  ASSERT_TRUE(network.run_until_serving(0));
  network.rewind(1, *backup);
  flip_bit_before(network.node(1).disk, "damaged");
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height == 0; }));
  network.save(0, 3, "a");
  EXPECT_TRUE(network.run_until_read({1, 2}, 0, {"a"}));
  expect_no_fork(network, {0, 1, 2});
}

// m0 is hostile. It would have m1 read an empty block and the others a second one, and then call the first
// void.
class FalseCutoff : public testing::Test {
 protected:
  static constexpr ledger::Incarnation kOld = 1ULL << 40, kNew = 2 * kOld;

  void SetUp() override {
    network.start_all();
    network.turn_liar(0);
    network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
    network.node(0).on_liar_polled = [this](const multicast::Actions& actions) { listen(0, actions); };
    for (const std::size_t index : {1, 2, 3})
      network.tell(0, index, {.claim = custody::Claim{kOld, 0, true}});
    network.run(1s);
    sign_cutoff(test_key(0));
  }
  void sign_cutoff(const ledger::SigningKey& key) {
    certificate.cutoff = {kNew, 0, network.roster->version};
    certificate.cutoff.signature = key.sign(certificate.cutoff.digest(*network.roster, kOrigin));
  }
  void listen(std::size_t liar, const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) hear(liar, peer, custody::parse_message(text).value());
  }
  void hear(std::size_t liar, MemberId peer, const custody::Message& message) {
    if (const auto* it = std::get_if<custody::Countersignature>(&message))
      certificate.countersignatures[peer] = it->signature;
    if (const auto* request = std::get_if<custody::FragmentRequest>(&message)) {
      const Bytes document = encode_struct(std::vector{certificate});
      network.node(liar).liar->send_message(
          peer,
          encode(custody::Message{custody::Fragment{request->subject, 1, document.size(), 0, document}}));
    }
  }
  void say(const Members& members, const custody::Message& message) {
    for (const std::size_t index : members)
      network.node(0).liar->send_message(member_at(index), encode(message));
    network.run(1s);
  }
  void canvass() {
    say({1, 2, 3}, CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, false}}}, .proposed = kNew});
    show_certificate();
  }
  void countersign_for_all() {
    for (const std::size_t index : {1, 2, 3}) {
      certificate.countersignatures[member_at(index)] =
          test_key(index).sign(certificate.cutoff.digest_to_countersign(*network.roster, kOrigin));
    }
  }
  void show_certificate() {
    say({1, 2, 3}, CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, true}}}});
  }
  void withdraw(const Members& members) {
    custody::Withdrawal withdrawal{kNew};
    withdrawal.signature = test_key(0).sign(withdrawal.digest(*network.roster, kOrigin));
    say(members, CutoffNews{.cutoffs = {withdrawal}});
  }
  ledger::HashedBlock block(ledger::Incarnation incarnation) const {
    return ledger::seal_block({network.roster->network, kOrigin, incarnation}, {}, {}, test_key(0),
                              {.numbers = ledger::SavedNumbers{}.digest()});
  }
  void give(std::size_t member, ledger::Incarnation incarnation) { give(member, block(incarnation), 0); }
  void give(std::size_t member, const ledger::HashedBlock& given, Offset offset) {
    for (int round = 0; round < 30; ++round, network.run(200ms)) {
      multicast::TrainBuilder train{network.settings.multicast.datagram_bytes};
      train.add_all({multicast::Leg::kFanOut, kOrigin, offset, given.bytes.view()});
      network[member].on_datagram({kOrigin, train.finish().view(), network.now}, network.now);
    }
  }
  void expect_all_to_halt() {
    ASSERT_EQ(network.status(1).streams[0].tip.hash, block(kOld).hash);
    for (const std::size_t index : {2, 3}) give(index, kNew);
    network.kill(0);
    for (const std::size_t index : {1, 2, 3})
      EXPECT_TRUE(network.run_until([&] { return network.status(index).streams[0].forked; })) << index;
    network.run(30s);
    for (const std::size_t index : {1, 2, 3}) EXPECT_TRUE(network.status(index).streams[0].forked) << index;
    EXPECT_EQ(network.status(1).streams[0].tip.hash, block(kOld).hash);
  }

  TestNetwork network{4};
  custody::Certificate certificate;
};

TEST_F(FalseCutoff, IsNotCountersignedByAHolderAndVoidsNothingWithoutIt) {
  give(1, kOld);
  canvass();
  EXPECT_EQ(certificate.countersignatures.size(), 2);
  expect_all_to_halt();
}

TEST_F(FalseCutoff, BindsWhoeverHasCountersignedIt) {
  canvass();
  ASSERT_EQ(certificate.countersignatures.size(), 3);
  give(1, kOld);
  EXPECT_THAT(network.node(1).log, Not(HasSubstr("gives them up")));
  EXPECT_EQ(network.status(1).streams[0].tip.height, 0);
}

TEST_F(FalseCutoff, ThatIsWithdrawnFromOneMemberIsWithdrawnFromAll) {
  canvass();
  withdraw({1});
  give(1, kOld);
  expect_all_to_halt();
}

TEST_F(FalseCutoff, DoesNotComeBackWhenTheKeyThatWithdrewItIsRetired) {
  rotate_key(network, 0);
  sign_cutoff(test_key(0, kNextKey));
  canvass();
  ASSERT_EQ(certificate.countersignatures.size(), 3);
  withdraw({1, 2, 3});
  give(1, kOld);
  const ledger::Tip end = network.status(1).streams[0].tip;
  ASSERT_EQ(end.height, 1);
  retire_first_key(network, 0, end);
  show_certificate();
  network.run(10s);
  EXPECT_EQ(network.status(1).streams[0].tip, end);
}

// m1 has countersigned on a disk that it has lost since. m0 builds a void block on sound ones.
TEST_F(FalseCutoff, TakesBackNoSoundBlockFromUnderAVoidOne) {
  std::vector<ledger::Tip> tips{{}};
  for (const ledger::Incarnation incarnation : {kNew, kNew, kNew, kOld, kOld}) {
    const ledger::HashedBlock next =
        ledger::seal_block({network.roster->network, kOrigin, incarnation}, tips.back(), {}, test_key(0),
                           {.numbers = ledger::SavedNumbers{}.digest()});
    give(1, next, tips.back().offset);
    tips.push_back(next.tip_after(tips.back()));
  }
  ASSERT_EQ(network.status(1).streams[0].tip, tips[5]);
  countersign_for_all();
  show_certificate();
  network.run(10s);
  EXPECT_EQ(network.status(1).streams[0].tip, tips[3]);
}

// m1 has been given such a history, and its disk does not give it one of the blocks.
class UnreadUnderAVoidBlock : public FalseCutoff {
 protected:
  void give_history(const std::vector<ledger::Incarnation>& incarnations) {
    for (const ledger::Incarnation incarnation : incarnations) {
      const ledger::HashedBlock next =
          ledger::seal_block({network.roster->network, kOrigin, incarnation}, tips.back(), {}, test_key(0),
                             {.numbers = ledger::SavedNumbers{}.digest()});
      give(1, next, tips.back().offset);
      tips.push_back(next.tip_after(tips.back()));
    }
    ASSERT_EQ(network.status(1).streams[0].tip, tips.back());
  }
  void flip_bit_in_block(std::uint64_t height) {
    flip_bit_before(network.node(1).disk, as_text(tips[height].hash));
  }
  void learn_of_the_cutoff_without_block(std::uint64_t height) {
    network.kill(1);
    flip_bit_in_block(height);
    network.start(1);
    countersign_for_all();
    network.run(1s);
    show_certificate();
  }

  std::vector<ledger::Tip> tips{{}};
};

TEST_F(UnreadUnderAVoidBlock, TakesNoSoundBlockAboveItAlong) {
  give_history({kNew, kNew, kNew, kNew, kOld});
  learn_of_the_cutoff_without_block(2);
  network.run(30s);
  EXPECT_EQ(network.status(1).streams[0].tip, tips[4]);
}

TEST_F(UnreadUnderAVoidBlock, IsNotTakenForVoidWhileItMayBeMended) {
  give_history({kNew, kNew, kNew, kOld});
  learn_of_the_cutoff_without_block(3);
  flip_bit_in_block(3);
  network.run(30s);
  EXPECT_EQ(network.status(1).streams[0].tip, tips[3]);
}

TEST_F(UnreadUnderAVoidBlock, IsNotTakenForVoidThoughNobodySuppliesIt) {
  give_history({kNew, kNew, kNew, kOld});
  learn_of_the_cutoff_without_block(3);
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height < 4; }));
  network.run(30s);
  EXPECT_EQ(network.status(1).streams[0].tip.hash, tips[3].hash);
}

TEST_F(UnreadUnderAVoidBlock, IsGivenUpWithAVoidBlockBelowIt) {
  give_history({kOld, kOld, kOld});
  learn_of_the_cutoff_without_block(2);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height == 0; }));
}

// Until then it may be sound.
TEST_F(UnreadUnderAVoidBlock, IsGivenUpOnceAPeerHasAnotherInItsPlace) {
  give_history({kOld, kOld, kOld});
  learn_of_the_cutoff_without_block(1);
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height == 1; }));
  give(2, kNew);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height == 0; }));
}

// No peer holds another block in its place.
class BuriedBlock : public UnreadUnderAVoidBlock {
 protected:
  static constexpr ledger::Incarnation kLater = 2 * kNew;

  void bury(const std::vector<ledger::Incarnation>& incarnations) {
    give_history(incarnations);
    countersign_for_all();
    show_certificate();
  }
  ledger::Tip held() { return network.status(1).streams[0].tip; }
};

TEST_F(BuriedBlock, IsGivenUpIfTheVeryRecoveryHasBuiltOnIt) {
  bury({kOld, kNew});
  EXPECT_TRUE(network.run_until([&] { return held().height == 0; }));
}

TEST_F(BuriedBlock, IsFoundBetweenSoundOnes) {
  bury({kNew, kNew, kOld, kNew});
  EXPECT_TRUE(network.run_until([&] { return held() == tips[2]; }));
}

TEST_F(BuriedBlock, IsFoundBehindDamage) {
  give_history({kNew, kNew, kOld, kNew});
  learn_of_the_cutoff_without_block(1);
  EXPECT_TRUE(network.run_until([&] { return held() == tips[2]; }));
}

TEST_F(BuriedBlock, IsFoundOnceItReadsRightAgain) {
  give_history({kNew, kOld, kNew});
  learn_of_the_cutoff_without_block(2);
  network.run(10s);
  ASSERT_EQ(held(), tips[3]);
  flip_bit_in_block(2);
  network.run(60s);
  EXPECT_TRUE(network.run_until([&] { return held() == tips[1]; }));
}

// An honest origin writes that history when it goes back to its backup.
TEST_F(BuriedBlock, UnderALaterStartIsKeptButDisputedUntilTheCutoffIsWithdrawn) {
  bury({kOld, kLater});
  ASSERT_TRUE(network.run_until([&] { return is_told_of_dispute(network, 1); }));
  network.kill(1);
  network.start(1);
  ASSERT_TRUE(network.run_until([&] { return is_told_of_dispute(network, 1); }));
  withdraw({1});
  EXPECT_FALSE(network.status(1).streams[0].disputed);
  EXPECT_EQ(held(), tips[2]);
}

TEST_F(BuriedBlock, IsNotDisputedIfAnyPeerHasTheWithdrawal) {
  give_history({kOld, kLater});
  withdraw({3});
  countersign_for_all();
  say({1}, CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, true}}}});
  EXPECT_FALSE(network.run_until([&] { return network.status(1).streams[0].disputed; }));
  EXPECT_EQ(held(), tips[2]);
}

TEST_F(BuriedBlock, UnderALaterStartIsGivenUpOnceAPeerHasAnotherInItsPlace) {
  bury({kOld, kLater});
  ASSERT_TRUE(network.run_until([&] { return is_told_of_dispute(network, 1); }));
  give(2, kNew);
  EXPECT_TRUE(
      network.run_until([&] { return held().height == 0 && !network.status(1).streams[0].disputed; }));
}

// As above, but m0 builds a sound block on the void one, and gives the others a shorter history.
TEST_F(FalseCutoff, TakesBackAVoidBlockFromUnderASoundOne) {
  const ledger::Tip first = block(kOld).tip_after({});
  give(1, kOld);
  give(1,
       ledger::seal_block({network.roster->network, kOrigin, kNew}, first, {}, test_key(0),
                          {.numbers = ledger::SavedNumbers{}.digest()}),
       first.offset);
  ASSERT_EQ(network.status(1).streams[0].tip.height, 2);
  countersign_for_all();
  show_certificate();
  for (const std::size_t index : {2, 3}) give(index, kNew);
  EXPECT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip.height == 0; }));
  EXPECT_THAT(network.node(1).log, HasSubstr("it gives them up"));
}

// m0 has a cutoff countersigned, withdraws it under its first key, and m1 takes a block.
class EditedKeys : public FalseCutoff {
 protected:
  static ledger::PublicKey key(std::size_t number) { return test_key(100 + number).public_key(); }
  void edit(const std::function<void(ledger::Member&)>& edit) {
    enact(network, [&](ledger::Roster& roster) { edit(roster.members[0]); });
  }
  void take_a_block_after_a_withdrawal() {
    sign_cutoff(test_key(0, kNextKey));
    canvass();
    ASSERT_EQ(certificate.countersignatures.size(), 3);
    withdraw({1, 2, 3});
    give(1, kOld);
    end = network.status(1).streams[0].tip;
    ASSERT_EQ(end.height, 1);
  }
  void expect_the_block_to_stay() {
    show_certificate();
    network.run(10s);
    EXPECT_EQ(network.status(1).streams[0].tip, end);
  }

  ledger::Tip end;
};

TEST_F(EditedKeys, ReviveNoCutoffByForgettingARetiredKey) {
  rotate_key(network, 0);
  take_a_block_after_a_withdrawal();
  retire_first_key(network, 0, end);
  edit([](ledger::Member& it) { it.retired_keys.clear(); });
  expect_the_block_to_stay();
}

TEST_F(EditedKeys, ReviveNoCutoffByForgettingTheKeyThatWithdrewIt) {
  edit([](ledger::Member& it) { it.retired_keys = {{key(1)}}; });
  rotate_key(network, 0);
  take_a_block_after_a_withdrawal();
  edit([](ledger::Member& it) { it.keys.pop_back(); });
  expect_the_block_to_stay();
}

TEST_F(EditedKeys, ReviveNoCutoffByAnotherOrderAndBack) {
  edit([](ledger::Member& it) { it.retired_keys = {{key(1)}, {key(2)}}; });
  rotate_key(network, 0);
  take_a_block_after_a_withdrawal();
  for (int turn = 0; turn < 2; ++turn)
    edit([](ledger::Member& it) { std::ranges::reverse(it.retired_keys); });
  expect_the_block_to_stay();
}

// m0 keeps the certificate back, and is expelled. Then its friend m3 shows it.
TEST_F(FalseCutoff, TakesNoBlockBackThatTheGovernorsHaveNamed) {
  say({1, 2, 3}, CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, false}}}, .proposed = kNew});
  ASSERT_EQ(certificate.countersignatures.size(), 3);
  const ledger::HashedBlock named = block(kOld);
  const ledger::Tip end = named.tip_after({});
  network.node(0).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message part =
          custody::TailPart{{0, end.offset}, {named.bytes.view().begin(), named.bytes.view().end()}};
      if (std::holds_alternative<custody::TailQuery>(custody::parse_message(text).value()))
        network.node(0).liar->send_message(peer, encode(part));
    }
  };
  enact(network, [&](ledger::Roster& roster) {
    roster.former_members = {roster.members.front()};
    roster.members.erase(roster.members.begin());
    roster.former_members[0].end = {end};
  });
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams[0].tip == end; }));

  multicast::Multicast& accomplice = network.turn_liar(3);
  network.node(3).on_liar_polled = [this](const multicast::Actions& actions) { listen(3, actions); };
  network.run(2s);
  accomplice.send_message(
      member_at(1),
      encode(custody::Message{CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, true}}}}}));
  network.run(10s);
  EXPECT_THAT(network.node(1).log, Not(HasSubstr("gives them up")));
}

// After a crash the block would be there, and the withdrawal gone.
TEST_F(FalseCutoff, BindsUntilItsWithdrawalIsStored) {
  canvass();
  TestNetwork::Node& node = network.node(1);
  node.slow_executor = custody::Executor::kSync;
  withdraw({1});
  give(1, kOld);
  EXPECT_EQ(network.status(1).streams[0].tip.height, 0);
  node.slow_executor.reset();
  std::ranges::move(std::exchange(node.hanging, {}), std::back_inserter(node.completions));
  give(1, kOld);
  EXPECT_EQ(network.status(1).streams[0].tip.height, 1);
}

// m0 shows m1 a fork far beyond its stream, which it can have made void whenever it likes. While that is
// being heard, m2 shows a true one, once.
class Decoy : public FalseCutoff {
 protected:
  static constexpr std::uint64_t kFar = 1 << 30;

  void SetUp() override {
    FalseCutoff::SetUp();
    certificate.cutoff = {kNew, kFar, network.roster->version};
    certificate.cutoff.signature = test_key(0).sign(certificate.cutoff.digest(*network.roster, kOrigin));
    say({1, 2, 3}, CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, false}}}, .proposed = kNew});
    ASSERT_EQ(certificate.countersignatures.size(), 3);
    multicast::Multicast& witness = network.turn_liar(2);
    network.run(2s);
    say({1}, fork_at(kFar + 1));
    witness.send_message(member_at(1), encode(custody::Message{fork_at(1)}));
    network.run(100ms);
    ASSERT_FALSE(is_halted());
  }
  custody::Fork fork_at(std::uint64_t height) const {
    custody::Fork fork{block(kOld).seal(), block(kOld + 1).seal()};
    for (ledger::Seal* seal : {&fork.one, &fork.other}) {
      seal->height = height;
      seal->signature = test_key(0).sign(seal->digest(network.roster->network));
    }
    return fork;
  }
  bool is_halted() { return network.status(1).streams[0].forked; }
  void expect_the_true_fork_to_stand() {
    show_certificate();
    network.run(30s);
    EXPECT_THAT(network.node(1).log, HasSubstr("it is void"));
    EXPECT_THAT(network.node(1).log, HasSubstr("two histories, with block 1 of"));
    EXPECT_TRUE(is_halted());
  }
};

TEST_F(Decoy, TakesNoOtherForksHearing) { expect_the_true_fork_to_stand(); }

TEST_F(Decoy, ThatHaltsTheStreamForAWhileTakesNoOtherForkWithIt) {
  ASSERT_TRUE(network.run_until([&] { return is_halted(); }));
  network.run(10s);
  expect_the_true_fork_to_stand();
}

// Under a void roster that retires m0's older key, the members forget its withdrawal.
class ForgottenCutoff : public FalseCutoff {
 protected:
  void expect_the_block_to_stay(std::uint64_t versions_ahead) {
    rotate_key(network, 0);
    certificate.cutoff = {kNew, 0, network.roster->version + versions_ahead};
    certificate.cutoff.signature =
        test_key(0, kNextKey).sign(certificate.cutoff.digest(*network.roster, kOrigin));
    canvass();
    withdraw({1, 2, 3});
    give(1, kOld);
    const ledger::Tip end = network.status(1).streams[0].tip;
    ASSERT_EQ(end.height, 1);
    ledger::Roster replacement = ledger::child_of(network.roster);
    retire_first_key(network, 0, end);
    ++replacement.version;
    replacement.replaces = {network.roster->digest()};
    replacement.sign(test_key(0, kGovernorKey));
    ASSERT_TRUE(network[1].set_roster(std::make_shared<ledger::Roster>(replacement), network.now).ok());
    network.run(10s);
    show_certificate();
    network.run(10s);
    EXPECT_EQ(network.status(1).streams[0].tip, end);
  }
};

TEST_F(ForgottenCutoff, DoesNotComeBackWithTheReplacement) { expect_the_block_to_stay(0); }
TEST_F(ForgottenCutoff, DoesNotComeBackThoughItNamesTheReplacement) { expect_the_block_to_stay(2); }

// m0 keeps the certificate back, and is expelled. The governors name blocks that it excludes.
class LateCertificate : public FalseCutoff {
 protected:
  void SetUp() override {
    FalseCutoff::SetUp();
    network.passes = lacks_votes;
    say({1, 2, 3}, CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, false}}}, .proposed = kNew});
    ASSERT_EQ(certificate.countersignatures.size(), 3);
    for (ledger::Tip tip; tips.size() < 2; tips.push_back(tip)) {
      blocks.push_back(ledger::seal_block({network.roster->network, kOrigin, kOld}, tip, {}, test_key(0),
                                          {.numbers = ledger::SavedNumbers{}.digest()}));
      tip = blocks.back().tip_after(tip);
    }
    network.node(0).on_liar_polled = [this](const multicast::Actions& actions) {
      for (const auto& [peer, text] : actions.messages) {
        const custody::Message message = custody::parse_message(text).value();
        if (const auto* query = std::get_if<custody::TailQuery>(&message)) hand_over(peer, query->end);
      }
    };
    enact(network, [&](ledger::Roster& roster) {
      roster.former_members = {roster.members.front()};
      roster.members.erase(roster.members.begin());
      roster.former_members[0].end = {tips[0]};
    });
    ASSERT_TRUE(network.run_until([&] { return held() == tips[0]; }));
  }
  void hand_over(MemberId peer, Offset end) {
    Bytes bytes;
    for (std::size_t index = 0; index < handed_max && bytes.size() < end; ++index)
      Writer{bytes}.bytes(blocks[index].bytes.view());
    network.node(0).liar->send_message(peer, encode(custody::Message{custody::TailPart{{0, end}, bytes}}));
  }
  void close_at(const ledger::Tip& tip) {
    enact(network, [&](ledger::Roster& roster) { roster.former_members[0].end = {tip}; });
    network.run(20s);
  }
  void let_an_accomplice_show_it() {
    multicast::Multicast& accomplice = network.turn_liar(3);
    network.node(3).on_liar_polled = [this](const multicast::Actions& actions) { listen(3, actions); };
    network.run(2s);
    const custody::Message news = CutoffNews{.cutoffs = {.is_final = {{certificate.cutoff, true}}}};
    accomplice.send_message(member_at(1), encode(news));
    network.run(10s);
  }
  ledger::Tip held() { return network.status(1).streams[0].tip; }

  std::vector<ledger::HashedBlock> blocks;
  std::vector<ledger::Tip> tips;
  std::size_t handed_max = 2;
};

TEST_F(LateCertificate, TakesNothingFromBeforeAnEndThatWasShortened) {
  close_at(tips[1]);
  ASSERT_EQ(held(), tips[1]);
  close_at(tips[0]);
  let_an_accomplice_show_it();
  EXPECT_EQ(held(), tips[0]);
}

TEST_F(LateCertificate, KeepsNoNodeFromTheEndThatTheOriginHandsOver) {
  handed_max = 1;
  close_at(tips[1]);
  let_an_accomplice_show_it();
  handed_max = 2;
  EXPECT_TRUE(network.run_until([&] { return held() == tips[1]; }));
}

TEST_F(LateCertificate, KeepsNoNodeFromTheEndThatOnlyAPeerHas) {
  network.passes = [](std::size_t from, std::size_t to, ByteView datagram) {
    return to != 1 || (from != 0 && !carries_chunk(datagram));
  };
  close_at(tips[1]);
  ASSERT_EQ(network.status(2).streams[0].tip, tips[1]);
  handed_max = 0;
  let_an_accomplice_show_it();
  ASSERT_NE(held(), tips[1]);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(network.run_until([&] { return held() == tips[1]; }));
}

TEST_F(LateCertificate, TakesNothingFromACopyThatIsOnItsWayToTheNamedEnd) {
  handed_max = 1;
  close_at(tips[1]);
  ASSERT_EQ(held(), tips[0]);
  let_an_accomplice_show_it();
  EXPECT_EQ(held(), tips[0]);
  EXPECT_TRUE(is_told_of_dispute(network, 1));

  handed_max = 2;
  EXPECT_TRUE(network.run_until([&] { return held() == tips[1] && !network.status(1).streams[0].disputed; }));
  EXPECT_THAT(network.node(1).log, Not(HasSubstr("gives them up")));
}

TEST_F(LateCertificate, DisputesNothingOnceAFloorStandsOnTheVoidBlocks) {
  const ledger::NetworkId& id = network.roster->network;
  const ledger::HashedBatch batch =
      sign_batch(id, kOrigin, network.batch(0, 1, "a"), test_key(0, kProducerKey));
  ledger::SavedNumbers numbers;
  numbers.add(number_of(batch.batch));
  blocks[1] = ledger::seal_block({id, kOrigin, kOld}, tips[0], {&batch, 1}, test_key(0),
                                 {.numbers = numbers.digest()});
  tips[1] = blocks[1].tip_after(tips[0]);
  handed_max = 1;
  close_at(tips[1]);
  let_an_accomplice_show_it();
  ASSERT_TRUE(is_told_of_dispute(network, 1));
  const ledger::Checkpoint floor{kOrigin, tips[1], numbers.encode(), blocks[1].seal()};
  enact(network, [&](ledger::Roster& roster) {
    roster.former_members[0].floor = encode(floor);
    roster.retention = 1s;
  });
  ASSERT_TRUE(network.run_until([&] { return held() == tips[1]; }));
  EXPECT_TRUE(network.run_until([&] { return !network.status(1).streams[0].disputed; }));
}

// m1 has been handed two blocks. The governors then name a history that shares only the first.
TEST_F(LateCertificate, TakesOnlyWhatDoesNotLeadToTheNamedEnd) {
  close_at(tips[1]);
  ASSERT_EQ(held(), tips[1]);
  blocks.pop_back();
  ledger::Tip end = tips[0];
  for (handed_max = 1; blocks.size() < 3; end = blocks.back().tip_after(end)) {
    blocks.push_back(ledger::seal_block({network.roster->network, kOrigin, kOld + 1}, end, {}, test_key(0),
                                        {.numbers = ledger::SavedNumbers{}.digest()}));
  }
  for (const std::size_t index : {2, 3}) network.wipe(index);
  close_at(end);
  let_an_accomplice_show_it();
  ASSERT_EQ(held(), tips[1]);

  handed_max = 3;
  ledger::Tip shortest = held();
  EXPECT_TRUE(network.run_until([&] {
    if (held().height < shortest.height) shortest = held();
    return held() == end;
  }));
  EXPECT_EQ(shortest, tips[0]);
}

}  // namespace
}  // namespace tallyrun::engine
