#include "api/seeking.h"

#include "engine/test_network.h"

namespace tallyrun::api {
namespace {

TEST(Seeking, NamesNoEndAtANodeThatHasFallenBehind) {
  engine::TestNetwork network{4};
  ledger::WallTime clock;
  network.settings.custody.wall_clock = [&] { return clock; };
  const auto save_at = [&](std::uint64_t time) {
    clock = ledger::wall_time(time);
    network.save(1, time, "a");
    network.run(30s);
  };
  const auto first_since = [&](std::uint64_t time) -> absl::StatusOr<ledger::Sequence> {
    v1::SeekRequest request;
    request.set_time_ms(time);
    const absl::StatusOr<Seeking> seeking = Seeking::of(request, network[0], network.now);
    TALLYRUN_TRY(seeking);
    const absl::StatusOr<ledger::Cursor> cursor = seeking->find(network[0].delivery());
    TALLYRUN_TRY(cursor);
    return cursor->of(member_at(1)).next;
  };
  network.start_all();
  for (const std::uint64_t time : {10, 20}) save_at(time);
  network.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    return to != 0 || !engine::carries_chunk(datagram);
  };
  save_at(30);
  EXPECT_EQ(first_since(15).value(), 2);
  EXPECT_TRUE(absl::IsUnavailable(first_since(35).status()));
  network.passes = [](auto...) { return true; };
  ASSERT_TRUE(network.run_until([&] { return first_since(35).ok(); }));
  EXPECT_EQ(*first_since(35), 4);
}

TEST(Seeking, NamesTheBeginningOfAStreamUnlessThatIsTrimmed) {
  engine::TestNetwork network{4};
  network.set_retention(1s);
  network.start_all();
  network.save(1, 1, "a");
  ASSERT_TRUE(network.run_until_trimmed(0, 1, 2));
  const ledger::Cursor cursor = Seeking::of({}, network[0], network.now)->find(network[0].delivery()).value();
  EXPECT_FALSE(cursor.positions.contains(member_at(1)));
  EXPECT_TRUE(cursor.positions.contains(member_at(2)));
}

}  // namespace
}  // namespace tallyrun::api
