// Decisions that only an operator can take: to stop waiting for a member, or for a consumer.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/put.h"
#include "cli/target.h"

namespace tallyrun::cli {
namespace {

struct Options {
  Target target;
  std::string consumer;
  bool json = false;
};

absl::Status run_declare_current(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  if (!status.ok()) return options.target.explain(status.status());
  return node->declare_current();
}

std::uint64_t batches_unread(const client::ConsumerCursor& cursor, const v1::NodeStatus& status) {
  std::uint64_t unread = 0;
  for (const auto* members : {&status.members(), &status.former_members()}) {
    for (const v1::MemberStatus& member : *members) {
      const MemberId origin = member_at(member.id());
      if (!cursor.holds(origin)) continue;
      unread += member.next_sequence() - std::min(member.next_sequence(), cursor.of(origin).next);
    }
  }
  return unread;
}

absl::Status run_list(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  TALLYRUN_TRY(node);
  const auto consumers = node->consumers();
  if (!consumers.ok()) return options.target.explain(consumers.status());
  const absl::StatusOr<v1::NodeStatus> status = node->status();
  TALLYRUN_TRY(status);
  for (const auto& [name, cursor] : *consumers) {
    const std::uint64_t unread = batches_unread(cursor, *status);
    const nlohmann::json object{{"name", name}, {"batches_unread", unread}, {"rewound", cursor.rewound}};
    const std::string_view doubt = cursor.rewound ? "; rewound with the node's disk" : "";
    put("{}\n", options.json ? object.dump() : fmt::format("{}: {} batches unread{}", name, unread, doubt));
  }
  return absl::OkStatus();
}

absl::Status run_remove(const Options& options) {
  const absl::StatusOr<client::Node> node = options.target.connect();
  return node.ok() ? options.target.explain(node->remove_consumer(options.consumer)) : node.status();
}

}  // namespace

void add_declare_current(Commands& commands) {
  auto [command, options] = commands.add(
      "declare-current", "Tell a node that it last ran on this very disk, which is no restored copy",
      run_declare_current);
  options.target.add_flags(command);
}

void add_consumer(Commands& commands) {
  CLI::App& group = commands.add_group("consumer", "List or remove a node's named consumers");
  const auto list = commands.add(group, "list", "Show how far behind each is", run_list);
  list.command.add_flag("--json", list.options.json, "One JSON object for each consumer");
  list.options.target.add_flags(list.command);

  const auto remove =
      commands.add(group, "remove", "Forget one, so that it holds back trimming no more", run_remove);
  remove.command.add_option("name", remove.options.consumer, "The consumer")->required();
  remove.options.target.add_flags(remove.command);
}

}  // namespace tallyrun::cli
