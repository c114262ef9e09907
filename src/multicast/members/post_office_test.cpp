#include "multicast/members/post_office.h"

#include "multicast/test_context.h"

namespace tallyrun::multicast {
namespace {

const Bytes kText = block_of(100);

struct Member {
  Member(std::size_t members, MemberId self) : context{members, self} { office.on_group(); }

  TestContext context;
  PostOffice office{context};
};

// Ann and Carol reach each other only through Bob.
struct Courier {
  explicit Courier(std::size_t members = 4) : ann{members, kAnn}, bob{members, kBob}, carol{members, kCarol} {
    ann.context.meet(kBob, kStart);
    bob.context.meet(kCarol, kStart);
  }

  void hand_to_bob(bool urgent = false) {
    ann.office.send(kCarol, Post::Kind::kLetter, kText, urgent, kStart);
    EXPECT_FALSE(bob.office.on_post(kAnn, ann.context.take<Post>(kBob).at(0), kStart));
  }
  Post carried() {
    hand_to_bob();
    return bob.context.take<Post>(kCarol).at(0);
  }

  Member ann, bob, carol;
};

TEST(PostOffice, UsesNoCourierWhereDatagramsPass) {
  Courier network;
  network.ann.context.meet(kCarol, kStart);
  network.ann.office.send(kCarol, Post::Kind::kLetter, kText, false, kStart);
  EXPECT_EQ(network.ann.context.take<Post>(kCarol).at(0).route, Post::Route::kDirect);
  EXPECT_TRUE(network.ann.context.outbox.empty());
}

TEST(Courier, DeliversInTheAuthorsName) {
  Courier network;
  const auto delivery = network.carol.office.on_post(kBob, network.carried(), kStart);
  ASSERT_TRUE(delivery);
  EXPECT_EQ(delivery->author, kAnn);
  EXPECT_EQ(delivery->kind, Post::Kind::kLetter);
  EXPECT_EQ(copy_of(delivery->body), kText);
}

TEST(Courier, NeedNotBeAHubIfTheAuthorIsOneAndReachesNoOther) {
  Courier network{200};
  network.ann.context.report.terms.emplace();
  network.ann.context.peer(kBob).report.terms.reset();
  network.ann.office.send(kCarol, Post::Kind::kLetter, kText, false, kStart);
  EXPECT_EQ(network.ann.context.take<Post>(kBob).size(), 1);
}

TEST(Courier, IsNowAndThenNoHubIfTheHubsBringNoAnswer) {
  Courier network{200};
  network.ann.context.report.terms.emplace();
  network.ann.context.meet(kDave, kStart);
  network.ann.context.peer(kDave).report.terms.reset();
  for (int post = 0; post < 100; ++post)
    network.ann.office.send(kCarol, Post::Kind::kLetter, kText, false, kStart);
  const std::size_t by_dave = network.ann.context.take<Post>(kDave).size();
  EXPECT_GT(by_dave, 0);
  EXPECT_LT(by_dave, 25);
}

// Or it would not find that it is stranded, and never come to talk with that very courier.
TEST(Courier, MustBeAHubIfTheAuthorIsNone) {
  Courier network;
  ASSERT_TRUE(network.carol.office.on_post(kBob, network.carried(), kStart));
  network.carol.context.meet(kBob, kStart);
  network.carol.context.peer(kBob).report.terms.reset();
  for (int post = 0; post < 10; ++post)
    network.carol.office.send(kAnn, Post::Kind::kLetter, kText, false, kStart);
  EXPECT_TRUE(network.carol.context.outbox.empty());
}

TEST(Courier, IsANewHubOnlyIfThereIsNoOther) {
  Courier network{200};
  network.ann.context.peer(kBob).report.meeting = true;
  network.hand_to_bob();
  network.ann.context.meet(kDave, kStart, 200ms);
  for (int post = 0; post < 10; ++post)
    network.ann.office.send(kCarol, Post::Kind::kLetter, kText, false, kStart);
  EXPECT_EQ(network.ann.context.take<Post>(kDave).size(), 10);
}

TEST(Courier, CannotAlterTheText) {
  Courier network;
  Post post = network.carried();
  for (std::size_t at = 0; at < kText.size(); ++at) {
    Bytes altered = kText;
    altered[at] ^= 1;
    post.body = altered;
    EXPECT_FALSE(network.carol.office.on_post(kBob, post, kStart));
  }
}

TEST(Courier, CannotAlterTheKindOrTheAuthor) {
  Courier network;
  const Post post = network.carried();
  Post as_heartbeat = post, as_daves = post;
  as_heartbeat.kind = Post::Kind::kHeartbeat;
  as_daves.far_end = kDave;
  EXPECT_FALSE(network.carol.office.on_post(kBob, as_heartbeat, kStart));
  EXPECT_FALSE(network.carol.office.on_post(kBob, as_daves, kStart));
}

TEST(Courier, CannotDeliverToAnotherOrBackToTheAuthor) {
  Courier network;
  Post post = network.carried();
  EXPECT_FALSE(Member(4, kDave).office.on_post(kBob, post, kStart));
  post.far_end = kCarol;
  EXPECT_FALSE(network.ann.office.on_post(kBob, post, kStart));
}

TEST(Courier, InALargeNetworkHoldsNoMoreThanADatagramForAnAddressee) {
  Courier network{200};
  for (int post = 0; post < 12; ++post) network.hand_to_bob();
  EXPECT_TRUE(network.bob.context.outbox.empty());
  network.hand_to_bob();
  EXPECT_EQ(network.bob.context.take<Post>(kCarol).size(), 12);
}

TEST(Courier, InALargeNetworkHandsOverWhatIsUrgentAtOnceAndBundlesWhatFollows) {
  Courier network{200};
  network.bob.context.timing.heartbeat = 5s;
  network.hand_to_bob(/*urgent=*/true);
  network.bob.office.poll(kStart);
  EXPECT_EQ(network.bob.context.take<Post>(kCarol).size(), 1);
  EXPECT_EQ(network.bob.office.next_deadline(), kNever);

  for (int post = 0; post < 3; ++post) {
    network.hand_to_bob(/*urgent=*/true);
    network.bob.office.poll(kStart);
  }
  EXPECT_EQ(network.bob.office.next_deadline(), kStart + 60ms);
  network.bob.office.poll(kStart + 60ms);
  EXPECT_EQ(network.bob.context.take<Post>(kCarol).size(), 3);
}

TEST(PostOffice, WritesToAHubThatHasFallenSilentOnlyThroughAnother) {
  Member ann{200, kAnn};
  const Instant now = kStart + 3 * ann.context.timing.heartbeat;
  ann.context.meet(kCarol, kStart);
  ann.context.meet(kBob, now);
  ann.office.send(kCarol, Post::Kind::kLetter, kText, false, now);
  EXPECT_TRUE(ann.context.take<Post>(kCarol).empty());
  EXPECT_EQ(ann.context.take<Post>(kBob).size(), 1);
}

}  // namespace
}  // namespace tallyrun::multicast
