#include "api/opening.h"

#include "engine/test_network.h"

namespace tallyrun::api {
namespace {

TEST(Opening, OfNewBatchesMissesNoneWhileItWaitsForADeadMembersStream) {
  engine::TestNetwork network{4};
  network.start_all();
  network.save(1, 1, "old");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"old"}));
  for (const std::size_t index : {0, 3}) network.kill(index);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));

  v1::SubscribeRequest request;
  request.set_start(v1::SubscribeRequest::START_NEW);
  Opening opening = Opening::of(request).value();
  absl::StatusOr<custody::Interest> opened;
  const auto opens = [&] {
    return opened.ok() || opening.open(
                              network[0], [&](auto it) { opened = std::move(it); }, network.now);
  };
  ASSERT_FALSE(opens());
  network.save(1, 2, "new");
  ASSERT_TRUE(network.run_until_read({0}, 1, {"old", "new"}));
  ASSERT_TRUE(network.run_until(opens));
  EXPECT_EQ(opened.value().cursor.positions.at(member_at(1)).next, 2);
}

}  // namespace
}  // namespace tallyrun::api
