// node3 tells node0 lies that are well formed. Each test also shows that the same words count where one
// member's word may, so it fails if the liar falls behind the protocol.
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>

#include "base/struct_codec.h"
#include "clients/cpp/producer.h"
#include "ledger/validity.h"
#include "quorum/configuration.h"
#include "quorum/vote.h"
#include "tests/hostile/rogue.h"

namespace tallyrun::tests {
namespace {

constexpr std::size_t kVictim = 0, kBystander = 1, kSpare = 2, kRogue = 3;

class HostileLies : public testing::Test {
 protected:
  void SetUp() override {
    network.start_with_slow_clock(kVictim, slow_clock);
    for (const std::size_t member : {kBystander, kSpare}) network.start(member);
    for (const std::size_t member : {kVictim, kBystander, kSpare}) ASSERT_TRUE(network.becomes_ready(member));
    rogue.emplace(network, kRogue, kVictim);
  }

  bool saves_a_batch() const {
    return tallyrun({"submit", "paid", "--config", network.member(kVictim).config_file}).exit_code == 0;
  }
  v1::MemberStatus victims_stream() const { return network.api(kVictim).status().value().members(kVictim); }

  // Says that it has synced the victim's last block, which it never stored, and that this is committed.
  void vouch_for_the_tip() {
    using Kind = quorum::Entry::Kind;
    const node::Identity& self = rogue->identity();
    const ledger::PublicKey victims_key = self.roster->find(member_at(kVictim))->key();
    const quorum::MacKey key =
        quorum::mac_key(self.keys.front().pair_secret(victims_key, self.roster->network).value(),
                        quorum::Configuration::of(*self.roster).digest());
    const v1::Tip tip = victims_stream().tip();
    ledger::Digest block{};
    std::ranges::copy(tip.hash(), block.begin());
    quorum::VoteFrame frame;
    for (const Kind kind : {Kind::kVote, Kind::kCommitted}) {
      frame.entries.push_back(
          {kind, false, member_at(kVictim), quorum::mac_of(key, self.self, 0, kind, block), tip.height()});
    }
    Bytes text;
    Writer out{text};
    write_votes(out, frame);
    rogue->send(multicast::ControlMessage{.kind = multicast::ControlMessage::Kind::kVotes, .body = text});
    rogue->flush();
  }

  // Signs that nobody needs any of the victim's stream.
  void release_everything() {
    const v1::MemberStatus stream = victims_stream();
    ledger::Tip tip{.offset = stream.stream_bytes(),
                    .height = stream.tip().height(),
                    .next_sequence = stream.next_sequence()};
    std::ranges::copy(stream.tip().hash(), tip.hash.begin());
    tip.mark = ledger::mark_of(tip.hash);
    rogue->publish({tip.height, tip.mark, tip.next_sequence}, {tip, tip.height, tip.next_sequence});
    rogue->flush();
  }

  ledger::SigningKey key_of(std::size_t member) const {
    return node::load_identity(network.member(member).config).value().keys.front();
  }

  // With one batch that the origin's producer has truly signed.
  ledger::HashedBlock first_block_of(std::size_t origin, const ledger::SigningKey& key,
                                     ledger::Stamp stamp = {}) const {
    const ledger::Roster& roster = *rogue->identity().roster;
    const ledger::Batch batch{
        roster.members[origin].producers.front().id, 1, {}, Slice::adopt(std::string{"paid"})};
    const std::array batches{sign_batch(roster.network, member_at(origin), batch,
                                        ledger::read_key_file(network.member(origin).producer_key).value())};
    ledger::StreamState state{roster.version};
    state.numbers.add(number_of(batch));
    return seal_block({roster.network, member_at(origin), 1, stamp}, {}, batches, key, state.terms());
  }

  // That the rogue's second epoch begins its stream anew. All but the victim promise, with the keys of these.
  quorum::EpochProof proof_by(const std::array<std::size_t, 3>& signers) const {
    const ledger::Roster& roster = *rogue->identity().roster;
    quorum::EpochProof proof{member_at(kRogue), 2, 0, rogue->heard().question.configuration};
    proof.signature = key_of(kRogue).sign(proof.digest(roster.network));
    for (const std::size_t signer : signers) {
      quorum::Promise promise;
      promise.signature = key_of(signer).sign(
          promise.digest(roster.network, {proof.origin, proof.epoch}, proof.configuration));
      proof.promises.emplace(member_at(proof.promises.size() + 1), promise);
    }
    return proof;
  }
  v1::MemberStatus rogues_stream() const { return network.api(kVictim).status().value().members(kRogue); }
  void send(const ledger::HashedBlock& block) {
    rogue->send_bytes(multicast::Leg::kFanOut, member_at(kRogue), 0, block.bytes.view());
    rogue->flush();
  }

  Network network{kRogue + 1};
  const std::filesystem::path slow_clock = network.directory() / "slow clock";
  std::optional<Rogue> rogue;
};

TEST_F(HostileLies, InVotesCountOnlyOnce) {
  const auto committed = [&] { return vouch_for_the_tip(), victims_stream().next_committed() - 1; };
  ASSERT_TRUE(saves_a_batch());
  ASSERT_TRUE(eventually([&] { return rogue->flush(), victims_stream().next_committed() == 2; }));

  const ledger::SigningKey key = ledger::read_key_file(network.member(kVictim).producer_key).value();
  const auto producer = client::Producer::open(network.api(kVictim), key, {}).value();
  ASSERT_TRUE(network.becomes_ready(kVictim));
  std::ofstream{slow_clock}.close();  // the victim saves only while its lease lasts
  ASSERT_TRUE(network.becomes_ready(kVictim));
  network.process(kBystander).signal(SIGSTOP);
  network.stop(kSpare, SIGKILL);
  producer->submit(std::string{"paid again"}, [](const auto& receipt) { EXPECT_TRUE(receipt.ok()); });
  EXPECT_TRUE(eventually([&] { return victims_stream().tip().next_sequence() == 3; }));
  std::filesystem::remove(slow_clock);
  for (int lies = 0; lies < 200; ++lies) ASSERT_EQ(committed(), 1);
  network.process(kBystander).signal(SIGCONT);
  EXPECT_TRUE(eventually([&] { return committed() == 2; }));
}

TEST_F(HostileLies, InFloorsEraseNothingThatAnotherMembersConsumerHolds) {
  const auto stream = [&] { return release_everything(), victims_stream(); };
  ASSERT_EQ(network.api(kBystander).commit("books", {}), absl::OkStatus());
  ASSERT_EQ(network.edit_roster({"set-retention", "1 s"}).exit_code, 0);
  ASSERT_TRUE(network.publish_roster(kVictim));
  ++rogue->note.roster_version;
  ASSERT_TRUE(saves_a_batch());

  const std::array bystander{kBystander};
  ASSERT_TRUE(eventually([&] { return std::ranges::equal(stream().pinned_by(), bystander); }));
  EXPECT_EQ(stream().first_sequence(), 1);
  ASSERT_EQ(network.api(kBystander).remove_consumer("books"), absl::OkStatus());
  EXPECT_TRUE(eventually([&] { return stream().first_sequence() == 2; }));
}

TEST_F(HostileLies, InOrphansSaveOnlyWhatTheirOriginHasSignedAndThatOnce) {
  const auto is_set_aside = [&](const ledger::HashedBlock& block) {
    const ByteView parcel = block.bytes.view();
    EXPECT_TRUE(eventually([&] {
      return rogue->hand_back(parcel), rogue->heard().orphan_verdict.parcel == ledger::sha256(parcel);
    }));
    return rogue->heard().orphan_verdict.is_set_aside;
  };
  EXPECT_TRUE(is_set_aside(first_block_of(kVictim, key_of(kRogue))));
  EXPECT_TRUE(is_set_aside(first_block_of(kBystander, key_of(kBystander))));
  EXPECT_EQ(victims_stream().tip().next_sequence(), 1);

  EXPECT_FALSE(is_set_aside(first_block_of(kVictim, key_of(kVictim))));
  EXPECT_EQ(victims_stream().next_committed(), 2);
  EXPECT_FALSE(
      is_set_aside(first_block_of(kVictim, key_of(kVictim), ledger::Stamp{}.next(ledger::wall_time(1)))));
  EXPECT_EQ(victims_stream().tip().next_sequence(), 2);
}

TEST_F(HostileLies, InAnEpochBlockMakeNobodyDropABlock) {
  ASSERT_TRUE(eventually([&] { return rogue->flush(), rogue->heard().question.streams > 0; }));
  network.stop(kSpare, SIGKILL);  // so that the block cannot commit
  const ledger::HashedBlock block = first_block_of(kRogue, key_of(kRogue));
  ASSERT_TRUE(eventually([&] { return send(block), rogue->heard().branch_query.has_value(); }));
  network.stop(kBystander, SIGKILL);  // or it would supply the block again
  const auto holds_it_after = [&](const quorum::EpochProof& proof) {
    const ledger::Author author{rogue->identity().roster->network, proof.origin, proof.epoch};
    send(seal_block(author, {}, {}, key_of(kRogue), ledger::StreamState{}.terms(), encode_struct(proof)));
    rogue->send(custody::BranchReply{*rogue->heard().branch_query, UINT64_MAX, true, proof, 3});
    rogue->flush();
    return rogues_stream().tip().hash() == as_text(block.hash);
  };
  const quorum::EpochProof forged = proof_by({kBystander, kRogue, kRogue}),
                           sound = proof_by({kBystander, kSpare, kRogue});
  for (int lies = 0; lies < 200; ++lies) ASSERT_TRUE(holds_it_after(forged));
  EXPECT_TRUE(eventually([&] { return !holds_it_after(sound) && rogue->heard().orphan_offer; }));
  EXPECT_EQ(rogue->heard().orphan_offer, custody::OrphanOffer{ledger::sha256(block.bytes.view())});
}

}  // namespace
}  // namespace tallyrun::tests
