// The one order beside lost disks, full disks and forks.
#include <numeric>

#include "base/known_issue.h"
#include "engine/test_damage.h"
#include "engine/test_order.h"
#include "order/page.h"
#include "order/voter.h"

namespace tallyrun::engine {
namespace {

using testing::HasSubstr;

class OrderThatIsTrimmed : public OneOrder {
 protected:
  explicit OrderThatIsTrimmed(std::size_t size = 4) : OneOrder{size}, all_(size) {
    std::iota(all_.begin(), all_.end(), 0);
  }
  void SetUp() override {
    network_.set_retention(5s);
    network_.start_all();
    while (!std::ranges::all_of(all_, [&](std::size_t node) { return has_trimmed(node, 0); })) {
      pay({0}, 10);
      ASSERT_NO_FATAL_FAILURE(expect_one_order(all_));
    }
  }
  bool has_trimmed(std::size_t node, std::size_t origin) {
    return network_.status(node).streams.at(origin).first_sequence > 1;
  }
  void replace_disks(const Members& nodes) {
    for (const std::size_t node : nodes) network_.wipe(node);
    for (const std::size_t node : nodes) network_.start(node);
    const auto serves = [&](std::size_t node) { return network_.state(node) == custody::State::kServing; };
    ASSERT_TRUE(network_.run_until([&] { return std::ranges::all_of(all_, serves); }));
  }

  Members all_;
};

TEST_F(OrderThatIsTrimmed, GoesOnWhileOneMemberHasItsCuts) {
  network_.lose_power(0);
  network_.start(0);
  ASSERT_NO_FATAL_FAILURE(replace_disks({1, 2, 3}));
  pay({0, 1}, 3);
  expect_one_order(all_);
}

TEST_F(OrderThatIsTrimmed, GoesOnFromOneMemberAfterALongRest) {
  network_.run(2min);
  ASSERT_NO_FATAL_FAILURE(replace_disks({0, 1, 2}));
  pay({0, 3}, 3);
  expect_one_order(all_);
}

TEST_F(OrderThatIsTrimmed, BlamesNobodyForItsLastEntriesWhileItRests) {
  network_.run(1min);
  for (const std::size_t node : all_) EXPECT_THAT(network_.status(node).pinned_by, testing::IsEmpty());
}

TEST_F(OrderThatIsTrimmed, TakesNoPageThatTheVotersHaveNotWrittenIntoTheirStreams) {
  network_.run(5s);
  network_.kill(0);
  store::MemoryFileSystem& disk = network_.node(0).disk;
  {
    const store::Settings stores{.owner = {network_.roster->network, member_at(0)}};
    const std::unique_ptr<store::Archive> archive = store::Archive::open(disk, stores).value();
    const Bytes record = archive->get("order-stable", store::Store::kReplicas).value();
    order::StablePage forged = order::parse_stable_page(network_.roster->network, record).value();
    order::Cut invented = forged.page.last;
    ++invented.number;
    forged.page.append(network_.roster->network, invented);
    ASSERT_EQ(archive->put("order-stable", encode(forged), store::Store::kReplicas), absl::OkStatus());
  }
  network_.start(0);
  disk.set_trouble([](auto, const std::string& path) {
    return path.find("order-stable") != std::string::npos ? absl::UnavailableError("it stays")
                                                          : absl::OkStatus();
  });
  ASSERT_NO_FATAL_FAILURE(replace_disks({1, 2, 3}));
  network_.run(30s);
  for (const std::size_t node : {1, 2, 3}) EXPECT_EQ(network_.status(node).order.value().cut, 0);
}

class OrderOfAFounder : public OrderThatIsTrimmed {
 protected:
  OrderOfAFounder() : OrderThatIsTrimmed{1} {}
};

TEST_F(OrderOfAFounder, GoesOnThoughTwoVotersAreAdmittedBeforeEitherHasACut) {
  may_have_empty_cuts_ = true;
  for (const std::size_t newcomer : {1, 2}) {
    ledger::Roster next = *network_.roster;
    next.members.push_back(test_member(newcomer));
    next.fit_voters();
    ASSERT_NO_FATAL_FAILURE(put_in_force(next));
    network_.add_node();
    books_[newcomer] = books_[0];
  }
  for (const std::size_t newcomer : {1, 2}) network_.start(newcomer);
  for (const std::size_t node : {0, 1, 2}) {
    ASSERT_TRUE(network_.run_until_serving(node));
    ASSERT_TRUE(network_.run_until([&] { return order_at(node).cut > 0; }));
  }
  pay({0, 1}, 3);
  network_.run(1s);
  expect_one_order({0, 1, 2});
}

// The node that the governors ask is ready to save long before it knows where each stream begins.
TEST_F(OrderThatIsTrimmed, OffersNoResumptionThatLeavesAStreamOut) {
  while (!std::ranges::all_of(
      all_, [&](std::size_t node) { return network_.status(node).streams.at(1).retained.begin > 0; }))
    pay({0}, 10);
  network_.run(20s);
  for (const std::size_t node : all_) network_.wipe_replicas(node);
  for (const std::size_t node : all_) network_.start(node);
  ASSERT_TRUE(network_.run_until([&] { return !order_at(0).resumption.empty(); }));
  ledger::Roster next = *network_.roster;
  next.order_resumed = order_at(0).resumption;
  ASSERT_EQ(network_[0].set_roster(propose(next), network_.now), absl::OkStatus());
  ASSERT_TRUE(network_.run_until([&] { return order_at(2).cut > 0; }));

  saved_.clear();
  books_ = {{2, {.position = {1}}}};
  pay(all_, 1);
  expect_one_order({2});
}

TEST_F(OrderThatIsTrimmed, RefusesAResumptionAtBlocksThatAreTrimmed) {
  const ledger::NetworkId& network = network_.roster->network;
  network_.wipe_replicas(3);
  network_.start(3);
  ASSERT_TRUE(network_.run_until([&] { return has_trimmed(3, 0); }));
  ASSERT_EQ(order_at(3).cut, 0);
  order::Page page = order::Page::first(network, order::Cut::first(0));
  page.append(network, {.number = 1});
  ledger::Roster next = *network_.roster;
  next.order_resumed = encode(page);
  EXPECT_THAT(network_[3].set_roster(propose(next), network_.now).ToString(), HasSubstr("that are trimmed"));
}

class OrderBelowAFloor : public OneOrder {
 protected:
  void SetUp() override {
    may_have_empty_cuts_ = true;
    network_.set_retention(5s);
    network_.start_all();
  }
  void give_up_the_stream_of_m0() {
    ledger::Roster next = *network_.roster;
    next.members[0].floor = encode(network_[1].checkpoint(member_at(0), /*at_end=*/true).value());
    put_in_force(next);
  }
  void restart_all(const std::string& spoiled = "nothing") {
    for (std::size_t node = 0; node < 4; ++node) {
      network_.stop(node);
      spoil_text(network_.node(node).disk, spoiled);
    }
    for (std::size_t node = 0; node < 4; ++node) network_.start(node);
  }
};

TEST_F(OrderBelowAFloor, LeavesNoStreamOutIfNoBlockIsLost) {
  pay({0}, 1);
  expect_one_order({0, 1, 2, 3});
  network_.run(15s);
  const Offset floor = network_.status(1).streams[0].tip.offset;
  give_up_the_stream_of_m0();
  EXPECT_TRUE(network_.run_until([&] { return network_.status(2).streams[0].retained.begin >= floor; }));
  network_.run(15s);
  restart_all();
  for (const std::size_t node : {0, 3}) ASSERT_TRUE(network_.run_until_serving(node));
  pay({0, 3}, 1);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OrderBelowAFloor, TellsALedgerOfABatchThatIsGivenUpWithinItsNextCut) {
  ASSERT_EQ(network_.commit(2, "books", {}), absl::OkStatus());
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  network_.isolate({0});
  pay({0}, 1);
  network_.save(0, 2, "to be lost");
  network_.heal();
  network_.passes = [](auto...) { return true; };
  network_.run(15s);
  ASSERT_EQ(network_[2].cursor_after_cut(1).value().of(member_at(0)).next, 3);
  for (std::size_t node = 0; node < 4; ++node) spoil_text(network_.node(node).disk, "to be lost");
  give_up_the_stream_of_m0();
  EXPECT_TRUE(network_.run_until([&] { return absl::IsOutOfRange(read(2, books_[2])); }));
}

TEST_F(OrderBelowAFloor, StandsAsAWholeAtALostBlockSoThatItCanBeResumed) {
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  network_.save(0, 1, "to be lost");
  network_.run(5s);
  give_up_the_stream_of_m0();
  network_.run(1s);
  restart_all("to be lost");
  network_.passes = [](auto...) { return true; };
  ASSERT_TRUE(network_.run_until_serving(3));
  const auto pay_until = [&](auto condition) {
    for (int rounds = 0; rounds < 2000 && !condition(); ++rounds) pay({3}, 1);
    return condition();
  };
  ASSERT_TRUE(pay_until([&] { return !order_at(1).resumption.empty(); }));
  ledger::Roster next = *network_.roster;
  next.order_resumed = order_at(1).resumption;
  pay({3}, 500);
  ASSERT_EQ(network_[1].set_roster(propose(next), network_.now), absl::OkStatus());
  ASSERT_TRUE(pay_until([&] { return !network_[1].roster()->order_resumed.empty(); }));
  ASSERT_TRUE(network_.run_until_serving(0));
  network_.save(0, 2, "later");
  network_.run(5s);
  EXPECT_EQ(order_at(1).unordered_batches, 0);
}

TEST_F(OneOrder, TellsTheLedgerOfASuspendedMemberThatItsNextCutIsTrimmed) {
  network_.set_retention(5s);
  network_.start_all();
  ASSERT_EQ(network_.commit(3, "books", {}), absl::OkStatus());
  pay({0}, 10);
  expect_one_order({3});
  network_.run(2s);
  network_.kill(3);
  ledger::Roster next = *network_.roster;
  next.members[3].suspended = true;
  put_in_force(next);
  while (order_at(0).cut < 2300) pay({0}, 100);
  network_.start(3);
  EXPECT_TRUE(network_.run_until([&] { return absl::IsOutOfRange(read(3, books_[3])); }));
}

class OrderOfTwo : public OrderThatIsTrimmed {
 protected:
  OrderOfTwo() : OrderThatIsTrimmed{2} {}
};

TEST_F(OrderOfTwo, TakesARecentCutThoughItAsksInVainForAStableOne) {
  network_.kill(0);
  store::MemoryFileSystem& disk = network_.node(0).disk;
  for (const auto& [path, size] : disk.files()) {
    if (path.find("order-stable") != std::string::npos) disk.lose_file(path);
  }
  network_.wipe_replicas(1);
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::CutReply>(datagram); };
  for (const std::size_t node : all_) network_.start(node);
  network_.run(20s);
  ASSERT_EQ(order_at(1).cut, 0);
  network_.passes = [](auto...) { return true; };
  EXPECT_TRUE(network_.run_until([&] { return order_at(1).cut == order_at(0).cut; }));
}

class OrderOfFive : public OrderThatIsTrimmed {
 protected:
  OrderOfFive() : OrderThatIsTrimmed{5} {}
};

TEST_F(OrderOfFive, IsReadByAMemberThatGetsAForkedStreamOnlyFromItsFloor) {
  ledger::Roster next = *network_.roster;
  next.retention = 1h;
  ASSERT_EQ(network_[0].set_roster(network_.roster = network_.enact(next), network_.now), absl::OkStatus());
  network_.run(15s);
  network_.isolate({4});
  network_.save_at_clone(0, {4}, ++numbers_[0], "never committed");
  pay({0}, 3);
  network_.heal();
  ASSERT_TRUE(network_.run_until([&] { return network_.status(3).streams.at(0).forked; }));
  expect_one_order({1, 2});

  // It learns of the fork before it gets the floor.
  network_.wipe_replicas(3);
  network_.start(3);
  expect_one_order({1, 3});
}

// An acceptance binds every later term, so a quorum must be able to follow it.
TEST_F(OneOrder, AcceptsNoSlotOnTheEchoOfAVoterThatHasForked) {
  network_.start_all();
  network_.run(2s);
  network_.isolate({3});
  network_.save_at_clone(0, {3}, 9, "never committed");
  pay({0}, 1);
  network_.heal();
  for (const std::size_t node : {1, 2, 3})
    ASSERT_TRUE(network_.run_until([&] { return network_.status(node).streams.at(0).forked; }));
  expect_one_order({1, 2});

  network_.passes = [](std::size_t from, auto, ByteView datagram) {
    return from != 3 || !carries<custody::Echo>(datagram);
  };
  const std::uint64_t cut = order_at(1).cut;
  pay({1}, 1);
  network_.run(3s);
  EXPECT_EQ(order_at(1).cut, cut);
  network_.passes = [](auto...) { return true; };
  expect_one_order({1, 2});
}

// Only m1 and m2 have seen those batches commit. That was a weak quorum, until the network grew.
TEST_F(OneOrder, GoesOnBesideAForkThoughTheNetworkHasGrownBeforeAllKnewItsLastCommit) {
  network_.start_all();
  network_.run(2s);
  network_.isolate({3});
  network_.save_at_clone(0, {3}, 9, "never committed");
  pay({0}, 2);
  expect_one_order({1, 2});
  for (const std::size_t node : {0, 2}) network_.kill(node);
  network_.heal();
  for (const std::size_t node : {1, 3})
    ASSERT_TRUE(network_.run_until([&] { return network_.status(node).streams.at(0).forked; }));

  for (const std::size_t newcomer : {4, 5, 6}) {
    ledger::Roster next = *network_.roster;
    next.members.push_back(test_member(newcomer));
    ASSERT_EQ(network_[1].set_roster(network_.roster = network_.enact(next), network_.now), absl::OkStatus());
    network_.add_node();
    network_.start(newcomer);
    network_.run(5s);
  }
  network_.start(2);
  ASSERT_TRUE(network_.run_until_serving(3));
  pay({3}, 2);
  expect_one_order({1, 2, 3, 4, 5, 6});
}

// Two liars among seven let only m2 see the last batch of a forked stream committed.
class OrderBesideAFork : public OneOrder {
 protected:
  OrderBesideAFork() : OneOrder{7} {}

  void SetUp() override {
    network_.start_all();
    network_.run(2s);
    network_.isolate({5, 6});
    for (const std::uint64_t number : {1, 2}) network_.save_at_clone(0, {5, 6}, number, "b");
    network_.passes = [](std::size_t from, std::size_t to, ByteView) { return from >= 2 || to <= 2; };
    network_.save(0, 1, "a");
    ASSERT_TRUE(network_.run_until([&] { return network_.status(2).streams[0].next_committed == 2; }));
    for (const std::size_t liar : {0, 1}) network_.kill(liar);
    network_.heal();
    for (const std::size_t node : honest_)
      ASSERT_TRUE(network_.run_until([&] { return network_.status(node).streams[0].forked; }));
    network_.run(15s);
  }

  const Members honest_{2, 3, 4, 5, 6};
};

TEST_F(OrderBesideAFork, PausesInNoTerm) {
  for (int term = 0; term < 6; ++term) {
    for (int round = 0; round < 3; ++round) {
      const Instant began = network_.now;
      pay({3}, 1);
      expect_one_order(honest_);
      EXPECT_LT(network_.now - began, 700ms) << term;
    }
    network_.run(order::Voter::kIdleSpan + 2s);
  }
  EXPECT_THAT(network_.status(2).order.value().waiting, HasSubstr("the stream of m0 has forked"));
}

class OrderOnSmallDisks : public OneOrder {
 protected:
  void SetUp() override {
    network_.set_retention(5s);
    network_.start_all();
    network_.run(2s);
    give_room(3'000'000);
  }
  void give_room(std::uint64_t bytes) {
    for (const std::size_t node : kAll)
      network_.node(node).disk.set_capacity(network_.node(node).disk.used_bytes() + bytes);
  }
  // Whether it was saved.
  bool offer(std::size_t origin) {
    const std::string payload = fmt::format("{}:{:<10000}", origin, numbers_[origin] + 1);
    if (network_.refusal(origin, network_.batch(origin, numbers_[origin] + 1, payload))) return false;
    ++numbers_[origin];
    saved_.push_back(payload);
    return true;
  }
  void fill_them() {
    for (int refusals = 0; refusals < 100; network_.run(100ms)) {
      for (const std::size_t origin : kAll) refusals = offer(origin) ? 0 : refusals + 1;
      for (const std::size_t node : kAll) ASSERT_EQ(read(node, books_[node]), absl::OkStatus());
    }
  }
  void expect_all_to_go_on() {
    ASSERT_NO_FATAL_FAILURE(expect_one_order(kAll));
    for (const std::size_t origin : kAll) {
      ASSERT_TRUE(network_.run_until_serving(origin));
      for (int tries = 0; !offer(origin); network_.run(100ms)) ASSERT_LT(++tries, 600);
      expect_one_order(kAll);
    }
  }

  inline static const Members kAll{0, 1, 2, 3};
};

TEST_F(OrderOnSmallDisks, GoesOnOnceTheConsumerThatFilledThemHasMovedOn) {
  ASSERT_EQ(network_.commit(3, "slow", {}), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(fill_them());
  network_.run(20s);
  ledger::Cursor all;
  for (const std::size_t origin : kAll)
    all.positions[member_at(origin)] = {network_.status(3).streams.at(origin).next_committed};
  ASSERT_EQ(network_.commit(3, "slow", all), absl::OkStatus());
  expect_all_to_go_on();
}

TEST_F(OrderOnSmallDisks, HasEveryBatchWhileAConsumerKeepsThemFull) {
  ASSERT_EQ(network_.commit(3, "forgotten", {}), absl::OkStatus());
  ASSERT_NO_FATAL_FAILURE(fill_them());
  expect_one_order(kAll);
  for (const std::size_t node : kAll) EXPECT_EQ(network_.state(node), custody::State::kDiskFull);
}

// Which members have the small disks, and the bytes of a batch.
class OrderUnderOverload : public OrderOnSmallDisks,
                           public testing::WithParamInterface<std::tuple<Members, std::size_t>> {};
INSTANTIATE_TEST_SUITE_P(Disks, OrderUnderOverload,
                         testing::Combine(testing::Values(Members{0, 1, 2, 3}, Members{0, 1}),
                                          testing::Values(8000, 8008, 9500)));

TEST_P(OrderUnderOverload, GoesBeforeNewBatches) {
  give_room(1'000'000'000);
  const auto& [small, bytes] = GetParam();
  for (const std::size_t node : small)
    network_.node(node).disk.set_capacity(network_.node(node).disk.used_bytes() + 3'000'000);
  // A 64th of a disk holds one batch of each origin.
  Duration behind_max{};
  for (const Instant end = network_.now + 20s; network_.now < end; network_.run(40ms)) {
    for (const std::size_t origin : kAll) {
      network_.offer(origin, network_.batch(origin, ++numbers_[origin], std::string(bytes, 'a')));
      behind_max = std::max(behind_max, network_.status(origin).order.value().behind);
    }
  }
  EXPECT_LT(behind_max, 3s);
  for (const std::size_t origin : kAll) {
    const ledger::Sequence next = network_.status(origin).streams.at(origin).next_sequence;
    EXPECT_GT(next, 30);
    for (const std::size_t node : kAll)
      EXPECT_TRUE(network_.run_until(
          [&] { return network_.status(node).streams.at(origin).first_sequence >= next; }));
  }
}

class OrderThatStoodUntilTheDisksWereFull : public OrderOnSmallDisks {
 protected:
  void SetUp() override {
    OrderOnSmallDisks::SetUp();
    network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
    ASSERT_NO_FATAL_FAILURE(fill_them());
    network_.passes = [](auto...) { return true; };
  }
};

TEST_F(OrderThatStoodUntilTheDisksWereFull, GoesOnWithMoreRoom) {
  give_room(1'000'000);
  expect_all_to_go_on();
}

TEST_F(OrderThatStoodUntilTheDisksWereFull, GoesOnByItself) {
  EXPECT_THAT(network_.status(0).detail, HasSubstr("keep the rest of their disks for the order"));
  expect_all_to_go_on();
}

TEST_F(OneOrder, SaysThatItIsThisNodeWhichLacksAStream) {
  network_.start_all();
  network_.passes = [](std::size_t, std::size_t to, ByteView datagram) {
    for (Reader in{datagram}; to == 3 && in.left() > 0;) {
      const multicast::Frame frame = multicast::read_frame(in).value();
      const auto* chunk = std::get_if<multicast::Chunk>(&frame);
      if (chunk != nullptr && chunk->origin == member_at(0)) return false;
    }
    return true;
  };
  pay({0, 1}, 3);
  ASSERT_TRUE(network_.run_until([&] { return !network_.status(3).order.value().waiting.empty(); }));
  EXPECT_THAT(network_.status(3).order.value().waiting, HasSubstr("this node has yet to catch up"));
}

}  // namespace
}  // namespace tallyrun::engine
