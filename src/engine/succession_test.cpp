// The governors sign, and the voters decide.
#include <gmock/gmock.h>

#include "engine/test_network.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_codec.h"

namespace tallyrun::engine {
namespace {

using ledger::Roster;
using testing::HasSubstr;
using Shared = std::shared_ptr<const Roster>;
using Edit = std::function<void(Roster&)>;
using Answer = std::shared_ptr<std::optional<absl::Status>>;

Shared successor(Shared parent, const Edit& edit) {
  Roster child = ledger::child_of(std::move(parent));
  edit(child);
  child.fit_voters();
  child.sign(test_key(0, kGovernorKey));
  for (const std::string& name : approval_of(child).members_missing)
    child.sign(test_key_of(*child.find(name)));
  return std::make_shared<const Roster>(std::move(child));
}

Edit weighing(double weight) {
  return [=](Roster& roster) { roster.members[0].weight = weight; };
}

Edit removing(const Members& members, std::optional<ledger::StreamEnd> end = {},
              bool as_last_resort = false) {
  return [=](Roster& roster) {
    for (const std::size_t member : members) {
      roster.members.erase(std::ranges::find(
          roster.members, roster.former_members.emplace_back(*roster.find(member_at(member)))));
      roster.former_members.back().end = end;
    }
    roster.version += as_last_resort ? 1 : 0;
  };
}

bool has_precommit(ByteView datagram) {
  return std::ranges::any_of(messages_in(datagram), [](const custody::Message& message) {
    const auto* word = std::get_if<quorum::BallotWord>(&message);
    return word != nullptr && word->precommit;
  });
}

bool has_votes(ByteView datagram) {
  for (Reader in{datagram}; in.left() > 0;) {
    const multicast::Frame frame = multicast::read_frame(in).value();
    const auto* envelope = std::get_if<multicast::ControlMessage>(&frame);
    if (envelope && envelope->kind == multicast::ControlMessage::Kind::kVotes) return true;
  }
  return false;
}

class Succession : public testing::Test {
 protected:
  explicit Succession(std::size_t size = 4) : network{size} {}

  Answer apply(std::size_t node, Shared roster) {
    const auto answer = std::make_shared<std::optional<absl::Status>>();
    network[node].apply_roster(
        std::move(roster), [answer](absl::Status it) { *answer = std::move(it); }, network.now);
    network.node(node).has_news = true;
    return answer;
  }
  absl::Status await(const Answer& answer) {
    EXPECT_TRUE(network.run_until([&] { return answer->has_value(); }));
    return answer->value_or(absl::UnknownError("no answer"));
  }
  bool follow(const Members& members, const Shared& roster) {
    const auto follows = [&](std::size_t it) { return network[it].roster()->digest() == roster->digest(); };
    return network.run_until([&] { return std::ranges::all_of(members, follows); });
  }

  TestNetwork network;
  const Shared first = network.roster, one = successor(first, weighing(2)),
               other = successor(first, weighing(3));
  const Members all{0, 1, 2, 3};
};

TEST_F(Succession, TakesAFewRoundTripsAndLeavesAProof) {
  network.polls_only_when_due = true;
  network.start_all();
  const Instant began = network.now;
  ASSERT_EQ(await(apply(0, one)), absl::OkStatus());
  ASSERT_TRUE(follow(all, one));
  EXPECT_LT(network.now - began, 300ms);
  const Shared parsed = ledger::parse_roster(encode(*network[3].roster())).value();
  EXPECT_EQ(enacted_part(parsed, ledger::Source::kPeer)->digest(), one->digest());
}

TEST_F(Succession, LetsNoProducerOfALosingRivalSignUnderAnIdThatGoesToAnotherKey) {
  const auto admitting = [&](std::size_t key) {
    return successor(first, [=](Roster& roster) {
      roster.members[0].producers.push_back({ledger::ProducerId{1}, "new", test_key(key).public_key(), 2});
    });
  };
  const auto signed_by = [&](std::size_t key, std::string payload) {
    ledger::Batch batch = network.batch(0, 1, std::move(payload));
    batch.producer = ledger::ProducerId{1};
    return sign_batch(first->network, member_at(0), batch, test_key(key)).batch;
  };
  network.start_all();
  network.isolate({0});
  apply(0, admitting(8));
  network.run(1s);
  EXPECT_TRUE(network.refusal(0, signed_by(8, "void")));
  network.save(0, 1, "a");
  ASSERT_EQ(await(apply(1, admitting(9))), absl::OkStatus());
  network.heal();
  ASSERT_TRUE(follow(all, admitting(9)));
  EXPECT_FALSE(network.refusal(0, signed_by(9, "b")));
  EXPECT_TRUE(network.run_until_committed(all, 0, {"a", "b"}));
}

TEST_F(Succession, HaltsAStreamThatHasGoneOnWithoutTheFloorOfALastResort) {
  network.start_all();
  network.isolate({0, 3});
  for (const std::uint64_t number : {1, 2}) network.save(0, number, "lost");
  ASSERT_TRUE(network.run_until_read({3}, 0, {"lost", "lost"}));
  const Shared resort = successor(first, [&](Roster& roster) {
    roster.members[0].floor = encode(network[3].checkpoint(member_at(0), /*at_end=*/true).value());
    roster.retention = 1s;
    ++roster.version;
  });
  network.wipe(0);
  network.isolate({3});
  network.run(1s);
  network.start(0);
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 3, "paid");
  ASSERT_TRUE(network.run_until_committed({1}, 0, {"paid"}));
  network.passes = [](std::size_t, std::size_t to, ByteView it) { return to != 3 || !has_votes(it); };
  network.heal();
  ASSERT_TRUE(network.run_until_read({3}, 0, {"paid"}));
  ASSERT_EQ(network.read_committed(3, 0), Payloads{});

  network.isolate({3});
  apply(3, resort);
  network.run(20s);
  EXPECT_TRUE(network.status(3).streams[0].forked);
  EXPECT_GT(network.status(3).streams[0].tip.next_sequence, 1);
}

TEST_F(Succession, CommitsSeveralVersionsInTurn) {
  network.start_all();
  const Shared third = successor(successor(one, removing({3})), weighing(4));
  ASSERT_EQ(await(apply(1, third)), absl::OkStatus());
  EXPECT_TRUE(follow(all, third));
}

TEST_F(Succession, ChoosesOneOfTwoRivalsThatSplitTheVotersAndTellsTheLoser) {
  network.start_all();
  const std::vector<Answer> answers{apply(0, one), apply(1, one), apply(2, other), apply(3, other)};
  const bool has_one_won = await(answers[0]).ok();
  ASSERT_TRUE(follow(all, has_one_won ? one : other));
  for (const std::size_t member : all) {
    const absl::Status status = await(answers[member]);
    EXPECT_EQ(status.code(),
              (member < 2) == has_one_won ? absl::StatusCode::kOk : absl::StatusCode::kAborted);
    EXPECT_FALSE(network.status(member).roster_conflict);
  }
  EXPECT_THAT(std::string{await(answers[has_one_won ? 2 : 0]).message()},
              HasSubstr(has_one_won ? "weight changes from 1 to 2" : "weight changes from 1 to 3"));
}

TEST_F(Succession, LetsNeitherSideOfAPartitionRemoveTheOther) {
  network.start_all();
  network.isolate({0, 1});
  const ledger::StreamEnd erased{.trimmed = true};
  const Shared left = successor(first, removing({2, 3}, erased)),
               right = successor(first, removing({0, 1}, erased));
  for (const Answer& answer : {apply(0, left), apply(2, right)})
    EXPECT_THAT(await(answer).ToString(), testing::ContainsRegex("UNAVAILABLE.*does not hear m[02], m[13]"));
  network.run(20s);
  ASSERT_TRUE(follow(all, first));
  network.heal();
  ASSERT_TRUE(network.run_until([&] { return network[0].roster()->version == 2; }));
  EXPECT_TRUE(follow(all, network[0].roster()));
}

TEST_F(Succession, GoesOnAfterEveryVoterHasLostPower) {
  network.start_all();
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !has_precommit(datagram); };
  apply(0, one);
  network.run(500ms);
  for (const std::size_t member : all) network.lose_power(member);
  network.run(1s);
  network.passes = [](auto...) { return true; };
  network.roster = other;
  network.start_all();
  EXPECT_TRUE(follow(all, one)) << "it was locked";
}

TEST_F(Succession, NeedsNoStreamOfAVoterThatHasLostItsDisk) {
  network.start_all();
  for (const std::size_t member : all) {
    network.save(member, 1, "a");
    ASSERT_TRUE(network.run_until_committed(all, member, {"a"}));
  }
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !carries_chunk(datagram); };
  for (const std::size_t member : {2, 3}) network.wipe(member), network.start(member);
  EXPECT_EQ(await(apply(0, one)), absl::OkStatus());
  EXPECT_TRUE(std::ranges::none_of(network.status(3).streams, &custody::StreamStatus::current));
}

TEST_F(Succession, GoesOnOnFullDisks) {
  network.start_all();
  network.run(2s);
  for (const std::size_t member : all)
    network.node(member).disk.set_capacity(network.node(member).disk.used_bytes());
  EXPECT_EQ(await(apply(0, successor(one, weighing(4)))), absl::OkStatus());
}

TEST_F(Succession, OfAnEarlierReleaseIsConfirmedAndThenReachesAMemberThatWasAway) {
  const Shared overruling = successor(one, [](Roster& it) { ++it.version; });
  network.roster = successor(overruling, [](Roster& it) { it.predates_votes = true; });
  for (const std::size_t member : {0, 1, 2}) network.start(member);
  const Shared newest = std::exchange(network.roster, first);
  network.start(3);
  ASSERT_TRUE(follow(all, newest));
  EXPECT_EQ(await(apply(3, successor(newest, weighing(4)))), absl::OkStatus());
}

TEST_F(Succession, AsALastResortSpreadsOnlyOnceAQuorumOfItsVotersHasInstalledIt) {
  network.start_all();
  network.save(0, 1, "a");
  ASSERT_TRUE(network.run_until_committed(all, 0, {"a"}));
  for (const std::size_t member : {2, 3}) network.kill(member);
  const Shared rescue = successor(first, removing({2, 3}, {}, /*as_last_resort=*/true));
  ASSERT_EQ(await(apply(0, rescue)), absl::OkStatus());
  network.run(20s);
  EXPECT_EQ(network[1].roster()->version, 1);
  ASSERT_EQ(await(apply(1, rescue)), absl::OkStatus());
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 2, "b");
  EXPECT_TRUE(network.run_until_committed({0, 1}, 0, {"a", "b"}));
  network.start(2);
  EXPECT_TRUE(follow({2}, rescue));
  EXPECT_EQ(await(apply(1, successor(rescue, weighing(4)))), absl::OkStatus());
}

TEST_F(Succession, AsALastResortDropsANewcomerThatNeverStartsThoughAnotherVoterIsDown) {
  network.start_all();
  network.kill(3);
  const Shared grown = successor(first, [](Roster& it) { it.members.push_back(test_member(4)); });
  ASSERT_EQ(await(apply(0, grown)), absl::OkStatus());
  for (const std::size_t member : {0, 1, 2})
    ASSERT_EQ(await(apply(member, successor(grown, removing({4}, {}, true)))), absl::OkStatus());
  ASSERT_TRUE(network.run_until([&] { return !network.status(0).in_handover; }));
  ASSERT_TRUE(network.run_until_serving(0));
  network.save(0, 1, "a");
  EXPECT_TRUE(network.run_until_committed({0, 1, 2}, 0, {"a"}));
}

class TwoLastResorts : public Succession, public testing::WithParamInterface<int> {};

TEST_P(TwoLastResorts, ThatRemoveEachOtherAreReportedEverywhereAlsoAfterARestart) {
  network.start_all();
  network.isolate({0, 1});
  const auto end =
      GetParam() > 0 ? std::optional{ledger::StreamEnd{.trimmed = GetParam() > 1}} : std::nullopt;
  for (const std::size_t member : all)
    apply(member, successor(first, removing(member < 2 ? Members{2, 3} : Members{0, 1}, end, true)));
  network.run(20s);
  network.heal();
  const auto reports = [&](std::size_t member) { return network.status(member).roster_conflict; };
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_TRUE(network.run_until([&] { return std::ranges::all_of(all, reports); }));
    network.kill(1);
    network.start(1);
  }
}

INSTANTIATE_TEST_SUITE_P(WithOpenClosedAndErasedStreams, TwoLastResorts, testing::Range(0, 3));

// m0 and m1 have taken a needless last resort.
class ASplit : public Succession {
 protected:
  ASplit() : Succession{6} {}

  void split(const Shared& winner) {
    network.start_all();
    network.isolate({0, 1});
    for (const std::size_t member : {0, 1}) apply(member, successor(first, removing(winners, {}, true)));
    ASSERT_EQ(await(apply(2, winner)), absl::OkStatus());
    network.run(20s);
    network.heal();
    ASSERT_TRUE(network.run_until([&] { return reporters() == winners.size(); }));
    network.roster = network[2].roster();
  }
  void give_up(std::size_t member) {
    network.wipe(member);
    network.start(member);
  }
  std::size_t reporters() {
    return std::ranges::count_if(winners, [&](std::size_t it) { return network.status(it).roster_conflict; });
  }
  bool reports_lapse() {
    const Instant until = network.now + 60s;
    while (network.now < until && reporters() == winners.size()) network.run(100ms);
    return reporters() < winners.size();
  }

  const Members winners{2, 3, 4, 5};
};

TEST_F(ASplit, IsReportedUntilTheLastMemberOfOneSideHasJoinedTheOther) {
  split(one);
  give_up(0);
  EXPECT_FALSE(reports_lapse());
  network.isolate({1});
  EXPECT_FALSE(reports_lapse()) << "out of reach, it may go on";
  give_up(1);
  network.heal();
  EXPECT_TRUE(network.run_until([&] { return reporters() == 0; }));
}

TEST_F(ASplit, IsReportedWhileARemovedMemberGoesOnWithTheOtherSide) {
  split(successor(first, removing({1})));
  give_up(0);
  EXPECT_FALSE(reports_lapse());
  network.kill(1);
  EXPECT_TRUE(network.run_until([&] { return reporters() == 0; }));
  network.start(1);
  EXPECT_TRUE(network.run_until([&] { return reporters() > 0; }));
}

class SuccessionOfThree : public Succession {
 protected:
  SuccessionOfThree() : Succession{3} {}
};

// The two that are left would be a quorum.
TEST_F(SuccessionOfThree, IsNotUndoneByAVoterWhoseDiskHasGoneBack) {
  network.start_all();
  network.run(2s);
  const auto backup = network.node(1).disk.snapshot();
  network.isolate({2});
  ASSERT_EQ(await(apply(0, one)), absl::OkStatus());
  network.run(1s);
  network.kill(1);
  network.run(1s);
  network.isolate({0});
  for (const bool is_empty : {false, true}) {
    is_empty ? network.wipe(1) : network.rewind(1, *backup);
    network.node(1).slate.clear();
    network.start(1);
    apply(2, other);
    network.run(20s);
    ASSERT_TRUE(follow({1, 2}, first));
  }
  network.heal();
  EXPECT_TRUE(follow({0, 1, 2}, one));
}

// For all that the others know, m0 has both precommits.
TEST_F(SuccessionOfThree, KeepsALockThatAVoterHasLostWithItsDisk) {
  network.start_all();
  network.isolate({2});
  network.passes = [](std::size_t, std::size_t, ByteView datagram) { return !has_precommit(datagram); };
  apply(0, one);
  apply(2, other);
  network.run(500ms);
  network.wipe(1);
  network.passes = [](std::size_t from, std::size_t to, ByteView datagram) {
    const auto is_word = [](const auto& it) { return std::holds_alternative<quorum::BallotWord>(it); };
    return (from == 0 && to == 1) || std::ranges::none_of(messages_in(datagram), is_word);
  };
  network.heal();
  network.roster = other;
  network.start(1);
  ASSERT_TRUE(network.run_until_serving(1));
  network.kill(0);
  network.run(1s);
  network.passes = [](auto...) { return true; };
  EXPECT_TRUE(follow({1, 2}, one));
}

class SuccessionOfTen : public Succession, public testing::WithParamInterface<std::size_t> {
 protected:
  SuccessionOfTen() : Succession{10} {}
};

TEST_P(SuccessionOfTen, PassesOverDeadLeaders) {
  network.start_all();
  Members living;
  for (std::size_t member = 0; member < 10; ++member)
    member / 3 == GetParam() ? network.kill(member) : living.push_back(member);
  for (const std::size_t member : living) apply(member, member % 2 == 0 ? one : other);
  ASSERT_TRUE(network.run_until([&] { return network[9].roster()->version == 2; }));
  EXPECT_TRUE(follow(living, network[9].roster()));
}

INSTANTIATE_TEST_SUITE_P(ThreeInARow, SuccessionOfTen, testing::Values(0, 1, 2));

// m2 is cut off while a proposal is withdrawn, and is then given it in every way.
class Loser : public Succession, public testing::WithParamInterface<int> {};

TEST_P(Loser, ChangesNothingAtANodeThatHasNotHeardOfTheWinner) {
  network.start_all();
  network.save(1, 1, "a");
  ASSERT_TRUE(network.run_until_committed(all, 1, {"a"}));
  auto subscription = network[2].delivery().subscribe({{member_at(1)}}, [] {});
  const ledger::Tip end = network.status(2).streams.at(1).tip;
  network.isolate({2});
  network.save(1, 2, "b");
  const Bytes floor = encode(network[1].checkpoint(member_at(1), /*at_end=*/true).value());
  const ledger::Producer added{ledger::ProducerId{1}, "new", test_key(2, 9).public_key(), 2};
  const std::vector<Edit> edits{removing({1}),
                                removing({1}, {{end}}),
                                removing({1}, {{end, true}}),
                                removing({2}),
                                removing({0, 1, 3}),
                                [&](Roster& it) { it.members[1].floor = floor; },
                                [&](Roster& it) { it.members[2].producers.push_back(added); }};
  network.roster = successor(first, [&](Roster& it) { edits.at(GetParam())(it), it.retention = 1s; });
  ASSERT_EQ(await(apply(0, one)), absl::OkStatus());

  const Answer answer = apply(2, network.roster);
  const ledger::Batch batch{
      .producer = added.id, .producer_sequence = 1, .payload = Slice::adopt(std::string{"x"})};
  EXPECT_EQ(network.refusal(2, sign_batch(first->network, member_at(2), batch, test_key(2, 9)).batch),
            custody::Reason::kUnknownProducer);
  EXPECT_TRUE(absl::IsUnavailable(await(answer)));
  EXPECT_EQ(subscription->read(SIZE_MAX).value().runs.size(), 1);
  EXPECT_EQ(subscription->read(SIZE_MAX).status(), absl::OkStatus());
  subscription.reset();
  for (const bool is_wiped : {false, true}) {
    is_wiped ? network.wipe(2) : network.kill(2);
    network.start(2);
    network.run(10s);
    ASSERT_EQ(network[2].roster()->version, 1);
  }

  network.heal();
  ASSERT_TRUE(follow(all, one));
  EXPECT_TRUE(absl::IsAborted(await(apply(2, network.roster))));
  network.save(1, 3, "c");
  EXPECT_TRUE(network.run_until_committed(all, 1, {"a", "b", "c"}));
  EXPECT_TRUE(network.run_until_serving(2));
  for (const std::size_t member : all) EXPECT_FALSE(network.status(member).roster_conflict);
}

INSTANTIATE_TEST_SUITE_P(EachEdit, Loser, testing::Range(0, 7));

}  // namespace
}  // namespace tallyrun::engine
