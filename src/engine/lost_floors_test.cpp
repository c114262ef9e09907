// The voters' floors can outlive the member that they name or, beyond the bound, the history.
#include "custody/keeping/records.h"
#include "engine/test_lists.h"
#include "store/records.h"

namespace tallyrun::engine {
namespace {

// m6 still has lists of the first epoch. No two name one tip, so nobody skips to it.
TEST(FloorsOfALostHistory, DoNotPassToTheBlocksThatTakeTheirHeights) {
  TestNetwork network{7};
  network.start_all();
  network.turn_liar(6);
  network.node(6).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      if (request == nullptr || request->subject.kind != custody::Subject::Kind::kFloors) continue;
      const MemberId signer = request->subject.origin;
      const std::uint64_t height = 10 + index_of(signer);
      const ledger::Tip tip{1000 * height, height, height + 1, {1}, 1};
      ledger::FloorList list{signer, 1, {0, 1, 1}, {{.tip = tip, .epoch = 1}}};
      list.signature = test_key(index_of(signer)).sign(list.digest(network.roster->network));
      const Bytes document = encode(list);
      network.node(6).liar->send_message(
          peer, encode(custody::Fragment{request->subject, 1, document.size(), 0, document}));
    }
  };
  const Members others{1, 2, 3, 4, 5};
  for (const std::size_t member : others) network.tell(6, member, {.floors = kUnheardOf});
  const auto has_counted = [&](std::size_t member) { return network.status(member).streams[0].lagging; };
  ASSERT_TRUE(network.run_until([&] { return std::ranges::all_of(others, has_counted); }));

  network.kill(0);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  // They all come to m3 at once.
  network.isolate({3});
  for (std::uint64_t number = 1; number <= 20; ++number) network.save(0, number, "new");
  network.heal();
  network.run(30s);
  for (const std::size_t member : others) {
    EXPECT_EQ(network.status(member).streams[0].own_floor, 0) << member;
    EXPECT_FALSE(has_counted(member)) << member;
  }
  EXPECT_EQ(network.commit(1, "ledger", {{{member_at(0), {1}}}}), absl::OkStatus());
}

// Twice it has signed a floor that nobody else has, in a stream that then left the roster, and has restarted.
TEST(AVotersFloors, AreStillStoredThoughItNeverGetsBackToSomeOfThem) {
  TestNetwork network{4};
  network.start_all();
  network.turn_liar(3);
  ledger::FloorList list;
  network.node(3).on_liar_polled = [&](const multicast::Actions& actions) {
    for (const auto& [peer, text] : actions.messages) {
      const custody::Message message = custody::parse_message(text).value();
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      if (request == nullptr || request->subject.kind != custody::Subject::Kind::kFloors) continue;
      const Bytes document = encode(list);
      network.node(3).liar->send_message(
          peer,
          encode(custody::Fragment{request->subject, list.version.counter, document.size(), 0, document}));
    }
  };
  network.tell(3, 1, {.floors = kUnheardOf});
  for (const std::uint64_t round : {1, 2, 3}) {
    list = {member_at(3), 1, {0, 1, round}, std::vector<ledger::VoterFloor>(8)};
    list.streams[0].tip.height = round;
    list.streams[3 + round].tip.height = 1;
    list.signature = test_key(3).sign(list.digest(network.roster->network));
    network.run(5s);
  }
  network.kill(1);
  store::Records records{network.node(1).disk, "replicas"};
  std::vector<std::string> warnings;
  ASSERT_EQ(records.load(store::Access::kRead, warnings), absl::OkStatus());
  const auto stored = custody::parse_record<custody::ListsRecord>(records.get("lists-0").value());
  EXPECT_EQ(std::ranges::count(stored.value().floors, encode(list)), 1);
}

}  // namespace
}  // namespace tallyrun::engine
