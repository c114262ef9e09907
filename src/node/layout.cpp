#include "node/layout.h"

#include <fmt/core.h>

#include "base/try.h"
#include "engine/engine.h"
#include "ledger/governance.h"
#include "ledger/roster_chain.h"
#include "ledger/roster_file.h"
#include "net/free_ports.h"
#include "node/in_parallel.h"
#include "node/text_file.h"

namespace tallyrun::node {
namespace {

using Path = std::filesystem::path;

absl::StatusOr<LaidOutMember> read_member(const Path& home, MemberId id) {
  const absl::StatusOr<Config> config = load_config(home / "node.toml");
  TALLYRUN_TRY(config);
  return LaidOutMember{id, home / "node.toml", producer_key_file(home), *config};
}

Layout layout_in(const Path& root) {
  const Path governors = root / "governors";
  return {root / "roster.toml", {governors / "a.key", governors / "b.key", governors / "c.key"}};
}

// Makes the governors, and has them sign.
absl::Status found(ledger::Roster& roster, const std::vector<Path>& key_files) {
  std::vector<ledger::SigningKey> keys;
  std::vector<ledger::Governor> governors;
  for (const Path& file : key_files) {
    TALLYRUN_TRY(store::posix_file_system().make_directory(file.parent_path()));
    TALLYRUN_TRY(ledger::write_key_file(file, keys.emplace_back(ledger::SigningKey::generate())));
    governors.push_back({file.stem(), keys.back().public_key()});
  }
  roster.governance = ledger::with_default_quorums(std::move(governors));
  for (const ledger::SigningKey& key : keys) roster.sign(key);
  return ledger::check_step(roster);
}

}  // namespace

Path producer_key_file(const Path& home) {
  return home.parent_path() / "producers" / (home.filename().string() + ".key");
}

absl::StatusOr<ledger::Member> lay_out_member(const Path& home, const MemberPlan& plan) {
  if (std::error_code ignored; std::filesystem::exists(home / "node.toml", ignored)) {
    return absl::AlreadyExistsError(
        fmt::format("{} holds a member already; choose another directory", home.string()));
  }
  Config config = plan.config;
  config.key = "member.key";
  if (config.roster.empty()) config.roster = "roster.toml";
  if (config.origin_log.empty()) config.origin_log = "data/origin";
  if (config.replicas.empty()) config.replicas = "data/replicas";
  TALLYRUN_TRY(write_text_file(home / "node.toml", to_toml(config)));

  const auto member_key = ledger::SigningKey::generate();
  TALLYRUN_TRY(ledger::write_key_file(home / "member.key", member_key));
  return ledger::Member{.name = plan.name,
                        .address = plan.address,
                        .weight = plan.weight,
                        .keys = {member_key.public_key()},
                        .voter = plan.voter,
                        .other_addresses = plan.other_addresses};
}

absl::Status format_stores(const Config& config, const ledger::NetworkId& network, MemberId member) {
  return engine::format(store::posix_file_system(), {.owner = {network, member},
                                                     .origin_directory = config.origin_log,
                                                     .replica_directory = config.replicas});
}

absl::StatusOr<Layout> lay_out_network(const Path& directory, const std::vector<MemberPlan>& members,
                                       Duration retention, ledger::FeatureLevel feature_level,
                                       bool is_ordered) {
  const Path root = std::filesystem::absolute(directory);
  Layout layout = layout_in(root);
  layout.members.resize(members.size());
  if (std::error_code ignored; std::filesystem::exists(layout.roster, ignored)) {
    return absl::AlreadyExistsError(
        fmt::format("{} holds a network already; choose another directory", root.string()));
  }

  TALLYRUN_TRY(store::posix_file_system().make_directory(root / "producers"));
  ledger::Roster roster{.network = ledger::new_network_id(),
                        .retention = retention,
                        .members = std::vector<ledger::Member>(members.size())};
  roster.feature_level = feature_level;
  if (is_ordered) roster.order_from.emplace();
  const auto lay_out = [&](std::size_t i) -> absl::Status {
    MemberPlan plan = members[i];
    plan.config.roster = "../roster.toml";
    const absl::StatusOr<ledger::Member> entry = lay_out_member(root / plan.name, plan);
    TALLYRUN_TRY(entry);
    const auto producer_key = ledger::SigningKey::generate();
    TALLYRUN_TRY(ledger::write_key_file(producer_key_file(root / plan.name), producer_key));
    roster.members[i] = *entry;
    roster.members[i].producers = {{.name = "producer", .key = producer_key.public_key()}};
    roster.members[i].id = member_at(i);
    const absl::StatusOr<LaidOutMember> member = read_member(root / plan.name, member_at(i));
    TALLYRUN_TRY(member);
    layout.members[i] = *member;
    return format_stores(member->config, roster.network, member->id);
  };
  std::vector<absl::Status> outcomes(members.size());
  in_parallel(members.size(), [&](std::size_t i) { outcomes[i] = lay_out(i); });
  for (const absl::Status& outcome : outcomes) TALLYRUN_TRY(outcome);

  layout.network = roster.network;
  roster.fit_voters();
  TALLYRUN_TRY(found(roster, layout.governor_keys));
  TALLYRUN_TRY(write_text_file(layout.roster, ledger::to_toml(roster)));
  return layout;
}

absl::StatusOr<Layout> read_layout(const Path& directory) {
  const Path root = std::filesystem::absolute(directory);
  Layout layout = layout_in(root);
  const absl::StatusOr<ledger::Roster> roster = ledger::read_roster_file(layout.roster);
  TALLYRUN_TRY(roster);
  layout.network = roster->network;
  for (const ledger::Member& listed : roster->members) {
    const absl::StatusOr<LaidOutMember> member = read_member(root / listed.name, listed.id);
    TALLYRUN_TRY(member);
    layout.members.push_back(*member);
  }
  return layout;
}

absl::StatusOr<std::vector<MemberPlan>> plan_on_loopback(std::size_t count,
                                                         std::optional<std::uint16_t> first_port) {
  absl::StatusOr<std::vector<std::uint16_t>> ports =
      first_port ? std::vector<std::uint16_t>{} : net::find_free_ports(3 * count);
  TALLYRUN_TRY(ports);
  const auto address = [&](std::size_t i) {
    return fmt::format("127.0.0.1:{}", first_port ? *first_port + i : (*ports)[i]);
  };
  std::vector<MemberPlan> plans;
  for (std::size_t i = 0; i < count; ++i) {
    plans.push_back(
        {.name = fmt::format("node{}", i),
         .address = address(3 * i),
         .config = {
             .listen = address(3 * i), .api_listen = address(3 * i + 1), .http_listen = address(3 * i + 2)}});
  }
  return plans;
}

}  // namespace tallyrun::node
