// The key of m4, the last of five members, runs on a second machine too.
#pragma once

#include <gmock/gmock.h>

#include "engine/test_network.h"

namespace tallyrun::engine {

class BesideAFork : public testing::Test {
 protected:
  static constexpr std::size_t kOrigin = 4;

  void save(int count, std::size_t bytes = 1) {
    for (; count > 0; --count) {
      saved.push_back(std::to_string(saved.size()) + std::string(bytes, 'x'));
      network.save(kOrigin, saved.size(), saved.back());
    }
  }
  // m3 gets a rival of the next block, which the others commit.
  void split() {
    ASSERT_TRUE(network.run_until_committed(honest, kOrigin, saved));
    network.isolate({3});
    network.save_at_clone(kOrigin, {3}, saved.size() + 1, "a rival");
    save(1);
  }
  void await_reports() {
    for (const std::size_t node : honest)
      ASSERT_TRUE(network.run_until([&] { return copy_at(node).forked; }));
  }
  void fork() {
    ASSERT_NO_FATAL_FAILURE(split());
    network.heal();
    ASSERT_NO_FATAL_FAILURE(await_reports());
    ASSERT_TRUE(network.run_until_committed(honest, kOrigin, saved));
  }
  void expel() {
    network.kill(kOrigin);
    ledger::Roster next = *network.roster;
    next.former_members = {next.members.back()};
    next.members.pop_back();
    enact(next);
  }
  void close(const ledger::StreamEnd& end) {
    ledger::Roster next = *network.roster;
    next.former_members[0].end = end;
    enact(next);
  }
  void enact(ledger::Roster& next) {
    ASSERT_EQ(network[0].set_roster(network.roster = network.enact(next), network.now), absl::OkStatus());
  }
  void expel_and_close(bool trimmed) {
    network.kill(kOrigin);
    ledger::Roster next = *network.roster;
    next.former_members = {next.members.back()};
    next.former_members[0].end = {.tip = copy_at(0).tip, .trimmed = trimmed};
    next.members.pop_back();
    enact(next);
    network.run(5s);
  }
  custody::StreamStatus copy_at(std::size_t node) { return network.status(node).streams.at(kOrigin); }

  TestNetwork network{5};
  const Members honest{0, 1, 2, 3};
  Payloads saved;
};

}  // namespace tallyrun::engine
