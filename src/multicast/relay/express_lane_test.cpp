#include "multicast/relay/relay.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

using Receivers = std::vector<MemberId>;

// Ann relays among eight, and has met Bob and Carol.
class ARelayWithVoters : public testing::Test {
 protected:
  void seat(const Receivers& voters) {
    Group group = group_of(8, kAnn);
    for (Group::Member& member : group.members) member.votes = std::ranges::count(voters, member.id) > 0;
    context.set_group(group);
    context.meet(kBob, kStart, 10ms);
    context.meet(kCarol, kStart, 200ms);
    plan();
  }
  void plan() { relay.on_plan(Rate::megabits(0.1), false, true, kStart); }
  void add_chunk() { relay.add_own(std::exchange(end, end + 100), Slice::adopt(Bytes(100)), kStart); }
  Receivers drain() {
    Receivers receivers;
    while (const std::optional<Train> train = relay.next_train(kStart)) {
      receivers.push_back(train->to);
      announced += frames_in<Sent>(*train).size();
    }
    return receivers;
  }

  TestContext context{8, kAnn};
  Relay relay{context, context.outbox, context.random};
  Offset end = 0;
  std::size_t announced = 0;
};

TEST_F(ARelayWithVoters, ServesAFewOnceAndAheadOfItsQueue) {
  seat({kBob});
  add_chunk();
  EXPECT_EQ(relay.next_train(kStart).value().to, kBob);
  add_chunk();
  EXPECT_EQ(drain(), (Receivers{kBob, kCarol}));
}

TEST_F(ARelayWithVoters, ServesTheFarthestFirstIfTheyAreMany) {
  seat({kAnn, kBob, kDave});
  add_chunk();
  EXPECT_EQ(drain(), (Receivers{kCarol, kBob}));
}

TEST_F(ARelayWithVoters, SendsEachChunkToEachOnceHoweverItsPivotsChange) {
  seat({kAnn, kBob, kDave});
  std::map<MemberId, std::multiset<Offset>> sent;
  const auto send = [&](int trains) {
    for (std::optional<Train> train; trains-- > 0 && (train = relay.next_train(kStart));) {
      for (const Chunk& chunk : frames_in<Chunk>(*train)) sent[train->to].insert(chunk.offset);
    }
  };
  for (const Receivers& pivots : {Receivers{}, {kBob}, {kCarol}, {kBob, kCarol}, {}}) {
    context.pivots = pivots;
    plan();
    send(2);
    add_chunk();
  }
  send(100);
  const std::multiset<Offset> all{0, 100, 200, 300, 400};
  EXPECT_EQ(sent[kBob], all);
  EXPECT_EQ(sent[kCarol], all);
}

TEST_F(ARelayWithVoters, AnnouncesItsLastChunkToOneThatSeesLoss) {
  seat({kBob});
  context.peer(kBob).report.sees_loss = true;
  plan();
  add_chunk();
  drain();
  relay.poll(relay.next_deadline());
  EXPECT_EQ(drain(), Receivers{kBob});
  EXPECT_EQ(announced, 1);
  EXPECT_EQ(relay.next_deadline(), kNever);
}

TEST_F(ARelayWithVoters, AnnouncesUnaskedWhereHeartbeatsAreRareButInNoRoundOfItsOwn) {
  seat({kBob});
  for (const Duration heartbeat : {250ms, 5000ms}) {
    context.timing.heartbeat = heartbeat;
    for (int round = 0; round < 2; ++round) add_chunk(), drain();
    EXPECT_EQ(announced, heartbeat > 1s ? 2 : 0);
    EXPECT_EQ(relay.next_deadline(), kNever);
  }
}

}  // namespace
}  // namespace tallyrun::multicast
