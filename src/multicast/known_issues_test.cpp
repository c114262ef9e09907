#include "base/known_issue.h"
#include "multicast/assembly/reassembler.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Bob has restarted, and saved nothing since. He answers every request for his one block.
bool gets_the_block(bool is_lied_to) {
  const Bytes block = block_of(1000);
  const Bytes false_length = {0, 0, 0x80, 0}, crumb = {0};
  TestNode ann{4};
  ann.reports[index_of(kBob)].stream_end = block.size();
  if (is_lied_to) ann.hear(kDave, {Chunk{Leg::kFanOut, kBob, 0, false_length}});
  for (Offset step = 0; step < 600; ++step) {
    if (is_lied_to && step % 10 == 0)
      ann.hear(kDave, {Chunk{Leg::kFanOut, kBob, block.size() + step / 10, crumb}});
    ann.trains.clear();
    ann.run(100ms);
    for (const Request& request : ann.sent_to<Request>(kBob)) {
      const Range held = request.range.within({0, block.size()});
      if (!held.empty())
        ann.hear(kBob,
                 {Chunk{Leg::kRepair, kBob, held.begin, ByteView{block}.subspan(held.begin, held.size())}});
    }
    if (!ann.candidates.empty()) return true;
  }
  return false;
}

// H11. The true bytes are gathered into a block that never ends, and a crumb a second passes for progress.
TEST(KnownIssue, AFalseLengthWithholdsAnHonestStream) {
  ASSERT_TRUE(gets_the_block(/*is_lied_to=*/false));
  EXPECTED_TO_FAIL(EXPECT_TRUE(gets_the_block(/*is_lied_to=*/true)));
}

// H11. Each leap of a relay's queue puts a gap off, and no fall takes that back.
TEST(KnownIssue, AFlappingQueuePutsOffRepairsForLongerThanItLasts) {
  TestContext context{4, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  reassembler.on_group(kStart);
  reassembler.on_claim(kBob, kBob, 1000, kStart);
  for (int flap = 0; flap < 100; ++flap) {
    for (const Duration patience : {1000ms, 100ms}) reassembler.set_patience(patience, kStart);
  }
  ASSERT_FALSE(reassembler.gaps(kBob).empty());
  const Instant due = reassembler.gaps(kBob).first().due;
  EXPECTED_TO_FAIL(EXPECT_LT(due, kStart + 5s));
}

}  // namespace
}  // namespace tallyrun::multicast
