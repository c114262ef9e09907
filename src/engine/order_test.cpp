#include <gmock/gmock.h>

#include "custody/delivering/inventory.h"
#include "custody/ordering/stable_cut.h"
#include "engine/test_order.h"

namespace tallyrun::engine {
namespace {

TEST_F(OneOrder, IsTheSameAtEveryMemberAndHiddenFromTheStreams) {
  network_.polls_only_when_due = true;
  network_.start_all();
  pay({0, 1, 2}, 20);
  expect_one_order({0, 1, 2, 3});
  EXPECT_GT(books_[0].cuts.size(), 5);
  EXPECT_EQ(network_.read_committed(3, 1).size(), 20);
  EXPECT_TRUE(network_.read_committed(0, 3).empty());
}

TEST_F(OneOrder, WritesNothingWhileNothingIsSaved) {
  network_.start_all();
  pay({0}, 1);
  network_.run(15s);
  const std::uint64_t blocks = blocks_of_all();
  network_.run(20s);
  EXPECT_EQ(blocks_of_all(), blocks);
  pay({1}, 1);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, GoesOnWhileEachMemberInTurnLosesPowerOrItsDisk) {
  network_.start_all();
  for (std::size_t down = 0; down < 4; ++down) {
    const Members up{(down + 1) % 4, (down + 2) % 4, (down + 3) % 4};
    pay(up, 5);
    down % 2 == 0 ? network_.lose_power(down) : network_.wipe(down);
    pay(up, 5);
    expect_one_order(up);
    network_.start(down);
    ASSERT_TRUE(network_.run_until_serving(down));
    expect_one_order({0, 1, 2, 3});
  }
}

TEST_F(OneOrder, GoesOnAfterAllHaveLostPower) {
  network_.start_all();
  pay({0, 1, 2, 3}, 30);
  for (std::size_t node = 0; node < 4; ++node) {
    ASSERT_TRUE(read(node, books_[node]).ok());
    network_.lose_power(node);
  }
  network_.start_all();
  pay({0, 1, 2, 3}, 5);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, GoesOnWithOtherVoters) {
  may_have_empty_cuts_ = true;
  network_.start_all();
  pay({0, 1, 2, 3}, 5);
  ledger::Roster next = *network_.roster;
  next.members.push_back(test_member(4));
  network_.roster = network_.enact(next);
  network_.add_node();
  for (std::size_t node = 0; node < 4; ++node)
    ASSERT_TRUE(network_[node].set_roster(network_.roster, network_.now).ok());
  network_.start(4);
  ASSERT_TRUE(network_.run_until_serving(4));
  pay({1, 4}, 5);
  expect_one_order({0, 1, 2, 3, 4});
  network_.kill(0);
  pay({1, 4}, 5);
  expect_one_order({1, 2, 3, 4});
  EXPECT_LE(std::ranges::count(books_[1].cuts, Payloads{}), 1);
}

TEST_F(OneOrder, IsReadFromItsBeginningAfterManyPagesAndARestart) {
  network_.start_all();
  while (books_[0].cuts.size() < 2100) {
    pay({0}, 500);
    ASSERT_TRUE(read(0, books_[0]).ok());
  }
  network_.lose_power(1);
  network_.start(1);
  expect_one_order({0, 1});
}

TEST_F(OneOrder, FetchesAPageThatIsDamaged) {
  network_.start_all();
  while (books_[0].cuts.size() < 1100) {
    pay({0}, 500);
    ASSERT_TRUE(read(0, books_[0]).ok());
  }
  std::size_t pages = 0;
  for (const auto& [path, size] : network_.node(1).disk.files()) {
    if (path.ends_with(".cuts")) network_.node(1).disk.flip_bit(path, size / 2), ++pages;
  }
  ASSERT_GT(pages, 0);
  expect_one_order({0, 1});
}

TEST_F(OneOrder, GoesOnAtAWipedMemberAfterItsBeginningIsTrimmed) {
  network_.set_retention(20s);
  network_.start_all();
  const auto pay_and_read = [&](const Members& members, int rounds) {
    pay(members, rounds);
    expect_one_order(members);
  };
  while (network_.status(0).streams.at(1).floor.height == 0) pay_and_read({0, 1, 2, 3}, 10);
  network_.wipe(3);
  pay_and_read({0, 1, 2}, 10);
  network_.start(3);
  ASSERT_TRUE(network_.run_until_serving(3));
  pay_and_read({0, 1, 2, 3}, 10);
  EXPECT_THAT(network_.node(3).log, testing::HasSubstr("the order goes on from the voters' cut"));

  Book from_the_beginning;
  EXPECT_TRUE(network_.run_until([&] { return absl::IsOutOfRange(read(3, from_the_beginning)); }));
  network_.kill(0);
  pay_and_read({1, 2, 3}, 10);
}

TEST_F(OneOrder, TrimsTheStreamsOfVotersThatSaveNoBatches) {
  network_.set_retention(5s);
  network_.start_all();
  pay({0, 1}, 1);
  const ledger::Position after_its_batch = network_[2].delivery().position_before(member_at(1), 2).value();
  const auto are_trimmed_beyond = [&](std::uint64_t height) {
    return std::ranges::all_of(Members{1, 3}, [&](std::size_t idle) {
      const custody::StreamStatus stream = network_.status(2).streams.at(idle);
      return stream.floor.height > height && stream.retained.begin == stream.floor.offset;
    });
  };
  for (int rounds = 0; rounds < 100 && !are_trimmed_beyond(100); ++rounds) {
    pay({0}, 20);
    expect_one_order({0, 1, 2, 3});
  }
  ASSERT_TRUE(are_trimmed_beyond(100));

  network_.wipe(2);
  network_.lose_power(1);
  for (const std::size_t node : {1, 2}) network_.start(node);
  for (const std::size_t node : {1, 2}) ASSERT_TRUE(network_.run_until_serving(node));
  ASSERT_TRUE(network_.run_until([&] { return are_trimmed_beyond(100); }));
  EXPECT_EQ(network_[2].delivery().position_before(member_at(1), 2).value(), after_its_batch);
  pay({1, 3}, 2);
  expect_one_order({0, 1, 3});
}

// The one member that has kept its cuts gives nobody a stable one, like the release before.
class OrderAfterLostDisks : public OneOrder {
 protected:
  void SetUp() override {
    network_.set_retention(5s);
    network_.start_all();
    const auto has_trimmed = [&](std::size_t node) {
      return network_.status(node).streams.at(0).first_sequence > 1;
    };
    while (!std::ranges::all_of(Members{0, 1, 2, 3}, has_trimmed)) {
      pay({0}, 10);
      expect_one_order({0, 1, 2, 3});
    }
    network_.passes = [](auto, auto, ByteView datagram) {
      return std::ranges::none_of(messages_in(datagram), [](const custody::Message& message) {
        const auto* request = std::get_if<custody::FragmentRequest>(&message);
        return request != nullptr && request->since == custody::StableCut::kRequest;
      });
    };
    for (const std::size_t node : {1, 2, 3}) network_.wipe(node);
    for (const std::size_t node : {1, 2, 3}) network_.start(node);
    for (const std::size_t node : {1, 2, 3}) ASSERT_TRUE(network_.run_until_serving(node));
    pay({0, 1}, 3);
    network_.run(20s);
  }
  ledger::Roster resumed_from(std::size_t node) {
    ledger::Roster next = *network_.roster;
    next.order_resumed = order_at(node).resumption;
    EXPECT_FALSE(next.order_resumed.empty());
    return next;
  }
};

TEST_F(OneOrder, NamesNoResumptionWhileVotersHaveLaterCutsOrMayHave) {
  network_.set_retention(5s);
  network_.start_all();
  while (network_.status(0).streams.at(0).first_sequence == 1) pay({0}, 10);
  network_.passes = [](auto, auto, ByteView datagram) {
    return std::ranges::none_of(messages_in(datagram), [](const custody::Message& message) {
      const auto* request = std::get_if<custody::FragmentRequest>(&message);
      return request != nullptr && request->subject.kind == custody::Subject::Kind::kCuts;
    });
  };
  network_.wipe(1);
  network_.start(1);
  network_.run(30s);
  EXPECT_THAT(order_at(1).waiting, testing::EndsWith("which these may have: m0, m2, m3"));
  network_.isolate({1});
  network_.run(30s);
  EXPECT_THAT(order_at(1).waiting, testing::EndsWith("these do not answer: m0, m2, m3"));
}

TEST_F(OrderAfterLostDisks, IsResumedByTheGovernors) {
  ASSERT_THAT(network_.status(1).order.value().waiting, testing::HasSubstr("roster resume-order"));

  ledger::Roster next = *network_.roster;
  next.order_resumed = network_.status(0).order.value().resumption;
  network_.roster = network_.enact(next);
  ASSERT_TRUE(network_[0].set_roster(network_.roster, network_.now).ok());
  expect_one_order({0, 1, 2, 3});
  network_.lose_power(1);
  network_.start(1);
  pay({0, 2}, 3);
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OrderAfterLostDisks, IsResumedByARosterThatTheVotersCommit) {
  ASSERT_TRUE(network_[0].set_roster(propose(resumed_from(0)), network_.now).ok());
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OrderAfterLostDisks, IsNotResumedWithoutTheCutsOfAVoterInTouch) {
  ASSERT_TRUE(network_[1].set_roster(propose(resumed_from(1)), network_.now).ok());
  network_.run(60s);
  ASSERT_TRUE(network_[1].roster()->order_resumed.empty());
  EXPECT_THAT(network_.node(1).log, testing::HasSubstr("since m0 has a later one"));
  network_.passes = [](auto...) { return true; };
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OrderAfterLostDisks, IsResumedAgainstAVoterWhoseVoteTheSameRosterTakes) {
  ledger::Roster next = resumed_from(1);
  next.members.push_back(test_member(4));
  next.members[0].voter = false;
  ASSERT_EQ(network_[1].set_roster(propose(next), network_.now), absl::OkStatus());
  EXPECT_TRUE(network_.run_until([&] { return order_at(1).cut > 0; }));
}

TEST_F(OrderAfterLostDisks, GivesAnErrorAtANodeThatWasAwayWithLaterCuts) {
  network_.kill(0);
  ASSERT_TRUE(network_[1].set_roster(propose(resumed_from(1)), network_.now).ok());
  ASSERT_TRUE(network_.run_until([&] { return order_at(1).cut > 0; }));
  network_.start(0);
  EXPECT_TRUE(network_.run_until([&] { return absl::IsFailedPrecondition(read(0, books_[0])); }));
  network_.run(20s);
  EXPECT_TRUE(order_at(0).lacks_cuts && order_at(0).is_stalled);
  EXPECT_THAT(network_.status(0).detail, testing::HasSubstr("empty replica store"));

  const auto elsewhere = network_[1].subscribe_in_order(books_[0].position, [] {});
  EXPECT_THAT(elsewhere->read(1).value().waiting.value_or(""), testing::HasSubstr("yet to reach cut"));
}

TEST_F(OneOrder, ReplacesNoCutThatTheGovernorsHaveGoneOnWithout) {
  network_.start_all();
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  pay({0}, 3);
  network_.run(20s);
  ledger::Roster next = *network_.roster;
  next.order_resumed = network_.status(0).order.value().resumption;
  network_.passes = [](auto...) { return true; };
  expect_one_order({0, 1});

  ASSERT_TRUE(network_[0].set_roster(network_.enact(next), network_.now).ok());
  network_.run(5s);
  EXPECT_THAT(network_.status(1).order.value().waiting, testing::HasSubstr("without this node's cuts"));
  EXPECT_TRUE(absl::IsFailedPrecondition(read(1, books_[1])));

  for (std::size_t node = 0; node < 4; ++node) network_.lose_power(node);
  network_.start_all();
  Book again;
  ASSERT_TRUE(read(1, again).ok());
  EXPECT_TRUE(again.cuts.empty());

  // No voter has taken the roster's cut, so the governors can still go on from the others.
  ASSERT_TRUE(network_.run_until([&] { return !order_at(0).resumption.empty(); }));
  may_have_empty_cuts_ = true;
  next = *network_[0].roster();
  next.order_resumed = order_at(0).resumption;
  ASSERT_TRUE(network_[0].set_roster(propose(next), network_.now).ok());
  ASSERT_TRUE(network_.run_until([&] { return order_at(1).waiting.empty(); }));
  pay({0}, 1);
  expect_one_order({0, 1, 2, 3});
}

// The governors sign a resumption while the order merely waits.
class StaleResumption : public OneOrder {
 protected:
  void SetUp() override {
    network_.start_all();
    pay({0}, 1);
    expect_one_order({0, 1, 2, 3});
    network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
    pay({0}, 3);
    network_.run(8s);
    ledger::Roster next = *network_.roster;
    next.order_resumed = network_.status(3).order.value().resumption;
    ASSERT_FALSE(next.order_resumed.empty());
    committed_ = network_.enact(next);
    next.commit.reset();
    proposal_ = std::make_shared<ledger::Roster>(next);
  }

  std::shared_ptr<const ledger::Roster> proposal_, committed_;
};

TEST_F(StaleResumption, IsRefusedOnceTheOrderHasGoneOn) {
  network_.passes = [](auto...) { return true; };
  expect_one_order({0});
  EXPECT_TRUE(absl::IsFailedPrecondition(network_[0].set_roster(proposal_, network_.now)));
}

TEST_F(StaleResumption, GetsNoVotesAndKeepsNoOtherRosterOut) {
  network_.passes = [](auto from, auto to, ByteView) { return from != 3 && to != 3; };
  ASSERT_TRUE(network_[3].set_roster(proposal_, network_.now).ok());
  pay({1}, 3);
  expect_one_order({0, 1, 2});
  network_.run(20s);
  network_.passes = [](auto...) { return true; };
  network_.run(20s);
  pay({2}, 3);
  expect_one_order({0, 1, 2, 3});

  ledger::Roster other = *proposal_;
  other.order_resumed.clear();
  other.retention *= 2;
  other.signatures.clear();
  other.sign(test_key(0, kGovernorKey));
  ASSERT_TRUE(network_[3].set_roster(std::make_shared<ledger::Roster>(other), network_.now).ok());
  EXPECT_TRUE(network_.run_until([&] { return network_[0].roster()->digest() == other.digest(); }));
}

TEST_F(StaleResumption, LetsTheOrderGoFirstWhenTheVotersReturn) {
  network_.passes = [](auto...) { return false; };
  network_.run(20s);
  for (std::size_t node = 0; node < 4; ++node)
    ASSERT_TRUE(network_[node].set_roster(proposal_, network_.now).ok());
  network_.run(20s);
  network_.passes = [](auto...) { return true; };
  network_.run(20s);
  pay({2}, 3);
  expect_one_order({0, 1, 2, 3});
  EXPECT_TRUE(network_[0].roster()->order_resumed.empty());
}

TEST_F(StaleResumption, KeepsTheOrderStillOnceTheVotersHaveVotedForIt) {
  bool is_locked = false;
  network_.passes = [&](auto, auto, ByteView datagram) {
    for (const custody::Message& message : messages_in(datagram)) {
      const auto* word = std::get_if<quorum::BallotWord>(&message);
      if (word != nullptr && word->precommit) return !(is_locked = true);
    }
    return is_locked || !carries<custody::Echo>(datagram);
  };
  ASSERT_TRUE(network_[0].set_roster(proposal_, network_.now).ok());
  ASSERT_TRUE(network_.run_until([&] { return is_locked; }));
  network_.run(20s);
  network_.lose_power(1);
  network_.start(1);
  network_.run(20s);
  for (std::size_t node = 0; node < 4; ++node) ASSERT_TRUE(read(node, books_[node]).ok());

  network_.passes = [](auto...) { return true; };
  ASSERT_TRUE(network_.run_until([&] { return !network_[1].roster()->order_resumed.empty(); }));
  pay({2}, 3);
  expect_one_order({0, 1, 2, 3});
}

// The voters of release 0.6.0 commit such a roster. Only m3 takes its cut, and the others stop.
class VoidResumption : public StaleResumption {
 protected:
  void SetUp() override {
    StaleResumption::SetUp();
    may_have_empty_cuts_ = true;
    network_.lose_power(3);
    pay({1}, 1);
    network_.run(20s);  // so the next cut has that batch, which the roster's lacks
    network_.passes = [](auto...) { return true; };
    pay({0, 1}, 100);
    expect_one_order({0});
    late_ = books_[3];
    while (order_at(0).cut < 1100) pay({0, 1}, 10);
    network_.roster = committed_;
    network_.start(3);
    network_.run(15s);
    ASSERT_TRUE(read(3, books_[3]).ok());
    ASSERT_EQ(books_[3].position.cut, late_.position.cut + 1);
    ASSERT_NE(books_[3].cuts.back(), books_[0].cuts.at(late_.position.cut));
  }
  void resume_again(Bytes page) {
    ledger::Roster again = *committed_;
    again.order_resumed = std::move(page);
    put_in_force(again);
    ASSERT_TRUE(
        network_.run_until([&] { return network_[3].roster()->version == network_.roster->version; }));
  }

  Book late_;  // it has not read that cut
};

TEST_F(VoidResumption, GivesNoMoreOfItsCutAfterASecondOne) {
  resume_again(order_at(0).resumption);
  for (const Instant end = network_.now + 10s; network_.now < end; network_.run(10ms)) {
    ASSERT_TRUE(read(3, late_).ok());
    ASSERT_LT(late_.position.cut, books_[3].position.cut);
  }
  EXPECT_TRUE(absl::IsFailedPrecondition(read(3, books_[3])));

  network_.wipe_replicas(3);
  network_.start(3);
  books_[3] = late_;
  expect_one_order({0, 3});
}

// One that release 0.6.0 has drafted does not tell which history it follows.
TEST_F(VoidResumption, IsNotReplacedInSilenceByAPageThatIsFetched) {
  order::Page page = order::parse_page(network_.roster->network, order_at(0).resumption).value();
  page.last.slot = {};
  resume_again(encode(page));
  books_[3].position.digest = {};
  EXPECT_TRUE(network_.run_until([&] { return absl::IsFailedPrecondition(read(3, books_[3])); }));
}

TEST_F(OneOrder, KeepsEachCutThatWasReadThroughALossOfPower) {
  network_.start_all();
  for (std::size_t node = 0; node < 4; ++node) {
    pay({0}, 1);
    ASSERT_TRUE(
        network_.run_until([&] { return read(node, books_[node]).ok() && books_[node].all() == saved_; }));
    network_.lose_power(node);
    network_.start(node);
    EXPECT_EQ(order_at(node).cut, books_[node].position.cut);
    ASSERT_TRUE(network_.run_until_serving(node));
  }
}

TEST_F(OneOrder, NeedsNoFormerVoterAfterAChangeInAQuietSpell) {
  may_have_empty_cuts_ = true;
  network_.start_all();
  ledger::Roster next = *network_.roster;
  next.members.push_back(test_member(4));
  next.members[0].voter = false;
  put_in_force(next);
  network_.add_node();
  network_.start(4);
  ASSERT_TRUE(network_.run_until_serving(4));
  network_.run(30s);
  for (const std::size_t node : {0, 2}) network_.kill(node);  // m2 would open the term that m0 has entered
  pay({1}, 1);
  expect_one_order({1, 3, 4});
}

TEST_F(OneOrder, ForwardsNoBatchWhileItsReceiptIsUnwritten) {
  network_.start_all();
  pay({1}, 3);
  network_.node(0).keeps_holds = true;
  custody::Outcome held = network_.submit(0, network_.batch(0, 1, "a"));
  pay({1}, 50);
  EXPECT_EQ(*network_.read(1, 0), Payloads{});
  held = custody::Refusal{};
  EXPECT_TRUE(network_.run_until_read({0, 1, 2}, 0, {"a"}));
}

TEST_F(OneOrder, LetsAFarVoterLeaveWhileOthersSave) {
  network_.start_all();
  network_.make_late(3);
  pay({0}, 200);
  ledger::Roster next = *network_.roster;
  next.members[3].leaving = true;
  put_in_force(next);
  for (int rounds = 0; rounds < 1000 && !network_.status(0).streams[3].handed_over; ++rounds) pay({0}, 1);
  EXPECT_TRUE(network_.status(0).streams[3].handed_over);
}

TEST_F(OneOrder, LeavesACertifiedTipHeldThoughLaterBlocksWithoutBatchesAreTrimmed) {
  network_.set_retention(5s);
  network_.start_all();
  pay({1}, 1);
  const ledger::Tip certified = network_.status(1).streams.at(1).tip;
  while (network_.status(2).streams.at(1).retained.begin <= certified.offset) pay({0}, 10);
  const auto missing = network_[2].inventory()->missing({{member_at(1), certified}});
  ASSERT_EQ(missing.status(), absl::OkStatus());
  EXPECT_TRUE(missing->empty());
}

TEST_F(OneOrder, TellsAReaderAtANodeThatIsCutOff) {
  network_.start_all();
  const auto subscription = network_[1].subscribe_in_order({}, [] {});
  network_.isolate({1});
  network_.run(20s);
  EXPECT_THAT(subscription->read(1000).value().waiting.value_or(""), testing::HasSubstr("no quorum"));
  network_.heal();
  network_.run(20s);
  EXPECT_EQ(subscription->read(1000).value().waiting, "");
}

TEST_F(OneOrder, SaysWhyItStands) {
  network_.start_all();
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  const auto subscription = network_[1].subscribe_in_order({}, [] {});
  pay({0}, 3);
  network_.run(20s);
  const custody::OrderStatus stuck = network_.status(1).order.value();
  EXPECT_EQ(stuck.unordered_batches, 3);
  EXPECT_GT(stuck.behind, 15s);
  EXPECT_THAT(network_.status(1).detail, testing::HasSubstr("the order waits: the voters have not agreed"));
  EXPECT_EQ(subscription->read(1000).value().waiting, stuck.waiting);

  network_.passes = [](auto...) { return true; };
  expect_one_order({0, 1});
  EXPECT_EQ(subscription->read(1000).value().waiting, "");
  EXPECT_EQ(network_.status(1).order.value().behind, 0s);
}

TEST_F(OneOrder, HoldsBackTrimmingWhileItStands) {
  network_.set_retention(5s);
  network_.start_all();
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::Echo>(datagram); };
  pay({0, 1, 2, 3}, 20);
  network_.run(40s);
  for (std::size_t node = 0; node < 4; ++node) network_.lose_power(node);
  network_.passes = [](auto...) { return true; };
  network_.start_all();
  expect_one_order({0, 1, 2, 3});
}

TEST_F(OneOrder, RefusesAPositionOfAnotherHistory) {
  network_.start_all();
  pay({0}, 1);
  expect_one_order({0});
  books_[0].position.digest[0] ^= 1;
  EXPECT_TRUE(absl::IsFailedPrecondition(read(0, books_[0])));
}

TEST_F(OneOrder, WakesAReaderThatWaits) {
  network_.start_all();
  bool is_awake = false;
  const auto subscription = network_[1].subscribe_in_order({}, [&] { is_awake = true; });
  ASSERT_TRUE(subscription->read(1000).value().empty());
  pay({0}, 1);
  do {
    ASSERT_TRUE(network_.run_until([&] { return is_awake; }));
    is_awake = false;
  } while (subscription->read(1000).value().empty());
}

// Member 3 is suspended, and only it gets the last blocks of member 5, which does not vote. They are replaced
// and trimmed while it is cut off. A consumer keeps the voters' streams.
class OrphansBelowAFloor : public OneOrder {
 protected:
  OrphansBelowAFloor() : OneOrder{6} {
    ledger::Roster first = *network_.roster;
    first.retention = 5s;
    first.members[3].suspended = true;
    first.members[5].voter = false;
    network_.found(first);
  }
};

TEST_F(OrphansBelowAFloor, CountInNoCut) {
  network_.start_all();
  pay({0, 1, 2, 3, 4, 5}, 1);
  expect_one_order({0, 3});
  ledger::Cursor voters;
  for (std::size_t origin = 0; origin < 5; ++origin) voters.positions[member_at(origin)] = {};
  network_[0].commit(
      "audit", voters, [](absl::Status) {}, network_.now, custody::Scope::kNamedStreams);
  network_.run(3s);

  network_.isolate({3, 5});
  for (int number = 100; number < 106; number += 2) {
    network_.offer(5, network_.batch(5, number, "orphan"));
    network_.save(5, number + 1, "in the same block");
  }
  network_.run(500ms);
  network_.wipe(5);
  network_.isolate({3});
  network_.start(5);
  ASSERT_TRUE(network_.run_until_serving(5));
  for (int round = 0; round < 8; ++round) {
    pay({5}, 1);
    expect_one_order({0});
  }
  ASSERT_TRUE(network_.run_until([&] {
    return std::ranges::all_of(Members{0, 1, 2, 4, 5}, [&](std::size_t node) {
      return network_.status(node).streams.at(5).first_sequence == 10;
    });
  }));

  network_.kill(5);  // so its stream ends at the floor
  // It works the cuts out before it hears of the voters'.
  network_.passes = [](auto, auto, ByteView datagram) { return !carries<custody::CutReply>(datagram); };
  network_.heal();
  network_.run(30s);
  ASSERT_EQ(network_.status(3).streams.at(5).first_sequence, 10);
  for (std::uint64_t cut = 1; cut <= network_.status(3).order.value().cut; ++cut)
    EXPECT_EQ(network_[3].cursor_after_cut(cut), network_[0].cursor_after_cut(cut)) << "cut " << cut;
}

TEST(OrderOfANetworkThatRuns, DoesNotBeginAtBatchesThatAreTrimmed) {
  TestNetwork network{4};
  network.set_retention(5s);
  network.start_all();
  network.save(0, 1, "old");
  ASSERT_TRUE(network.run_until([&] { return network.status(1).streams.at(0).floor.height > 0; }));
  ledger::Roster late = *network.roster;
  late.order_from.emplace();
  network.enact(late);
  late.commit.reset();
  EXPECT_TRUE(
      absl::IsFailedPrecondition(network[1].set_roster(std::make_shared<ledger::Roster>(late), network.now)));
}

}  // namespace
}  // namespace tallyrun::engine
