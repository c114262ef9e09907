// A network of real nodes on loopback, for one test.
#pragma once

#include <map>
#include <thread>

#include "clients/cpp/node.h"
#include "node/layout.h"
#include "node/process.h"
#include "node/temporary_directory.h"

namespace tallyrun::tests {

// Waits far longer than a slow machine needs.
[[nodiscard]] bool eventually(const std::function<bool()>& holds);
// Waits for an amount, however long it takes, until `left` is zero. It fails if that stops falling.
[[nodiscard]] bool counts_down(const std::function<std::size_t()>& left);

struct Ran {
  int exit_code = 0;
  std::string output;  // both streams, without notices
};
// A command, or gRPC at its exit, says so when something takes long, as it may on a slow host.
std::string without_notices(const std::string& output);
// Runs `tallyrun` to its end.
Ran tallyrun(std::vector<std::string> arguments);

class Network {
 public:
  // Lays the members out as node0, node1, ..., and starts none.
  explicit Network(
      std::size_t size, const std::function<void(node::Config&)>& adjust = [](node::Config&) {});
  // Shows each node's status and log if the test has failed.
  ~Network();

  std::size_t size() const { return layout_.members.size(); }
  const std::filesystem::path& directory() const { return directory_.path(); }
  const node::LaidOutMember& member(std::size_t index) const { return layout_.members.at(index); }
  client::Node api(std::size_t index) const;
  std::string log(std::size_t index) const;

  void start(std::size_t index);
  // Its steady clock crawls while that file exists, so that its lease does not run out.
  void start_with_slow_clock(std::size_t index, const std::filesystem::path& file);
  [[nodiscard]] bool start_all();
  [[nodiscard]] bool becomes_ready(std::size_t index) const;
  node::Process& process(std::size_t index) { return processes_.at(index); }
  // Returns the exit code.
  int stop(std::size_t index, int signal);

  // Rewrites the file; a running node does not notice.
  void configure(std::size_t index, const std::function<void(node::Config&)>& change);
  // Runs `tallyrun roster ...` on a copy of the roster that no node reads.
  Ran roster(std::vector<std::string> arguments) const;
  // Has the members concerned and two of the three governors sign, and makes the proposal that copy.
  Ran enact_proposal() const;
  // Both of these.
  Ran edit_roster(std::vector<std::string> arguments);
  // As if the voters had committed the edited roster, and stopped before they knew it.
  void commit_roster() const;
  // Hands that copy to one node, and waits until all that are running have it.
  [[nodiscard]] bool publish_roster(std::size_t through);
  std::filesystem::path edited_roster() const { return directory() / "edited.toml"; }
  std::filesystem::path proposal() const { return directory() / "proposal.toml"; }
  const std::filesystem::path& governor_key(std::size_t index) const {
    return layout_.governor_keys.at(index);
  }
  // Takes in a member that was made in the directory of that name. Returns its index.
  // With an `id`, it is a second node of that member.
  std::size_t adopt(const std::string& name, std::optional<MemberId> id = {});

 private:
  void start_under(std::vector<std::string> command, std::size_t index);
  void show_nodes() const;

  node::TemporaryDirectory directory_;
  node::Layout layout_;
  std::map<std::size_t, node::Process> processes_;
  std::jthread watchdog_;  // ends a test that hangs, well before CTest would
};

}  // namespace tallyrun::tests
