#include "multicast/repair/requester.h"
#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

// Its front goes first then. If the rest waited for that answer's time-out, a backlog would come at a crawl.
TEST(ABacklog, IsAskedForAtTheDownlinksRateAlsoOnceItIsOverdue) {
  constexpr Offset kBytes = 100'000'000;
  TestContext context{2, kAnn};
  Reassembler reassembler{context, context.outbox, context.conduct};
  Refetcher refetcher{context, context.outbox};
  Requester requester{context, reassembler, refetcher, context.outbox, context.random};
  context.meet(kBob, kStart, 10ms);
  reassembler.on_group(kStart);
  requester.on_group();
  requester.set_downlink(TestNode::kLink, 0s, kStart);
  reassembler.on_claim(kBob, kBob, kBytes, kStart);

  const Instant overdue = kStart + 2s;
  context.meet(kBob, overdue, 10ms);
  context.peer(kBob).report.uplink = TestNode::kLink;
  requester.poll(overdue);
  EXPECT_GT(context.take<Request>(kBob).size(), 1U);
  EXPECT_GT(requester.backlog_bytes(), kBytes / 2);
}

}  // namespace
}  // namespace tallyrun::multicast
