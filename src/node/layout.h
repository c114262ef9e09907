// Lays out a whole network in one directory, with everybody's secrets: for trials, tests and the lab.
//
//   roster.toml  governors/a.key  governors/b.key  governors/c.key
//   producers/NAME.key  NAME/node.toml  NAME/member.key  NAME/data/origin/  NAME/data/replicas/
#pragma once

#include <vector>

#include "ledger/roster.h"
#include "node/config.h"

namespace tallyrun::node {

struct MemberPlan {
  std::string name;
  std::string address;  // host:port, where its peers reach it
  double weight = 1;
  // `key` and `roster` are filled in, and so are the two data directories unless they are given.
  Config config;
  std::vector<std::string> other_addresses;
  bool voter = true;  // as far as the bounds on their number allow
};

struct LaidOutMember {
  MemberId id{};  // its place in the list
  std::filesystem::path config_file;
  std::filesystem::path producer_key;  // of the member's only producer
  Config config;                       // with absolute paths
};

struct Layout {
  std::filesystem::path roster;
  std::vector<std::filesystem::path> governor_keys;  // any two are a quorum
  std::vector<LaidOutMember> members;
  ledger::NetworkId network{};
};

// Refuses a directory that holds a network already. The data directories are formatted as a new member's,
// so the nodes start saving without waiting for everyone, as they would on an empty disk.
absl::StatusOr<Layout> lay_out_network(const std::filesystem::path& directory,
                                       const std::vector<MemberPlan>& members,
                                       Duration retention = ledger::kDefaultRetention,
                                       ledger::FeatureLevel feature_level = ledger::kFeatureLevel,
                                       bool is_ordered = false);
absl::StatusOr<Layout> read_layout(const std::filesystem::path& directory);

// Outside the member's home, since whoever steals a node must not get its producer too.
std::filesystem::path producer_key_file(const std::filesystem::path& home);

// Members "node0", "node1", ... on 127.0.0.1. Each takes three ports, for its peers, its API and HTTP: from
// `first_port` up, or else any that are free.
absl::StatusOr<std::vector<MemberPlan>> plan_on_loopback(std::size_t count,
                                                         std::optional<std::uint16_t> first_port = {});

// The two steps for one member, which may also take them by itself. The first writes its key and its
// configuration, and returns its public entry, without an id or producers. The second is only for one that
// has never run.
absl::StatusOr<ledger::Member> lay_out_member(const std::filesystem::path& home, const MemberPlan& plan);
absl::Status format_stores(const Config& config, const ledger::NetworkId& network, MemberId member);

}  // namespace tallyrun::node
