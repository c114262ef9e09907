
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "node/text_file.h"
#include "tests/api/fixture.h"

namespace tallyrun::tests {
namespace {

using testing::HasSubstr;
using Command = Nodes;

TEST_F(Command, TailsWhatWasSubmitted) {
  start_network(3);
  const Ran receipt = command(0, "submit one --json --wait all");
  ASSERT_EQ(receipt.exit_code, 0) << receipt.output;
  EXPECT_EQ(nlohmann::json::parse(receipt.output)["sequence"], 1);
  ASSERT_TRUE(node::write_text_file(directory() / "lines", "two\nthree\n").ok());
  EXPECT_EQ(command(0, "submit --lines --wait all < " + (directory() / "lines").string()).exit_code, 0);

  EXPECT_EQ(command(1, "tail --raw --count 3").output, "one\ntwo\nthree\n");
  EXPECT_EQ(command(2, "tail --raw --count 2 --consumer audit").output, "one\ntwo\n");
  EXPECT_EQ(command(2, "consumer list").output, "audit: 1 batches unread\n");
  EXPECT_EQ(command(2, "tail --raw --count 1 --consumer audit").output, "three\n");
  EXPECT_EQ(command(2, "consumer remove audit").exit_code, 0);
  EXPECT_EQ(command(2, "consumer list").output, "");
}

TEST_F(Command, TailCommitsOnlyWhatItsPipeHasTaken) {
  start_network(1);
  ASSERT_EQ(command(0, "submit one two three").exit_code, 0);
  const std::string tail = fmt::format("{} tail --raw --count 3 --consumer audit --config {} 2>/dev/null",
                                       TALLYRUN_PROGRAM, member(0).config_file.string());
  EXPECT_EQ(shell(tail + " | head -1").output, "one\n");
  EXPECT_EQ(command(0, "consumer list").output, "audit: 2 batches unread\n");
}

TEST_F(Command, TailCommitsAndEndsWithAnErrorWhenALongLineCannotBeWritten) {
  start_network(1);
  for (int count = 0; count < 3; ++count) must(producer(0)->save(std::string(200'000, 'x')));
  const std::string tail =
      fmt::format("{} tail --raw --config {}", TALLYRUN_PROGRAM, member(0).config_file.string());
  shell(tail + " --consumer audit 2>/dev/null | head -1");
  EXPECT_EQ(command(0, "consumer list").output, "audit: 2 batches unread\n");
  EXPECT_EQ(shell("(" + tail + " >/dev/full)").exit_code, 1);
}

// Were it to wait for a commit after each, these would take five minutes.
TEST_F(Command, TailReadsOnWhileItsCommitIsOnItsWay) {
  start_network(3);
  const node::Process tail{
      {TALLYRUN_PROGRAM, "tail", "--raw", "--consumer", "audit", "--config", member(0).config_file},
      directory() / "tail"};
  ASSERT_TRUE(eventually([&] { return !must(client(0).consumers()).empty(); }));
  const auto sender = producer(0);
  client::Subscriber pace{client(0), {}};
  for (int block = 1; block <= 300; ++block) {
    must(sender->save("x"));
    read_payloads(pace, 1);
  }
  EXPECT_TRUE(eventually(
      [&] { return must(client(0).consumers()).at("audit").positions.at(member(0).id).next == 301; }));
}

TEST_F(Command, ListsAsUnreadOnlyWhatAConsumerHolds) {
  start_network(2);
  ASSERT_EQ(command(0, "submit one two --wait all").exit_code, 0);
  ASSERT_EQ(command(1, "submit three four --wait all").exit_code, 0);
  EXPECT_EQ(command(0, "tail --raw --count 1 --origin node1 --consumer audit").output, "three\n");
  EXPECT_EQ(command(0, "consumer list").output, "audit: 1 batches unread\n");
}

TEST_F(Command, TailSaysThatItsConsumerIsOneTooMany) {
  start_network(1);
  for (int count = 0; count < 64; ++count)
    ASSERT_EQ(client(0).commit(std::to_string(count), {}), absl::OkStatus());
  const Ran ran = command(0, "tail --consumer late");
  EXPECT_THAT(ran.output, HasSubstr("at most 64 consumers"));
  EXPECT_EQ(ran.exit_code, 1);
}

TEST_F(Command, TailTakesAnOriginForANameBeforeANumber) {
  start_network(2);
  const Ran added = shell(fmt::format(
      R"sh(cd {0} && {1} member create guest --name 1 --address 127.0.0.1:9 --producer "ledger=$({1} keygen guest.key)" &&
           {1} roster add guest/entry.toml && {1} roster sign --yes --key governors/*.key &&
           {1} roster apply --config {2})sh",
      directory().string(), TALLYRUN_PROGRAM, member(0).config_file.string()));
  ASSERT_EQ(added.exit_code, 0) << added.output;
  const node::Process tail{
      {TALLYRUN_PROGRAM, "tail", "--origin", "1", "--consumer", "audit", "--config", member(0).config_file},
      directory() / "tail"};
  ASSERT_TRUE(eventually([&] { return !must(client(0).consumers()).empty(); }));
  EXPECT_THAT(must(client(0).consumers()).at("audit").positions,
              testing::ElementsAre(testing::Key(member_at(2))));
}

TEST_F(Command, TailReportsAStreamsFaultGoesOnWithTheOthersAndFails) {
  start_network(2);
  ASSERT_EQ(command(0, "submit one --wait all").exit_code, 0);
  ASSERT_EQ(command(1, "submit other --wait all").exit_code, 0);
  // A false position after a recent batch would be refused here already.
  ASSERT_EQ(client(1).commit("astray", {{{member(0).id, {.next = 1, .hash = {1}}}}}), absl::OkStatus());
  const Ran ran = command(1, "tail --json --count 1 --consumer astray");
  EXPECT_THAT(ran.output, HasSubstr(R"("fault":"other_history")"));
  EXPECT_THAT(ran.output, HasSubstr("FAULT in the stream of node0"));
  EXPECT_THAT(ran.output, HasSubstr(R"({"origin":1,"sequence":1,)"));
  EXPECT_EQ(ran.exit_code, 1);
}

TEST_F(Command, TailWaitsForANodeThatIsAwayWhenItStarts) {
  start_network(1);
  ASSERT_EQ(command(0, "submit kept").exit_code, 0);
  kill(0);
  node::Process tail{{TALLYRUN_PROGRAM, "tail", "--raw", "--count", "1", "--config", member(0).config_file},
                     directory() / "tail"};
  const auto output = [&] { return node::read_text_file(directory() / "tail").value_or(""); };
  ASSERT_TRUE(eventually([&] { return output().find("no node answers") != std::string::npos; }));
  start(0);
  ASSERT_TRUE(eventually([&] { return tail.exit_code().has_value(); }));
  EXPECT_EQ(tail.exit_code(), 0);
  EXPECT_THAT(output(), testing::EndsWith("\nkept\n"));
}

TEST_F(Command, StatusNamesASilentMemberAndARefusal) {
  start_network(3);
  EXPECT_TRUE(
      eventually([&] { return command(0, "status").output.find("Yes, all 3") != std::string::npos; }));
  EXPECT_EQ(command(0, "submit < /dev/null").exit_code, 1);
  EXPECT_TRUE(absl::IsInvalidArgument(submit(0, signed_request(0, 1, "")).status()));
  kill(2);
  EXPECT_TRUE(
      eventually([&] { return command(0, "status").output.find("Silent: node2") != std::string::npos; }));
  EXPECT_THAT(command(0, "status").output, HasSubstr("1 bad_size"));
  EXPECT_EQ(nlohmann::json::parse(command(0, "status --json").output)["members"][2]["live"], false);
  EXPECT_THAT(command(2, "status").output, HasSubstr("no node answers"));
}

TEST_F(Command, NoDeclarationLetsAWipedNodeCountItselfAsCurrent) {
  start_network(3);
  ASSERT_EQ(command(0, "submit before --wait all").exit_code, 0);
  kill(0);
  kill(2);
  std::filesystem::remove_all(member(0).config.origin_log);
  std::filesystem::remove_all(member(0).config.replicas);
  start(0);
  ASSERT_TRUE(eventually([&] {
    const v1::NodeStatus status = client(0).status().value_or(v1::NodeStatus{});
    return status.waiting_for_size() == 1 && status.waiting_for(0) == index_of(member(2).id);
  }));
  EXPECT_EQ(command(0, "declare-current").exit_code, 1);
  EXPECT_TRUE(absl::IsFailedPrecondition(client(0).declare_current()));
  EXPECT_NE(command(0, "submit meanwhile --timeout 2").exit_code, 0);
  start(2);
  EXPECT_THAT(command(0, "submit after").output, HasSubstr("saved as batch 2 "));
}

TEST(KeygenCommand, SyncsTheKeyAndItsNameBeforeItShowsThePublicHalf) {
  const node::TemporaryDirectory scratch;
  const Ran ran =
      shell(fmt::format("cd {} && ASAN_OPTIONS=detect_leaks=0 strace -qq -y -e trace=/sync {} keygen a.key",
                        scratch.path().string(), TALLYRUN_PROGRAM));
  EXPECT_EQ(ran.exit_code, 0);
  EXPECT_THAT(ran.output,
              testing::ContainsRegex("a.key>.*" + scratch.path().filename().string() + ">.*[0-9a-f]{64}"));
}

TEST(RosterCommand, SyncsTheNewRosterBeforeItReplacesTheOld) {
  const Network network{1};
  const Ran ran = shell(
      fmt::format("cd {} && ASAN_OPTIONS=detect_leaks=0 strace -qq -e trace=/sync,/rename {} roster propose",
                  network.directory().string(), TALLYRUN_PROGRAM));
  EXPECT_EQ(ran.exit_code, 0);
  EXPECT_THAT(ran.output, testing::ContainsRegex("sync.*rename.*sync.*Version 2"));
}

TEST_F(Command, KnowAFormerMemberByItsNumberAndCountItsBatchesAsUnread) {
  start_network(3);
  ASSERT_EQ(command(2, "submit --wait all last").exit_code, 0);
  ASSERT_TRUE(client(0).commit("audit", {}).ok());
  ASSERT_EQ(network_->edit_roster({"remove", "node2"}).exit_code, 0);
  ASSERT_TRUE(network_->publish_roster(0));
  EXPECT_EQ(command(0, "consumer list").output, "audit: 1 batches unread\n");
  EXPECT_EQ(network_->roster({"lost-key", "2"}).exit_code, 0);
}

}  // namespace
}  // namespace tallyrun::tests
