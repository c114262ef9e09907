// For how long one member can keep an honest stream from another.
#include "multicast/repair/requester.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

const Bytes kFalseLength = {0, 0, 0x80, 0};  // 8 MiB

// Ann wants Bob's stream. The test plays her custody, the honest holders, and Dave, who is nearest.
class Withholding : public testing::Test {
 protected:
  void save(std::size_t blocks, std::uint32_t size) {
    for (; blocks > 0; --blocks) Writer{truth}.bytes(block_of(size));
  }
  // Bob has restarted, and saved nothing since.
  void let_bob_tell() { ann.reports[index_of(kBob)].stream_end = truth.size(); }

  void give(MemberId from, Leg leg, ByteView stream, Range range) {
    for (Offset at = range.begin; at < range.end; at += 1000)
      ann.hear(from, {Chunk{leg, kBob, at, stream.subspan(at, std::min<Offset>(1000, range.end - at))}});
  }
  void answer(MemberId holder, const Request& request) {
    const Range held = request.range.within({0, truth.size()});
    give(holder, Leg::kRepair, truth, held);
    if (const Range rest = request.range.within({truth.size(), request.range.end}); !rest.empty())
      ann.hear(holder, {Lack{kBob, rest}});
  }

  // For a tenth of a second.
  void step() {
    ann.trains.clear();
    ann.run(100ms);
    for (const Extract& candidate : std::exchange(ann.candidates, {})) {
      if (!judge(candidate)) break;
    }
    for (const MemberId holder : holders) {
      for (const Request& request : ann.sent_to<Request>(holder)) answer(holder, request);
      if (!ann.sent_to<HoldingsQuery>(holder).empty()) ann.hear(holder, {Holdings{kBob, {truth.size()}}});
    }
  }
  // `lie(step)` is Dave's part.
  bool arrives_within(Duration span, const std::function<void(int)>& lie) {
    for (int steps = 0; steps < span / 100ms && accepted < truth.size(); ++steps) {
      lie(steps);
      step();
    }
    return accepted == truth.size();
  }

  TestNode ann{4};
  std::vector<MemberId> holders{kBob};
  Bytes truth;
  Offset accepted = 0;

 private:
  bool judge(const Extract& candidate) {
    const Slice bytes = candidate.bytes.slice();
    const Offset end = candidate.offset + bytes.size();
    const bool is_true =
        bytes.size() > kLengthBytes && end <= truth.size() &&
        std::ranges::equal(bytes.view(), ByteView{truth}.subspan(candidate.offset, bytes.size()));
    is_true ? ann.node.accept(kBob, accepted = end, ann.now) : ann.node.reject(kBob, ann.now);
    return is_true;
  }
};

class FalseLength : public Withholding {
 protected:
  // The true bytes are gathered into a block that never ends, and a crumb a second passes for progress.
  bool is_outlived() {
    ann.hear(kDave, {Chunk{Leg::kFanOut, kBob, 0, kFalseLength}});
    return arrives_within(60s, [&](int steps) {
      if (steps % 10 == 0) ann.hear(kDave, {Chunk{Leg::kFanOut, kBob, truth.size() + steps / 10, Bytes(1)}});
    });
  }
};

TEST_F(FalseLength, DoesNotWithholdTheStreamOfAnOriginThatHasJustRestarted) {
  save(1, 1000);
  let_bob_tell();
  EXPECT_TRUE(is_outlived());
  EXPECT_GT(ann.status_of(kDave).false_chunks, 0);
  EXPECT_EQ(ann.status_of(kBob).false_chunks, 0);
}

TEST_F(FalseLength, DoesNotWithholdAStreamThatOnlyAThirdMemberHas) {
  save(3, 1000);
  holders = {kCarol};
  EXPECT_TRUE(is_outlived());
}

// Bob's heartbeats tell of a block only once he has sent all of it, which takes him five terms.
TEST_F(Withholding, ByContestingATrueLengthFailsWhileItsOriginIsSending) {
  save(1, 200'000);
  ann.reports[index_of(kBob)].gathering = false;
  holders.clear();
  EXPECT_TRUE(arrives_within(20s, [&](Offset steps) {
    give(kCarol, Leg::kFanOut, truth, {steps * 1000, (steps + 1) * 1000});
    ann.hear(kDave, {Holdings{kBob, {500}}});
  }));
}

TEST_F(Withholding, BySupplyingABlockSlowlyEndsWithTheTerm) {
  save(1, 1'000'000);
  let_bob_tell();
  Bytes altered = truth;
  altered.back() ^= 1;
  give(kDave, Leg::kFanOut, altered, {0, altered.size()});
  // The others do not answer until Dave has his turn.
  holders.clear();
  const auto is_first = [](const Request& request) { return request.range.begin == 0; };
  for (int steps = 0; std::ranges::none_of(ann.sent_to<Request>(kDave), is_first); ++steps) {
    ASSERT_LT(steps, 1000);
    step();
  }
  holders = {kBob, kCarol};
  EXPECT_TRUE(arrives_within(60s, [&](Offset steps) {
    give(kDave, Leg::kRepair, truth, {steps * 200, (steps + 1) * 200});
  }));
}

TEST_F(Withholding, ByALongFalseBlockEndsWithTheFirstTrueOne) {
  Bytes junk = block_of(100'000);
  give(kDave, Leg::kFanOut, junk, {0, junk.size()});
  step();
  save(1, 1000);
  ASSERT_TRUE(arrives_within(60s, [](int) {}));

  holders.clear();
  save(1, 1000);
  give(kCarol, Leg::kFanOut, truth, {1000, 2000});
  step();
  EXPECT_EQ(accepted, 2000);
}

TEST(BusyNeighbour, IsNotAskedForEverThoughAllOthersAreFar) {
  TestContext context{3, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Refetcher refetcher{context, context.outbox};
  Requester requester{context, reassembler, refetcher, context.outbox, context.random};
  context.timing.heartbeat = 1h;  // so that both stay in reach
  context.meet(kCarol, kStart, 1ms);
  context.meet(kBob, kStart, 300ms);
  reassembler.on_group(kStart);
  requester.on_group();
  requester.set_downlink(TestNode::kLink, 0s, kStart);
  reassembler.on_claim(kBob, kBob, 1000, kStart);

  // Each refusal comes so late that the last one is forgotten.
  for (Instant now = kStart; context.take<Request>(kBob).empty(); now += 400ms) {
    ASSERT_LT(now, kStart + 30s);
    requester.on_lack(kCarol, {kBob, {0, 1000}, /*busy=*/true}, now);
    requester.poll(now + 390ms);
  }
}

TEST(FlappingQueue, PutsOffRepairsForNoLongerThanTheLongestQueue) {
  TestContext context{4, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  reassembler.on_group(kStart);
  reassembler.on_claim(kBob, kBob, 1000, kStart);
  for (int flap = 0; flap < 100; ++flap) {
    for (const Duration patience : {1000ms, 100ms}) reassembler.set_patience(patience, kStart);
  }
  ASSERT_FALSE(reassembler.gaps(kBob).empty());
  EXPECT_LT(reassembler.gaps(kBob).first().due, kStart + 5s);
}

}  // namespace
}  // namespace tallyrun::multicast
