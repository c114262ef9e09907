// Lays out a whole network in one directory, with everybody's secrets: for trials, tests and the lab.
//
//   operator.key  roster.toml
//   NAME/node.toml  NAME/member.key  NAME/producer.key  NAME/data/origin/  NAME/data/replicas/
#pragma once

#include <vector>

#include "base/ids.h"
#include "node/config.h"

namespace tallyrun::node {

struct MemberPlan {
  std::string name;
  std::string address;  // host:port, where its peers reach it
  double weight = 1;
  // `key` and `roster` are filled in, and so are the two data directories unless they are given.
  Config config;
};

struct LaidOutMember {
  MemberId id{};  // its place in the list
  std::filesystem::path config_file;
  std::filesystem::path producer_key;  // of the member's only producer
  Config config;                       // with absolute paths
};

struct Layout {
  std::filesystem::path roster;
  std::filesystem::path operator_key;
  std::vector<LaidOutMember> members;
};

// Refuses a directory that holds a network already. The data directories are formatted as a new member's,
// so the nodes start saving without waiting for everyone, as they would on an empty disk.
absl::StatusOr<Layout> lay_out_network(const std::filesystem::path& directory,
                                       const std::vector<MemberPlan>& members);

// Members "node0", "node1", ... on free ports of 127.0.0.1, each with an API and an HTTP address.
absl::StatusOr<std::vector<MemberPlan>> plan_on_loopback(std::size_t count);

}  // namespace tallyrun::node
