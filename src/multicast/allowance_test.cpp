// One block may come on top of the memory limit. What is fetched in vain must not keep that from a block that
// the node has saved.
#include "multicast/test_node.h"

namespace tallyrun::multicast {
namespace {

constexpr std::uint32_t kBlockBytes = 200'000;

class Allowance : public testing::Test {
 protected:
  void expect_room_soon() {
    ann.run(10ms);
    ASSERT_FALSE(ann.node.make_room_to_publish(kBlockBytes, ann.now)) << "the fetching has its turn";
    ann.run(10s);
    EXPECT_TRUE(ann.node.make_room_to_publish(kBlockBytes, ann.now));
  }

  TestNode ann{3,
               {.uplink_hint = TestNode::kLink,
                .downlink_hint = TestNode::kLink,
                .memory_bytes = kBlockBytes / 2,
                .block_bytes_max = kBlockBytes}};
};

TEST_F(Allowance, IsTakenFromARefetchThatNobodyServes) {
  ann.node.refetch(kBob, {0, kBlockBytes}, ann.now);
  expect_room_soon();
}

TEST_F(Allowance, IsTakenFromABlockWhoseEndNobodySupplies) {
  const Bytes block = block_of(kBlockBytes);
  ann.reports[index_of(kBob)].stream_end = kBlockBytes;
  for (const Instant end = ann.now + 3s; ann.now < end; ann.trains.clear()) {
    ann.run(5ms);
    for (const MemberId holder : {kBob, kCarol}) {
      for (const Request& request : ann.sent_to<Request>(holder)) {
        const Range part = request.range.within({0, kBlockBytes - 1000});
        if (!part.empty())
          ann.hear(holder,
                   {Chunk{Leg::kRepair, kBob, part.begin, ByteView{block}.subspan(part.begin, part.size())}});
      }
    }
  }
  expect_room_soon();
}

}  // namespace
}  // namespace tallyrun::multicast
