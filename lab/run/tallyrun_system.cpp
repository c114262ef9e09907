#include "lab/run/tallyrun_system.h"

#include <fmt/format.h>

#include "base/read.h"
#include "base/try.h"
#include "lab/load/quick_signer.h"
#include "lab/run/workspace.h"
#include "lab/wan/process.h"
#include "node/in_parallel.h"
#include "node/slate_file.h"
#include "node/text_file.h"
#include "scenario/voters.h"

namespace tallyrun::lab {
namespace {

// The most that an origin's true uplink allows when it sends every copy itself, less the packets' headers.
Rate direct_rate(const scenario::Scenario& scenario, std::size_t site) {
  constexpr double kPayloadShare = 0.94;
  return scenario.sites[site].uplink * kPayloadShare / static_cast<double>(scenario.sites.size() - 1);
}

const char* medium_of(const std::filesystem::path& folder) {
  return is_memory_backed(folder) ? "in memory-backed files" : "on the real disk";
}

absl::Status format_with(const std::filesystem::path& program, const node::Layout& layout) {
  std::atomic<bool> failed = false;
  node::in_parallel(layout.members.size(), [&](std::size_t site) {
    const node::LaidOutMember& member = layout.members[site];
    std::error_code ignored;  // the program refuses what is left
    std::filesystem::remove_all(member.config.origin_log, ignored);
    std::filesystem::remove_all(member.config.replicas, ignored);
    auto process = wan::Process::spawn({{program, "member", "format", "--config", member.config_file}});
    if (!process.ok() || process->wait() != 0) failed = true;
  });
  if (!failed) return absl::OkStatus();
  return absl::InternalError(program.string() +
                             " cannot format the stores; does it have that feature level?");
}

// A site has one IP address, so its two nodes differ in their ports.
absl::StatusOr<Installation::Failover> lay_out_failover(const std::filesystem::path& program,
                                                        const node::LaidOutMember& member,
                                                        const node::MemberPlan& plan) {
  node::Config first = member.config, second = member.config;
  second.listen = plan.other_addresses.front();
  first.api_listen = "127.0.0.1:7411";
  first.origin_log += ".first";
  first.replicas += ".first";
  const std::filesystem::path home = member.config_file.parent_path();
  TALLYRUN_TRY(node::write_text_file(home / "first.toml", node::to_toml(first)));
  TALLYRUN_TRY(node::write_text_file(home / "second.toml", node::to_toml(second)));
  return Installation::Failover{.second_command = {program, "node", "--config", home / "second.toml"},
                                .first_command = {program, "node", "--config", home / "first.toml"},
                                .first_data = {first.origin_log, first.replicas}};
}

}  // namespace

node::MemberPlan member_plan(const scenario::Scenario& scenario, std::size_t site) {
  node::MemberPlan plan{.name = fmt::format("site{}", site), .weight = scenario.sites[site].weight};
  plan.config.uplink = scenario.sites[site].declared_uplink;
  plan.config.downlink = scenario.sites[site].declared_downlink;
  plan.voter = std::ranges::binary_search(voters_of(scenario), site);
  return plan;
}

absl::StatusOr<std::vector<Installation>> TallyrunSystem::install(const scenario::Scenario& scenario,
                                                                  const Grounds& grounds) {
  const std::filesystem::path& logs = origin_logs_may_be_in_memory(scenario) ? grounds.memory : grounds.disk;
  storage_ = fmt::format("origin logs {}, replica stores {}", medium_of(logs), medium_of(grounds.memory));
  std::vector<node::MemberPlan> plans;
  for (std::size_t site = 0; site < scenario.sites.size(); ++site) {
    node::MemberPlan& plan = plans.emplace_back(member_plan(scenario, site));
    plan.address = grounds.hosts[site] + ":7400";
    if (scenario.fails_over(site)) plan.other_addresses = {grounds.hosts[site] + ":7410"};
    plan.config.origin_log = logs / "data" / plan.name / "origin";
    plan.config.replicas = grounds.memory / "data" / plan.name / "replicas";
    plan.config.relaying = options_.relaying;
    if (!options_.relaying) plan.config.stream_rate_max = direct_rate(scenario, site);
  }
  const auto layout =
      node::lay_out_network(grounds.disk / "network", plans, scenario.retention,
                            options_.feature_level.value_or(ledger::kFeatureLevel), options_.ordered);
  if (!layout.ok()) return layout.status();
  if (options_.feature_level) TALLYRUN_TRY(format_with(options_.program, *layout));
  keys_are_throwaway_ = true;
  roster_ = read_file(layout->roster).value_or("");

  std::vector<Installation> installations;
  for (const node::LaidOutMember& member : layout->members) {
    if (auto status = adopt(scenario, index_of(member.id), member.producer_key); !status.ok()) return status;
    installations.push_back({.command = {options_.program, "node", "--config", member.config_file},
                             .upgrade = options_.upgrade,
                             .data = {member.config.origin_log, member.config.replicas},
                             .in_memory = node::slate_file(layout->network, member.id),
                             .client_address = member.config.api_listen});
    if (!scenario.fails_over(index_of(member.id))) continue;
    const auto failover = lay_out_failover(options_.program, member, plans[index_of(member.id)]);
    TALLYRUN_TRY(failover);
    installations.back().failover = *failover;
  }
  return installations;
}

absl::Status TallyrunSystem::adopt(const scenario::Scenario& scenario, std::size_t site,
                                   const std::filesystem::path& producer_key) {
  // Often enough that the consumers do not hold up trimming.
  commit_period_ = std::clamp<Duration>(scenario.retention / 4, 250ms, 5s);
  const auto key = ledger::read_key_file(producer_key);
  if (key.ok()) producer_keys_.emplace(site, *key);
  return key.status();
}

Opener TallyrunSystem::produce(std::size_t site, Producer& producer) {
  const ledger::SigningKey& key = producer_keys_.at(site);
  if (keys_are_throwaway_) return submitting(site, QuickSigner{key}, producer);
  return submitting(site, std::bind_front(&ledger::SigningKey::sign, key), producer);
}

Opener TallyrunSystem::subscribe(std::size_t site, Subscriber& subscriber) {
  // Real ledgers do not all commit at the same instant.
  return consuming(subscriber, {commit_period_, commit_period_ * site / subscriber.origins()}, {},
                   options_.ordered ? &orders_ : nullptr);
}

Opener TallyrunSystem::observe(std::size_t, Inquiry& inquiry) { return observing(inquiry); }

}  // namespace tallyrun::lab
