// node0 has a second node at another address, while clients keep all members busy.
#include <csignal>

#include "ledger/roster_file.h"
#include "net/free_ports.h"
#include "tests/under_load.h"

namespace tallyrun::tests {
namespace {

class Failover : public UnderLoad {
 protected:
  static constexpr std::size_t kFirst = 0, kSecond = 4;

  // With the same key and roster, and no data.
  void lay_out_second(bool is_first_still_listed) {
    const std::vector<std::uint16_t> ports = net::find_free_ports(2).value();
    second_address_ = "127.0.0.1:" + std::to_string(ports[0]);
    std::vector<std::string> edit{"set", "node0", "--address", second_address_};
    const std::string first = ledger::read_roster_file(network_.edited_roster())->members.front().address;
    if (is_first_still_listed) edit.insert(edit.begin() + 2, {"--address", first});
    network_.configure(kFirst, [&](node::Config& config) { config.listen = first; });
    ASSERT_EQ(network_.edit_roster(edit).exit_code, 0);
    leave(kFirst);
    ASSERT_TRUE(network_.publish_roster(kFirst));

    const std::filesystem::path home = network_.directory() / "second";
    std::filesystem::create_directory(home);
    for (const char* file : {"node.toml", "member.key"})
      std::filesystem::copy_file(network_.directory() / "node0" / file, home / file);
    ASSERT_EQ(network_.adopt("second", member_at(kFirst)), kSecond);
    network_.configure(kSecond, [&](node::Config& config) {
      config.roster = network_.edited_roster();
      config.listen = second_address_;
      config.api_listen = "127.0.0.1:" + std::to_string(ports[1]);
      config.http_listen = {};
      config.origin_log = home / "origin";
      config.replicas = home / "replicas";
    });
  }

  // Its clients stop, once all that they have saved is committed.
  void leave(std::size_t node) {
    load_->stop_producing_at(node);
    load_->stop_subscribing_at(node);
    ASSERT_TRUE(load_->flows());
  }
  void move_clients_to(std::size_t node) {
    ASSERT_TRUE(network_.becomes_ready(node));
    load_->subscribe_at(node);
    load_->produce_at(node, network_.member(kFirst).producer_key);
    ASSERT_TRUE(load_->flows());
  }
  v1::NodeStatus status(std::size_t node) { return network_.api(node).status().value_or(v1::NodeStatus{}); }
  [[nodiscard]] bool logs(std::size_t node, const std::string& words) {
    return eventually([&] { return network_.log(node).find(words) != std::string::npos; });
  }

  std::string second_address_;
};

TEST_F(Failover, TheSecondNodeReplacesAPausedFirstWhichTakesOverAgainOnceItIsRestarted) {
  ASSERT_NO_FATAL_FAILURE(lay_out_second(/*is_first_still_listed=*/true));
  network_.process(kFirst).signal(SIGSTOP);
  network_.start(kSecond);
  ASSERT_NO_FATAL_FAILURE(move_clients_to(kSecond));
  network_.process(kFirst).signal(SIGCONT);
  ASSERT_TRUE(logs(kFirst, "has taken over, at " + second_address_));
  EXPECT_EQ(status(kFirst).state(), "replaced");
  EXPECT_TRUE(absl::IsUnavailable(network_.api(kFirst).describe(ledger::ProducerId{}).status()));
  ASSERT_TRUE(load_->flows());

  ASSERT_NO_FATAL_FAILURE(leave(kSecond));
  network_.stop(kSecond, SIGKILL);
  EXPECT_EQ(network_.stop(kFirst, SIGTERM), 0);
  network_.start(kFirst);
  move_clients_to(kFirst);
}

TEST_F(Failover, AnOldNodeThatStartsAfterItsMemberHasMovedNamesItsSuccessorAndLeavesItAlone) {
  ASSERT_NO_FATAL_FAILURE(lay_out_second(/*is_first_still_listed=*/false));
  network_.stop(kFirst, SIGKILL);
  network_.start(kSecond);
  ASSERT_NO_FATAL_FAILURE(move_clients_to(kSecond));
  const std::uint64_t epoch = status(kSecond).incarnation();

  network_.start(kFirst);
  ASSERT_TRUE(logs(kFirst, "another node of this member, at " + second_address_));
  ASSERT_TRUE(load_->flows());
  EXPECT_EQ(status(kSecond).incarnation(), epoch);
}

}  // namespace
}  // namespace tallyrun::tests
