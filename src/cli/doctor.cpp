#include "node/doctor.h"

#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/put.h"
#include "cli/target.h"

namespace tallyrun::cli {
namespace {

using Verdict = node::Finding::Verdict;

struct Options {
  std::string config;
  bool json = false;
};

std::string_view name_of(Verdict verdict) {
  return verdict == Verdict::kFine ? "ok" : verdict == Verdict::kWarning ? "warning" : "failed";
}

std::set<MemberId> unanswered_peers(const Options& options) {
  const absl::StatusOr<client::Node> node = Target{.config = options.config}.connect(3s);
  const absl::StatusOr<v1::NodeStatus> status = node.ok() ? node->status() : node.status();
  if (!status.ok()) return {};
  std::set<MemberId> peers;
  for (const v1::MemberStatus& member : status->members()) {
    if (member.path_unanswered_seconds() > 0) peers.insert(member_at(member.id()));
  }
  return peers;
}

absl::Status run(const Options& options) {
  std::signal(SIGPIPE, SIG_IGN);
  nlohmann::json report;
  std::size_t failures = 0;
  for (const node::Finding& finding :
       node::examine(options.config, [&] { return unanswered_peers(options); })) {
    failures += finding.verdict == Verdict::kFailure ? 1 : 0;
    report.push_back(
        {{"verdict", name_of(finding.verdict)}, {"subject", finding.subject}, {"text", finding.text}});
    if (!options.json) put("{:<9}{}: {}\n", name_of(finding.verdict), finding.subject, finding.text);
  }
  if (options.json) put("{}\n", report.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  return failures == 0 ? absl::OkStatus()
                       : absl::FailedPreconditionError(fmt::format("{} of the checks failed", failures));
}

}  // namespace

void add_doctor(Commands& commands) {
  auto [command, options] = commands.add("doctor", "Check a member's setup and its path to every peer", run);
  command.add_option("--config", options.config, "The configuration file")->required();
  command.add_flag("--json", options.json, "Print the findings as JSON");
  command.footer("It is safe beside a running node. Only peers that are running can answer.");
}

}  // namespace tallyrun::cli
