#include <fmt/core.h>

#include <deque>

#include "base/try.h"
#include "cli/commands.h"
#include "cli/local_network.h"
#include "cli/put.h"
#include "clients/cpp/node.h"
#include "node/process.h"
#include "node/signals.h"
#include "node/temporary_directory.h"
#include "node/text_file.h"

namespace tallyrun::cli {
namespace {

std::filesystem::path log_of(const node::LaidOutMember& member) {
  return member.config_file.parent_path() / "node.log";
}

std::string last_words_of(const node::LaidOutMember& member) {
  std::string log = node::read_text_file(log_of(member)).value_or("");
  if (log.ends_with('\n')) log.pop_back();
  return fmt::format("{} has stopped: {}", member.config_file.parent_path().filename().string(),
                     log.substr(log.rfind('\n') + 1));
}

bool is_ready(const node::LaidOutMember& member) {
  // Enough for a busy host. A node that does not listen yet refuses at once.
  constexpr Duration kAnswerTime = 3s;
  const absl::StatusOr<client::Node> node = client::Node::at({member.config.api_listen}, kAnswerTime);
  const absl::StatusOr<v1::NodeStatus> status = node.ok() ? node->status(/*brief=*/true) : node.status();
  return status.ok() && status->ready();
}

class Nodes {
 public:
  explicit Nodes(const node::Layout& layout) : members_{layout.members} {
    // In the tarball, this process is the loader.
    const char* const launcher = secure_getenv("TALLYRUN_LAUNCHER");
    const std::string program =
        launcher != nullptr ? launcher : std::filesystem::read_symlink("/proc/self/exe");
    for (const node::LaidOutMember& member : members_) {
      processes_.emplace_back(std::vector<std::string>{program, "node", "--config", member.config_file},
                              log_of(member));
    }
  }
  ~Nodes() {
    for (const node::Process& process : processes_) process.signal(SIGTERM);
    for (node::Process& process : processes_) process.wait();
  }

  std::vector<int> process_ids() const {
    std::vector<int> ids;
    for (const node::Process& process : processes_) ids.push_back(process.id());
    return ids;
  }

  // Of the nodes that have stopped since the last call.
  std::vector<std::string> take_last_words() {
    std::vector<std::string> words;
    for (std::size_t i = 0; i < members_.size(); ++i) {
      if (processes_[i].exit_code() && mourned_.insert(i).second) words.push_back(last_words_of(members_[i]));
    }
    return words;
  }

 private:
  const std::vector<node::LaidOutMember>& members_;
  std::deque<node::Process> processes_;
  std::set<std::size_t> mourned_;
};

absl::Status supervise(const node::Layout& layout, const node::Signals& signals, bool json) {
  Nodes nodes{layout};
  for (const node::LaidOutMember& member : layout.members) {
    while (!is_ready(member)) {
      if (signals.wait(50ms).value_or(SIGCHLD) != SIGCHLD) return absl::OkStatus();
      if (const auto words = nodes.take_last_words(); !words.empty())
        return absl::AbortedError(words.front());
    }
  }
  print(layout, nodes.process_ids(), json);
  put(stderr, "All {} nodes are ready. Ctrl-C stops them.\n", layout.members.size());
  while (signals.wait() == SIGCHLD) {
    for (const std::string& words : nodes.take_last_words()) put(stderr, "{}\n", words);
  }
  return absl::OkStatus();
}

absl::Status run(const LocalNetworkOptions& given) {
  const node::Signals signals{SIGINT, SIGTERM, SIGHUP, SIGCHLD};
  LocalNetworkOptions options = given;
  std::optional<node::TemporaryDirectory> scratch;
  if (options.directory.empty()) options.directory = scratch.emplace().path();

  absl::StatusOr<node::Layout> layout = lay_out(options);
  if (absl::IsAlreadyExists(layout.status())) layout = node::read_layout(options.directory);
  TALLYRUN_TRY(layout);
  return supervise(*layout, signals, options.json);
}

}  // namespace

void add_up(Commands& commands) {
  auto [command, options] = commands.add("up", "Run a whole network on this machine, until Ctrl-C", run);
  command.add_option("directory", options.directory,
                     "Where the network is, or is to be made and kept; by default nothing is kept");
  add_flags(command, options);
}

}  // namespace tallyrun::cli
