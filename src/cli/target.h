// Which node a command talks to.
#pragma once

#include "cli/commands.h"
#include "clients/cpp/node.h"

namespace tallyrun::cli {

struct Target {
  std::filesystem::path config;
  client::Endpoint endpoint;
  bool heeds_other_nodes = false;  // those of `config`

  // For a command that is about the member, and goes to whichever of its nodes is in service.
  void add_flags(CLI::App& command);
  // For one that is about one disk or one process. It does not heed a file's `other_nodes`.
  void add_flags_for_one_node(CLI::App& command);
  void add_flag_for_other_nodes(CLI::App& command);
  absl::StatusOr<client::Node> connect(Duration timeout = 10s) const;
  // Where gRPC says only that it failed to connect, says to what, and what to do.
  absl::Status explain(const absl::Status& status) const;
  // A node that is away at a command's start is waited for, like one that goes away later. Says so once.
  absl::StatusOr<v1::NodeStatus> await_status(const client::Node& node, Instant deadline) const;
};

// Whether `text` is that member's number, alone or as `NAME#NUMBER`.
bool is_number_of(std::string_view text, std::string_view name, MemberId id);
// By name or else by number, among the present members and then the former, the latest first.
absl::StatusOr<const v1::MemberStatus*> find_member(const v1::NodeStatus& status, const std::string& name);
absl::StatusOr<std::vector<MemberId>> find_members(const v1::NodeStatus& status,
                                                   const std::vector<std::string>& names);

}  // namespace tallyrun::cli
