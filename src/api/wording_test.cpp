#include "api/wording.h"

#include <gtest/gtest.h>

namespace tallyrun::api {
namespace {

TEST(MemberNames, OfAFormerMemberIsNumberedOnceItIsTaken) {
  v1::NodeStatus status;
  status.add_former_members()->set_name("oslo");
  EXPECT_EQ(member_name(status, 0), "oslo");
  status.add_members()->set_name("oslo");
  status.mutable_members(0)->set_id(4);
  EXPECT_EQ(member_name(status, 0), "oslo#0");
  EXPECT_EQ(member_name(status, 4), "oslo");
}

}  // namespace
}  // namespace tallyrun::api
