#include "api/metrics.h"

#include <gmock/gmock.h>

namespace tallyrun::api {
namespace {

TEST(Metrics, TellOfAForkUntilItsStreamIsErased) {
  v1::NodeStatus status;
  v1::MemberStatus& former = *status.add_former_members();
  former.set_name("oslo");
  former.set_forked(true);
  former.mutable_end();
  former.set_end_sequence(5);
  former.set_next_sequence(5);
  EXPECT_THAT(to_metrics(status), testing::HasSubstr(R"(forked{member="oslo#0"} 1)"));
  former.set_first_sequence(5);
  EXPECT_THAT(to_metrics(status), testing::HasSubstr(R"(forked{member="oslo#0"} 0)"));
}

}  // namespace
}  // namespace tallyrun::api
