#include "clients/cpp/subscriber.h"

#include <gtest/gtest.h>

#include "rpc/convert.h"

namespace tallyrun::client {
namespace {

TEST(Subscriber, StandsAtItsGivenCursorUntilTheNodeAnswers) {
  const ledger::Cursor given{{{member_at(0), ledger::Position{3}}}};
  v1::SubscribeRequest request;
  *request.mutable_cursor() = rpc::to_message(given);
  Subscriber subscriber{Node::at({"unix:/nonexistent"}, 1s).value(), request};
  subscriber.cancel();
  EXPECT_TRUE(absl::IsCancelled(subscriber.next().status()));
  EXPECT_EQ(subscriber.cursor(), given);
}

}  // namespace
}  // namespace tallyrun::client
