#include "tests/network.h"

#include <gtest/gtest.h>

#include <condition_variable>
#include <thread>

#include "absl/strings/match.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "ledger/governance.h"
#include "ledger/roster_file.h"
#include "ledger/test_votes.h"
#include "node/proposal.h"
#include "node/text_file.h"

namespace tallyrun::tests {
namespace {

std::filesystem::path log_file(const node::LaidOutMember& member) {
  return member.config_file.parent_path() / "node.log";
}

}  // namespace

bool eventually(const std::function<bool()>& holds) {
  const Instant end = std::chrono::steady_clock::now() + 2min;
  while (!holds()) {
    if (std::chrono::steady_clock::now() > end) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

bool counts_down(const std::function<std::size_t()>& left) {
  for (std::size_t now = left(); now > 0;) {
    if (!eventually([&, before = now] { return (now = left()) < before; })) return false;
  }
  return true;
}

std::string without_notices(const std::string& output) {
  std::vector<std::string> lines = absl::StrSplit(output, '\n');
  std::erase_if(lines, [](const std::string& line) {
    return line.starts_with("tallyrun: waiting") || line.starts_with("tallyrun: this may have to wait") ||
           absl::StrContains(line, "Waiting for thread pool to idle");
  });
  return absl::StrJoin(lines, "\n");
}

Ran tallyrun(std::vector<std::string> arguments) {
  const node::TemporaryDirectory scratch;
  arguments.insert(arguments.begin(), TALLYRUN_PROGRAM);
  node::Process process{arguments, scratch.path() / "output"};
  EXPECT_TRUE(eventually([&] { return process.exit_code().has_value(); })) << arguments[1] << " does not end";
  return {process.exit_code().value_or(-1),
          without_notices(node::read_text_file(scratch.path() / "output").value())};
}

Network::Network(std::size_t size, const std::function<void(node::Config&)>& adjust) {
  std::vector<node::MemberPlan> plans = node::plan_on_loopback(size).value();
  for (node::MemberPlan& plan : plans) adjust(plan.config);
  layout_ = node::lay_out_network(directory(), plans).value();
  std::filesystem::copy_file(layout_.roster, edited_roster());
  watchdog_ = std::jthread{[this](const std::stop_token& ended) {
    std::mutex mutex;
    std::unique_lock lock{mutex};
    if (std::condition_variable_any{}.wait_for(lock, ended, 10min, [&] { return ended.stop_requested(); }))
      return;
    show_nodes();
    invariant_broken("the test ends within ten minutes", __FILE__, __LINE__);
  }};
}

Network::~Network() {
  for (auto& [index, process] : processes_)
    EXPECT_EQ(process.exit_code(), std::nullopt) << "node" << index << " died";
  if (testing::Test::HasFailure()) show_nodes();
}

void Network::show_nodes() const {
  for (std::size_t i = 0; i < size(); ++i)
    std::cerr << "--- node" << i << '\n'
              << log(i) << tallyrun({"status", "--config", member(i).config_file}).output;
}

client::Node Network::api(std::size_t index) const {
  return client::Node::at({member(index).config.api_listen}, 30s).value();
}

std::string Network::log(std::size_t index) const {
  return node::read_text_file(log_file(member(index))).value_or("");
}

void Network::start(std::size_t index) { start_under({}, index); }

void Network::start_with_slow_clock(std::size_t index, const std::filesystem::path& file) {
  start_under({"/usr/bin/env", "LD_PRELOAD=" SLOW_CLOCK_LIBRARY, "SLOW_CLOCK=" + file.string()}, index);
}

void Network::start_under(std::vector<std::string> command, std::size_t index) {
  command.insert(command.end(), {TALLYRUN_PROGRAM, "node", "--config", member(index).config_file});
  TALLYRUN_CHECK(processes_.try_emplace(index, command, log_file(member(index))).second);
}

bool Network::start_all() {
  for (std::size_t i = 0; i < size(); ++i) start(i);
  for (std::size_t i = 0; i < size(); ++i) {
    if (!becomes_ready(i)) return false;
  }
  return true;
}

bool Network::becomes_ready(std::size_t index) const {
  const client::Node node = api(index);
  return eventually([&] { return node.status().value_or(v1::NodeStatus{}).ready(); });
}

int Network::stop(std::size_t index, int signal) {
  auto stopped = processes_.extract(index);
  node::Process& process = stopped.mapped();
  EXPECT_EQ(process.exit_code(), std::nullopt) << "node" << index << " died";
  process.signal(signal);
  return eventually([&] { return process.exit_code().has_value(); }) ? process.wait() : -1;
}

void Network::configure(std::size_t index, const std::function<void(node::Config&)>& change) {
  node::LaidOutMember& changed = layout_.members.at(index);
  change(changed.config);
  TALLYRUN_CHECK(node::write_text_file(changed.config_file, node::to_toml(changed.config)).ok());
}

Ran Network::roster(std::vector<std::string> arguments) const {
  arguments.insert(arguments.begin(), "roster");
  arguments.insert(arguments.end(), {"--roster", edited_roster(), "--proposal", proposal()});
  return tallyrun(arguments);
}

Ran Network::enact_proposal() const {
  for (const std::string& name : ledger::approval_of(node::read_proposal(proposal()).value()).members_missing)
    EXPECT_EQ(roster({"sign", "--yes", "--key", directory() / name / "member.key"}).exit_code, 0);
  for (const std::size_t governor : {0, 1}) {
    if (Ran ran = roster({"sign", "--yes", "--key", governor_key(governor)}); ran.exit_code != 0) return ran;
  }
  return roster({"apply", "--offline"});
}

Ran Network::edit_roster(std::vector<std::string> arguments) {
  const Ran proposed = roster(std::move(arguments));
  return proposed.exit_code == 0 ? enact_proposal() : proposed;
}

void Network::commit_roster() const {
  ledger::Roster roster = ledger::read_roster_file(edited_roster()).value();
  roster.commit = endorse(*roster.parent.roster, roster.digest(), [&](const ledger::Member& voter) {
    return ledger::read_key_file(directory() / voter.name / "member.key").value();
  });
  EXPECT_EQ(node::write_text_file(edited_roster(), ledger::to_toml(roster)), absl::OkStatus());
}

bool Network::publish_roster(std::size_t through) {
  const absl::StatusOr<std::uint64_t> version =
      api(through).apply_roster(node::read_text_file(edited_roster()).value());
  EXPECT_EQ(version.status(), absl::OkStatus());
  EXPECT_EQ(this->roster({"fetch", "--node", member(through).config.api_listen}).exit_code, 0);
  const ledger::Roster roster = ledger::read_roster_file(edited_roster()).value();
  return std::all_of(processes_.begin(), processes_.end(), [&](const auto& running) {
    const client::Node node = api(running.first);
    return roster.find(member(running.first).id) == nullptr || eventually([&] {
             return node.status().value_or(v1::NodeStatus{}).roster_version() == roster.version;
           });
  });
}

std::size_t Network::adopt(const std::string& name, std::optional<MemberId> id) {
  const std::filesystem::path home = directory() / name;
  layout_.members.push_back({id.value_or(member_at(size())), home / "node.toml",
                             node::producer_key_file(home), node::load_config(home / "node.toml").value()});
  return size() - 1;
}

}  // namespace tallyrun::tests
