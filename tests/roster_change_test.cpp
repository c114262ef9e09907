#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "ledger/roster_file.h"
#include "net/free_ports.h"
#include "node/proposal.h"
#include "node/text_file.h"
#include "rpc/convert.h"
#include "tests/under_load.h"

namespace tallyrun::tests {
namespace {

std::string free_address() { return fmt::format("127.0.0.1:{}", net::find_free_ports(1)->front()); }

// Returns the public half.
std::string make_key(const std::filesystem::path& file) {
  return tallyrun({"keygen", file}).output.substr(0, 64);
}

class RosterChange : public UnderLoad {
 protected:
  bool change(const std::vector<std::string>& arguments) {
    const Ran ran = network_.edit_roster(arguments);
    EXPECT_EQ(ran.exit_code, 0) << ran.output;
    return network_.publish_roster(0);
  }
  bool sees_directly(std::size_t member, std::size_t peer) {
    return eventually(
        [&] { return network_.api(member).status().value().members(static_cast<int>(peer)).direct(); });
  }
};

TEST_F(RosterChange, ANewMemberJoinsWithKeysOfItsOwn) {
  const std::filesystem::path home = network_.directory() / "newcomer";
  ASSERT_EQ(tallyrun({"member", "create", home, "--name", "newcomer", "--producer",
                      "desk=" + make_key(node::producer_key_file(home)), "--address", free_address(), "--api",
                      free_address()})
                .exit_code,
            0);
  ASSERT_TRUE(change({"add", home / "entry.toml"}));
  ASSERT_TRUE(load_->flows());

  std::filesystem::copy_file(network_.edited_roster(), home / "roster.toml");
  ASSERT_EQ(tallyrun({"member", "format", "--config", home / "node.toml"}).exit_code, 0);
  const std::size_t newcomer = network_.adopt("newcomer");
  network_.start(newcomer);
  ASSERT_TRUE(network_.becomes_ready(newcomer));
  load_->produce_at(newcomer, node::producer_key_file(home));
  load_->subscribe_at(newcomer);
  ASSERT_TRUE(load_->flows());
}

TEST_F(RosterChange, ARemovedMemberGetsNothingMoreAndItsStreamStaysReadable) {
  load_->stop_producing_at(3);
  ASSERT_TRUE(load_->flows());
  load_->stop_subscribing_at(3);
  ASSERT_TRUE(change({"remove", "node3"}));
  ASSERT_TRUE(load_->flows());

  const std::uint64_t latest = network_.api(0).status()->members(0).next_sequence();
  ASSERT_TRUE(load_->flows());
  EXPECT_FALSE(network_.api(3).fetch(MemberId{0}, latest).ok());
  EXPECT_TRUE(network_.api(1).fetch(MemberId{3}, ledger::kFirstSequence).ok());
}

TEST_F(RosterChange, AMemberLeavesWhileItSavesAndNoBatchWithAReceiptIsLost) {
  const std::vector<std::string> release{"release", "node3", "--node", network_.member(0).config.api_listen};
  EXPECT_THAT(network_.edit_roster(release).output, testing::HasSubstr("has not handed over"));
  load_->produce_until_halted_at(3);
  load_->stop_subscribing_at(3);
  ASSERT_TRUE(change({"leave", "node3"}));
  ASSERT_TRUE(eventually([&] { return network_.api(0).status()->members(3).handed_over(); }));
  ASSERT_TRUE(change(release));

  const auto status = [&] { return network_.api(3).status().value_or(v1::NodeStatus{}); };
  EXPECT_TRUE(eventually([&] { return status().state() == "removed"; }));
  EXPECT_FALSE(status().has_beyond_end());
  ASSERT_TRUE(load_->flows());
}

TEST_F(RosterChange, ALeaverStaysAndSavesAgainOnceItsLeaveIsCancelled) {
  const auto state = [&] { return network_.api(3).status().value_or(v1::NodeStatus{}).state(); };
  const auto is_handed_over = [&] { return network_.api(0).status()->members(3).handed_over(); };
  load_->stop_producing_at(3);
  ASSERT_TRUE(change({"leave", "node3"}));
  ASSERT_TRUE(eventually(is_handed_over));
  EXPECT_EQ(state(), "leaving");

  ASSERT_TRUE(change({"leave", "node3", "--cancel"}));
  ASSERT_TRUE(eventually([&] { return state() == "serving" && !is_handed_over(); })) << state();
  EXPECT_THAT(
      network_.edit_roster({"release", "node3", "--node", network_.member(0).config.api_listen}).output,
      testing::HasSubstr("has not handed over"));
  load_->produce_at(3, network_.member(3).producer_key);
  ASSERT_TRUE(load_->flows());
}

TEST_F(RosterChange, AMemberThatWasExpelledWhileItWasDownIsToldAtItsNextStart) {
  load_->stop_producing_at(3);
  ASSERT_TRUE(load_->flows());
  load_->stop_subscribing_at(3);
  network_.stop(3, SIGKILL);
  ASSERT_TRUE(change({"remove", "node3"}));
  // The second time, it starts as a former member.
  for (int start = 0; start < 2; ++start) {
    network_.start(3);
    EXPECT_TRUE(eventually([&] {
      return tallyrun({"status", "--node", network_.member(3).config.api_listen})
          .output.starts_with("node3: removed");
    }));
    EXPECT_EQ(network_.stop(3, SIGTERM), 0);
  }
}

TEST_F(RosterChange, ARemovedMembersStreamReachesAWipedMemberAndEndsWithoutAnOperator) {
  for (const std::size_t member : {2, 3}) load_->stop_producing_at(member);
  ASSERT_TRUE(load_->flows());
  load_->stop_subscribing_at(3);
  const std::string node0 = network_.member(0).config.api_listen;
  const std::uint64_t batches = network_.api(3).status()->members(3).next_sequence() - 1;
  EXPECT_NE(network_.edit_roster({"close", "node3", "--node", node0}).exit_code, 0);
  network_.stop(3, SIGKILL);
  ASSERT_TRUE(change({"remove", "node3"}));

  network_.stop(2, SIGKILL);
  std::filesystem::remove_all(network_.directory() / "node2" / "data");
  network_.start(2);
  load_->subscribe_at(2);
  ASSERT_TRUE(network_.becomes_ready(2));
  const Ran read =
      tallyrun({"tail", "--node", network_.member(2).config.api_listen, "--origin", "node3", "--json"});
  EXPECT_EQ(std::count(read.output.begin(), read.output.end(), '\n'), batches + 1);
  EXPECT_THAT(read.output, testing::HasSubstr(fmt::format("ended before batch {}", batches + 1)));
  ASSERT_TRUE(load_->flows());
}

class ExpelledMember : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network_.start_all());
    ASSERT_EQ(
        tallyrun({"submit", "--config", network_.member(3).config_file, "--wait", "all", "last"}).exit_code,
        0);
    ASSERT_EQ(network_.edit_roster({"remove", "node3"}).exit_code, 0);
    ASSERT_TRUE(network_.publish_roster(0));
    ASSERT_THAT(tail(),
                testing::AllOf(testing::HasSubstr("last"), testing::HasSubstr("ended before batch 2")));
  }
  std::string api_of(std::size_t member) const { return network_.member(member).config.api_listen; }
  std::string tail() const { return tallyrun({"tail", "--node", api_of(0), "--origin", "node3"}).output; }

  Network network_{4};
};

TEST_F(ExpelledMember, LearnsWhereItsStreamEndsAndHasNoSayInThat) {
  EXPECT_TRUE(
      eventually([&] { return network_.api(3).status()->detail().ends_with("after all that it saved"); }));
  EXPECT_THAT(network_.roster({"close", "node3", "--shorten", "--node", api_of(3)}).output,
              testing::HasSubstr("has no say"));
}

TEST_F(ExpelledMember, WhoseEndAllHaveLostIsNamedInTheStatusUntilTheGovernorsShortenItsStream) {
  for (const std::size_t member : {0, 1, 2, 3}) network_.stop(member, SIGTERM);
  for (const std::size_t member : {0, 1, 2}) {
    ASSERT_GT(std::filesystem::remove_all(network_.member(member).config.replicas), 0);
    network_.start(member);
  }
  ASSERT_TRUE(eventually([&] {
    return tallyrun({"status", "--node", api_of(0)}).output.find("Nobody supplies the end") !=
           std::string::npos;
  }));

  EXPECT_NE(network_.roster({"close", "node3", "--node", api_of(0)}).exit_code, 0);
  ASSERT_TRUE(eventually([&] {
    return network_.roster({"close", "node3", "--shorten", "--node", api_of(0)}).exit_code == 0;
  }));
  ASSERT_EQ(network_.roster({"sign", "--yes", "--key", network_.governor_key(2)}).exit_code, 0);
  ASSERT_EQ(network_.enact_proposal().exit_code, 0);
  ASSERT_TRUE(network_.publish_roster(0));
  EXPECT_THAT(tail(), testing::HasSubstr("ended before batch 1"));
}

// Its stream has outgrown what the others can store, and only trimming it would make room.
TEST(ExpelledMemberBesideFullDisks, HasItsStreamClosedOnlyOnTheWordThatTheRestIsGivenUp) {
  Network network{4};
  ASSERT_TRUE(network.start_all());
  const auto submit = [&](std::size_t member, const std::string& file) {
    return tallyrun({"submit", "--config", network.member(member).config_file, "--file", file}).exit_code ==
           0;
  };
  const rlimit limit{1 << 20, 1 << 20};
  for (const std::size_t member : {0, 1, 2})
    ASSERT_EQ(prlimit(network.process(member).id(), RLIMIT_FSIZE, &limit, nullptr), 0);
  const std::filesystem::path large = network.directory() / "large";
  ASSERT_TRUE(node::write_text_file(large, std::string(2 << 20, 'a')).ok());
  ASSERT_TRUE(submit(3, large));
  for (const std::size_t member : {0, 1, 2})
    ASSERT_TRUE(eventually([&] { return network.api(member).status()->replicas_unwritable(); }));
  ASSERT_EQ(network.edit_roster({"remove", "node3"}).exit_code, 0);
  ASSERT_TRUE(network.publish_roster(0));
  submit(0, network.edited_roster());
  ASSERT_TRUE(eventually([&] { return network.api(0).status()->state() == "not_replicated"; }));

  const std::string node0 = network.member(0).config.api_listen;
  EXPECT_THAT(network.roster({"close", "node3", "--trim", "--node", node0}).output,
              testing::HasSubstr("cannot store"));
  EXPECT_TRUE(eventually([&] {
    return network.roster({"close", "node3", "--trim", "--shorten", "--node", node0}).exit_code == 0;
  }));
}

TEST(Retirement, CostsNoBatchThoughTheNodeThatIsAskedCannotStoreTheStream) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  const std::string config = network.member(1).config_file, node0 = network.member(0).config.api_listen;
  ASSERT_EQ(
      tallyrun({"member", "rotate-key", "--config", config, "--proposal", network.proposal()}).exit_code, 0);
  ASSERT_EQ(network.enact_proposal().exit_code, 0);
  const rlimit limit{1 << 20, 1 << 20};
  ASSERT_EQ(prlimit(network.process(0).id(), RLIMIT_FSIZE, &limit, nullptr), 0);
  const std::filesystem::path large = network.directory() / "large";
  ASSERT_TRUE(node::write_text_file(large, std::string(2 << 20, 'a')).ok());
  ASSERT_EQ(tallyrun({"submit", "--config", config, "--wait", "majority", "--file", large}).exit_code, 0);
  ASSERT_TRUE(eventually([&] { return network.api(0).status()->replicas_unwritable(); }));
  ASSERT_TRUE(network.publish_roster(1));
  ASSERT_EQ(network.edit_roster({"retire-keys", "node1", "--node", node0}).exit_code, 0);
  ASSERT_TRUE(network.publish_roster(1));
  ASSERT_TRUE(eventually([&] { return !network.api(2).status()->members(1).frozen(); }));

  network.stop(0, SIGKILL);
  network.start(0);
  EXPECT_TRUE(eventually([&] { return network.api(0).fetch(MemberId{1}, 1).ok(); }));
}

TEST(LostRoster, IsNoReasonToDenyAMemberOrAProducer) {
  Network network{2};
  ASSERT_TRUE(network.start_all());
  const std::filesystem::path guest = network.directory() / "guest", key = network.directory() / "second.key";
  ASSERT_EQ(tallyrun({"member", "create", guest, "--name", "guest", "--address", free_address()}).exit_code,
            0);
  ASSERT_EQ(network.edit_roster({"add", guest / "entry.toml"}).exit_code, 0);
  ASSERT_EQ(network.edit_roster({"remove", "guest"}).exit_code, 0);
  ASSERT_EQ(network.edit_roster({"add-producer", "node0", "second", "--key", make_key(key)}).exit_code, 0);
  ASSERT_TRUE(network.publish_roster(0));

  network.process(1).signal(SIGSTOP);
  network.stop(0, SIGKILL);
  std::filesystem::remove_all(network.directory() / "node0" / "data");
  network.start(0);
  const client::Node wiped = client::Node::at({network.member(0).config.api_listen}, 500ms).value();
  ASSERT_TRUE(eventually([&] { return wiped.status().ok(); }));

  v1::SubscribeRequest request;
  request.add_origins(2);
  grpc::ClientContext context;
  EXPECT_EQ(v1::Delivery::Stub{wiped.channel()}.Subscribe(&context, request)->Finish().error_code(),
            grpc::UNAVAILABLE);
  EXPECT_FALSE(absl::IsPermissionDenied(client::Producer::open(wiped, *ledger::read_key_file(key)).status()));

  network.process(1).signal(SIGCONT);
  ASSERT_TRUE(network.becomes_ready(0));
  EXPECT_EQ(client::Producer::open(network.api(0), *ledger::read_key_file(key)).status(), absl::OkStatus());
}

TEST_F(RosterChange, AMemberMovesToAnotherAddress) {
  const std::string address = free_address();
  ASSERT_TRUE(change({"set", "node2", "--address", address}));
  ASSERT_TRUE(load_->flows());
  network_.configure(2, [&](node::Config& config) { config.listen = address; });
  EXPECT_EQ(network_.stop(2, SIGTERM), 0);
  network_.start(2);
  ASSERT_TRUE(load_->flows());
  EXPECT_TRUE(sees_directly(1, 2));
}

TEST_F(RosterChange, ANewWeightComesBySighupAndReachesAMemberThatWasAway) {
  network_.stop(3, SIGKILL);
  ASSERT_EQ(network_.edit_roster({"set", "node1", "--weight", "2.5"}).exit_code, 0);
  network_.configure(1, [&](node::Config& config) { config.roster = network_.edited_roster(); });
  network_.process(1).signal(SIGHUP);
  ASSERT_TRUE(eventually([&] { return network_.api(0).status()->roster_version() == 2; }));
  network_.stop(1, SIGKILL);

  network_.start(3);
  ASSERT_TRUE(network_.becomes_ready(3));
  EXPECT_TRUE(eventually([&] { return network_.api(3).status()->roster_version() == 2; }));
  network_.start(1);
  ASSERT_TRUE(load_->flows());
}

TEST_F(RosterChange, AMemberRotatesItsKeyAndItsOldBlocksStayVerifiable) {
  const std::string config = network_.member(1).config_file;
  ASSERT_EQ(
      tallyrun({"member", "rotate-key", "--config", config, "--proposal", network_.proposal()}).exit_code, 0);
  EXPECT_NE(tallyrun({"member", "finish-rotation", "--config", config}).exit_code, 0);
  ASSERT_EQ(network_.enact_proposal().exit_code, 0);
  ASSERT_TRUE(network_.publish_roster(0));
  ASSERT_TRUE(load_->flows());
  ASSERT_TRUE(change({"retire-keys", "node1", "--node", network_.member(0).config.api_listen}));
  ASSERT_TRUE(load_->flows());

  // A wiped member, with the first roster in its file, must verify blocks under both keys.
  load_->stop_producing_at(2);
  ASSERT_TRUE(load_->flows());
  network_.stop(2, SIGKILL);
  std::filesystem::remove_all(network_.directory() / "node2" / "data");
  network_.start(2);
  load_->subscribe_at(2);
  ASSERT_TRUE(load_->flows());

  ASSERT_EQ(tallyrun({"member", "finish-rotation", "--config", config}).exit_code, 0);
  EXPECT_EQ(network_.stop(1, SIGTERM), 0);
  network_.start(1);
  ASSERT_TRUE(load_->flows());
  EXPECT_TRUE(sees_directly(2, 1));
}

// The node that is given the roster is the only one to have it when the others return.
class Rotation : public RosterChange {
 protected:
  void rotate_while_away(const std::vector<std::size_t>& away, std::size_t given_to) {
    ASSERT_EQ(tallyrun({"member", "rotate-key", "--config", network_.member(1).config_file, "--proposal",
                        network_.proposal()})
                  .exit_code,
              0);
    ASSERT_EQ(network_.enact_proposal().exit_code, 0);
    for (const std::size_t member : away) network_.stop(member, SIGTERM);
    if (away.size() > 1) network_.commit_roster();
    ASSERT_TRUE(network_.publish_roster(given_to));
    for (const std::size_t member : away) network_.start(member);
    for (const std::size_t member : away) {
      ASSERT_TRUE(eventually([&] {
        const absl::StatusOr<v1::NodeStatus> status = network_.api(member).status();
        return status.ok() && status->roster_version() == 2;
      }));
    }
    EXPECT_TRUE(load_->flows());
  }
};

TEST_F(Rotation, ReachesItsMemberThoughThatWasDown) { rotate_while_away({1}, 0); }
TEST_F(Rotation, ReachesTheOthersThoughTheyWereDown) { rotate_while_away({0, 2, 3}, 1); }

// node2 is away, and keeps the first roster in its file.
class AbsentMember : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(network_.start_all());
    network_.stop(2, SIGTERM);
    // The others rewrite the file that all share.
    network_.configure(2, [&](node::Config& config) {
      config.roster = network_.directory() / "outdated.toml";
      std::filesystem::copy_file(network_.edited_roster(), config.roster);
    });
  }
  void rotate_keys(const std::vector<std::size_t>& members) {
    for (const std::size_t member : members) {
      const std::string config = network_.member(member).config_file;
      ASSERT_EQ(
          tallyrun({"member", "rotate-key", "--config", config, "--proposal", network_.proposal()}).exit_code,
          0);
      ASSERT_EQ(network_.enact_proposal().exit_code, 0);
      ASSERT_TRUE(network_.publish_roster(0));
      ASSERT_TRUE(member == 2 || eventually([&] {
                    return tallyrun({"member", "finish-rotation", "--config", config}).exit_code == 0;
                  }));
    }
  }
  bool comes_back_under(std::uint64_t version) {
    network_.start(2);
    return eventually([&] {
      const absl::StatusOr<v1::NodeStatus> status = network_.api(2).status();
      return status.ok() && status->roster_version() == version && status->ready();
    });
  }

  Network network_{3};
};

TEST_F(AbsentMember, GetsTheRostersThoughItKnowsNoPeersKeyAnyMore) {
  ASSERT_NO_FATAL_FAILURE(rotate_keys({0, 1}));
  EXPECT_TRUE(comes_back_under(3));
}

TEST_F(AbsentMember, GetsTheRostersThoughItHasANewKeyToo) {
  ASSERT_NO_FATAL_FAILURE(rotate_keys({2, 0, 1}));
  EXPECT_TRUE(comes_back_under(4));
}

TEST_F(AbsentMember, GetsTheRostersThoughItsOwnKeyIsRetired) {
  ASSERT_NO_FATAL_FAILURE(rotate_keys({2, 0, 1}));
  ASSERT_TRUE(eventually([&] {
    return network_.roster({"retire-keys", "node2", "--node", network_.member(0).config.api_listen})
               .exit_code == 0;
  }));
  ASSERT_EQ(network_.enact_proposal().exit_code, 0);
  ASSERT_TRUE(network_.publish_roster(0));
  EXPECT_TRUE(comes_back_under(5));
}

TEST(MovedMember, SpreadsItsNewAddressThoughNoPeerCanReachIt) {
  Network network{3};
  ASSERT_TRUE(network.start_all());
  network.stop(2, SIGTERM);
  const std::string address = free_address();
  ASSERT_EQ(network.edit_roster({"set", "node2", "--address", address}).exit_code, 0);
  network.configure(2, [&](node::Config& config) { config.listen = address; });
  network.start(2);
  ASSERT_TRUE(eventually([&] { return network.api(2).status().ok(); }));
  network.commit_roster();
  EXPECT_TRUE(network.publish_roster(2));
}

// It calls where nobody listens any more, and its peer still has a session with it.
TEST(MovedMember, FindsAPeerThatHasLostItsDiskAndKnowsOnlyTheOldAddress) {
  Network network{2};
  ASSERT_TRUE(network.start_all());
  const std::filesystem::path outdated = network.directory() / "outdated.toml";
  std::filesystem::copy_file(network.edited_roster(), outdated);
  const auto is_ready_under_new_roster = [&](std::size_t member) {
    const absl::StatusOr<v1::NodeStatus> status = network.api(member).status();
    return status.ok() && status->roster_version() == 2 && status->ready();
  };
  const std::string address = free_address();
  ASSERT_EQ(network.edit_roster({"set", "node0", "--address", address}).exit_code, 0);
  ASSERT_TRUE(network.publish_roster(0));
  network.stop(0, SIGTERM);
  network.configure(0, [&](node::Config& config) { config.listen = address; });
  network.start(0);
  ASSERT_TRUE(eventually([&] { return is_ready_under_new_roster(0) && is_ready_under_new_roster(1); }));
  ASSERT_EQ(tallyrun({"submit", "--config", network.member(1).config_file, "--wait", "all", "a"}).exit_code,
            0);

  network.stop(1, SIGKILL);
  std::filesystem::remove_all(network.member(1).config.origin_log);
  std::filesystem::remove_all(network.member(1).config.replicas);
  network.configure(1, [&](node::Config& config) { config.roster = outdated; });
  network.start(1);
  EXPECT_TRUE(eventually([&] { return is_ready_under_new_roster(1); }));
}

// It should refuse: without the old key, the member reaches nobody until another is given that roster.
TEST(OldKey, IsNotDestroyedUntilAMajorityAcceptsTheNext) {
  Network network{4};
  ASSERT_TRUE(network.start_all());
  const std::string config = network.member(1).config_file;
  ASSERT_EQ(
      tallyrun({"member", "rotate-key", "--config", config, "--proposal", network.proposal()}).exit_code, 0);
  ASSERT_EQ(network.enact_proposal().exit_code, 0);
  for (const std::size_t member : {0, 2, 3}) network.stop(member, SIGTERM);
  network.commit_roster();
  ASSERT_TRUE(network.publish_roster(1));
  const Ran finished = tallyrun({"member", "finish-rotation", "--config", config});
  EXPECT_NE(finished.exit_code, 0);

  for (const std::size_t member : {0, 2}) network.start(member);
  EXPECT_TRUE(eventually([&] {
    return tallyrun({"member", "finish-rotation", "--config", config}).exit_code == 0;
  }));
}

// The proposal that names the end of a stream must follow the one that stops it from growing.
TEST_F(RosterChange, AStreamIsNotClosedNorAKeyRetiredInTheProposalThatCallsForIt) {
  const auto expect_refused = [&](const std::string& command, const std::string& member, std::size_t node) {
    Ran ran;
    // A node that is catching up refuses for that reason.
    EXPECT_TRUE(eventually([&] {
      ran = network_.roster({command, member, "--amend", "--node", network_.member(node).config.api_listen});
      return ran.exit_code == 0 || ran.output.find("in the next proposal") != std::string::npos;
    }));
    EXPECT_EQ(ran.exit_code, 1) << ran.output;
  };
  ASSERT_EQ(network_.roster({"remove", "node3"}).exit_code, 0);
  ASSERT_EQ(network_.roster({"set", "node1", "--amend", "--key", make_key(network_.directory() / "next.key")})
                .exit_code,
            0);
  for (const std::size_t node : {0, 1}) {
    expect_refused("close", "node3", node);
    expect_refused("retire-keys", "node1", node);
  }
}

TEST_F(RosterChange, AStolenKeyIsRetiredAndItsStreamEndedWhileItsMemberIsSilent) {
  load_->stop_producing_at(3);
  ASSERT_TRUE(load_->flows());
  load_->stop_subscribing_at(3);
  ASSERT_EQ(tallyrun({"member", "rotate-key", "--config", network_.member(3).config_file, "--proposal",
                      network_.proposal()})
                .exit_code,
            0);
  ASSERT_EQ(network_.enact_proposal().exit_code, 0);
  network_.stop(3, SIGKILL);
  ASSERT_TRUE(network_.publish_roster(0));
  ASSERT_TRUE(change({"retire-keys", "node3", "--node", network_.member(0).config.api_listen}));
  ASSERT_TRUE(eventually([&] { return !network_.api(0).status()->members(3).frozen(); }));

  ASSERT_TRUE(change({"remove", "node3"}));
  ASSERT_TRUE(load_->flows());
  EXPECT_TRUE(eventually([&] { return network_.api(0).status()->former_members(0).has_end_sequence(); }));
}

TEST_F(RosterChange, AProducerSubmitsOnlyBetweenItsAdditionAndItsRevocation) {
  const std::filesystem::path key_file = network_.directory() / "second.key";
  const std::string public_key = make_key(key_file);
  EXPECT_FALSE(client::Producer::open(network_.api(2), *ledger::read_key_file(key_file)).ok());
  ASSERT_TRUE(change({"add-producer", "node2", "second", "--key", public_key}));
  load_->produce_at(2, key_file);
  ASSERT_TRUE(load_->flows());

  load_->stop_producing_at(2);
  load_->produce_at(2, network_.member(2).producer_key);
  const auto doomed = client::Producer::open(network_.api(2), *ledger::read_key_file(key_file)).value();
  ASSERT_TRUE(change({"revoke-producer", "node2", "second"}));
  EXPECT_TRUE(absl::IsPermissionDenied(doomed->save("too late").status()));
  ASSERT_TRUE(load_->flows());
}

}  // namespace
}  // namespace tallyrun::tests
