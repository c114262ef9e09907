#include "multicast/members/control_router.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

const Bytes kText = block_of(100);

struct Member {
  Member(std::size_t members, MemberId self) : context{members, self} { router.on_group(); }

  TestContext context;
  ControlRouter router{context, context.outbox, context.conduct, context.random};
};

// Ann and Carol reach each other only through Bob.
struct Forwarder {
  explicit Forwarder(std::size_t members = 4)
      : ann{members, kAnn}, bob{members, kBob}, carol{members, kCarol} {
    ann.context.meet(kBob, kStart);
    bob.context.meet(kCarol, kStart);
  }

  void hand_to_bob(bool urgent = false) {
    ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, urgent, kStart);
    EXPECT_FALSE(bob.router.on_message(kAnn, ann.context.take<ControlMessage>(kBob).at(0), kStart));
  }
  ControlMessage carried() {
    hand_to_bob();
    return bob.context.take<ControlMessage>(kCarol).at(0);
  }

  Member ann, bob, carol;
};

TEST(ControlRouter, UsesNoForwarderWhereDatagramsPass) {
  Forwarder network;
  network.ann.context.meet(kCarol, kStart);
  network.ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, false, kStart);
  EXPECT_EQ(network.ann.context.take<ControlMessage>(kCarol).at(0).route, ControlMessage::Route::kDirect);
  EXPECT_TRUE(network.ann.context.outbox.control.empty());
}

TEST(Forwarder, DeliversInTheAuthorsName) {
  Forwarder network;
  const auto delivery = network.carol.router.on_message(kBob, network.carried(), kStart);
  ASSERT_TRUE(delivery);
  EXPECT_EQ(delivery->author, kAnn);
  EXPECT_EQ(delivery->kind, ControlMessage::Kind::kOneOff);
  EXPECT_EQ(copy_of(delivery->body), kText);
}

TEST(Forwarder, NeedNotBeAHubIfTheAuthorIsOneAndReachesNoOther) {
  Forwarder network{200};
  network.ann.context.report.terms.emplace();
  network.ann.context.peer(kBob).report.terms.reset();
  network.ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, false, kStart);
  EXPECT_EQ(network.ann.context.take<ControlMessage>(kBob).size(), 1);
}

TEST(Forwarder, IsNowAndThenNoHubIfTheHubsBringNoAnswer) {
  Forwarder network{200};
  network.ann.context.report.terms.emplace();
  network.ann.context.meet(kDave, kStart);
  network.ann.context.peer(kDave).report.terms.reset();
  for (int message = 0; message < 100; ++message)
    network.ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, false, kStart);
  const std::size_t by_dave = network.ann.context.take<ControlMessage>(kDave).size();
  EXPECT_GT(by_dave, 0);
  EXPECT_LT(by_dave, 25);
}

// Its nearest hub may be hostile, and a question and its answer must both get past that.
TEST(Forwarder, OfOneOffsIsOftenTheHubThatBringsTheAddresseesWords) {
  Forwarder network{200};
  network.ann.context.meet(kDave, kStart);
  network.ann.context.meet(kCarol, kStart);
  network.ann.context.peer(kCarol).report.terms.reset();
  network.ann.context.peer(kCarol).hears_us = true;
  network.ann.context.report.terms.reset();
  ControlMessage word{.route = ControlMessage::Route::kFromForwarder, .far_end = kCarol, .body = kText};
  word.tag = tag_of(kCarol, word, network.ann.context.group.pair_key(kCarol));
  ASSERT_TRUE(network.ann.router.on_message(kDave, word, kStart));
  for (int message = 0; message < 100; ++message)
    network.ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, false, kStart + message * 1us);
  EXPECT_GT(network.ann.context.take<ControlMessage>(kDave).size(), 30);
}

// Or it would not find that it is stranded, and never come to talk with that very forwarder.
TEST(Forwarder, MustBeAHubIfTheAuthorIsNone) {
  Forwarder network;
  ASSERT_TRUE(network.carol.router.on_message(kBob, network.carried(), kStart));
  network.carol.context.meet(kBob, kStart);
  network.carol.context.peer(kBob).report.terms.reset();
  for (int message = 0; message < 10; ++message)
    network.carol.router.send(kAnn, ControlMessage::Kind::kOneOff, kText, false, kStart);
  EXPECT_TRUE(network.carol.context.outbox.control.empty());
}

TEST(Forwarder, IsANewHubOnlyIfThereIsNoOther) {
  Forwarder network{200};
  network.ann.context.peer(kBob).report.meeting = true;
  network.hand_to_bob();
  network.ann.context.meet(kDave, kStart, 200ms);
  for (int message = 0; message < 10; ++message)
    network.ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, false, kStart);
  EXPECT_EQ(network.ann.context.take<ControlMessage>(kDave).size(), 10);
}

TEST(Forwarder, IsNotTheOnlyWayWhileEitherEndIsOverdue) {
  const auto copies = [](bool author_is_overdue, bool addressee_is_overdue) {
    Forwarder network{200};
    TestContext& ann = network.ann.context;
    ann.meet(kDave, kStart);
    ann.report.overdue = author_is_overdue;
    if (addressee_is_overdue) network.ann.router.on_overdue(kCarol, kStart);
    ann.peer(kCarol).reported = kStart;
    ann.peer(kCarol).hears_us = true;
    network.ann.router.send(kCarol, ControlMessage::Kind::kHeartbeat, kText, false, kStart);
    return ann.outbox.control.size();
  };
  EXPECT_EQ(copies(false, false), 1);
  EXPECT_EQ(copies(true, false), 2);
  EXPECT_EQ(copies(false, true), 2);
}

// Each stranger costs an exchange of keys, and a liar can ask every member to try every other.
TEST(Forwarder, TriesOneNewStrangerInAHeartbeatForAMemberThatSaysItIsOverdue) {
  Member bob{200, kBob};
  TestContext& context = bob.context;
  context.report.terms.reset();
  const auto tried_for = [&](MemberId author, std::size_t first, Instant now) {
    context.meet(author, now);
    context.peer(author).report.overdue = true;
    std::size_t tried = 0;
    for (std::size_t index = first; index < 200; ++index) {
      const MemberId to = member_at(index);
      context.peer(to).reported = now;
      context.peer(to).report.terms.reset();
      bob.router.on_message(
          author, {.route = ControlMessage::Route::kToForwarder, .far_end = to, .body = kText}, now);
      tried += context.take<ControlMessage>(to).size();
    }
    return tried;
  };
  EXPECT_EQ(tried_for(kAnn, 100, kStart), 1);
  EXPECT_EQ(tried_for(kCarol, 150, kStart), 1) << "another member has its own turn";
  EXPECT_EQ(tried_for(kAnn, 100, kStart + context.timing.heartbeat), 3) << "those two again, and a new one";
}

TEST(Forwarder, CannotAlterTheText) {
  Forwarder network;
  ControlMessage message = network.carried();
  for (std::size_t at = 0; at < kText.size(); ++at) {
    Bytes altered = kText;
    altered[at] ^= 1;
    message.body = altered;
    EXPECT_FALSE(network.carol.router.on_message(kBob, message, kStart));
  }
}

TEST(Forwarder, MayReorderOneOffsButNeitherRepeatNorRenumberThem) {
  Forwarder network;
  ControlMessage first = network.carried(), second = network.carried();
  first.body = kText;
  const auto is_taken = [&](const ControlMessage& it) {
    return network.carol.router.on_message(kBob, it, kStart).has_value();
  };
  EXPECT_TRUE(is_taken(second) && is_taken(first));
  EXPECT_FALSE(is_taken(second) || is_taken(first));
  ++second.number;
  EXPECT_FALSE(is_taken(second));
}

TEST(Forwarder, CannotRepeatAOneOffOnceItsAuthorHasRestarted) {
  Forwarder network;
  ControlMessage old = network.carried();
  old.body = kText;
  ASSERT_TRUE(network.carol.router.on_message(kBob, old, kStart));
  network.ann.router.on_run(kAnn, 7);
  network.carol.router.on_run(kAnn, 7);
  EXPECT_FALSE(network.carol.router.on_message(kBob, old, kStart));
  EXPECT_TRUE(network.carol.router.on_message(kBob, network.carried(), kStart));
}

TEST(Forwarder, CannotAlterTheKindOrTheAuthor) {
  Forwarder network;
  const ControlMessage message = network.carried();
  ControlMessage as_heartbeat = message, as_daves = message;
  as_heartbeat.kind = ControlMessage::Kind::kHeartbeat;
  as_daves.far_end = kDave;
  EXPECT_FALSE(network.carol.router.on_message(kBob, as_heartbeat, kStart));
  EXPECT_FALSE(network.carol.router.on_message(kBob, as_daves, kStart));
}

TEST(Forwarder, CannotDeliverToAnotherOrBackToTheAuthor) {
  Forwarder network;
  ControlMessage message = network.carried();
  EXPECT_FALSE(Member(4, kDave).router.on_message(kBob, message, kStart));
  message.far_end = kCarol;
  EXPECT_FALSE(network.ann.router.on_message(kBob, message, kStart));
}

TEST(Forwarder, InALargeNetworkHoldsNoMoreThanADatagramForAnAddressee) {
  Forwarder network{200};
  for (int message = 0; message < 9; ++message) network.hand_to_bob();
  EXPECT_TRUE(network.bob.context.outbox.control.empty());
  network.hand_to_bob();
  EXPECT_EQ(network.bob.context.take<ControlMessage>(kCarol).size(), 9);
}

TEST(Forwarder, InALargeNetworkHandsOverWhatIsUrgentAtOnceAndBundlesWhatFollows) {
  Forwarder network{200};
  network.bob.context.timing.heartbeat = 5s;
  network.hand_to_bob(/*urgent=*/true);
  network.bob.router.poll(kStart);
  EXPECT_EQ(network.bob.context.take<ControlMessage>(kCarol).size(), 1);
  EXPECT_EQ(network.bob.router.next_deadline(), kNever);

  for (int message = 0; message < 3; ++message) {
    network.hand_to_bob(/*urgent=*/true);
    network.bob.router.poll(kStart);
  }
  EXPECT_EQ(network.bob.router.next_deadline(), kStart + 60ms);
  network.bob.router.poll(kStart + 60ms);
  EXPECT_EQ(network.bob.context.take<ControlMessage>(kCarol).size(), 3);
}

TEST(ControlRouter, WritesToAHubThatHasFallenSilentOnlyThroughAnother) {
  Member ann{200, kAnn};
  const Instant now = kStart + 3 * ann.context.timing.heartbeat;
  ann.context.meet(kCarol, kStart);
  ann.context.meet(kBob, now);
  ann.router.send(kCarol, ControlMessage::Kind::kOneOff, kText, false, now);
  EXPECT_TRUE(ann.context.take<ControlMessage>(kCarol).empty());
  EXPECT_EQ(ann.context.take<ControlMessage>(kBob).size(), 1);
}

}  // namespace
}  // namespace tallyrun::multicast
