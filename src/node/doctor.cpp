#include "node/doctor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "absl/cleanup/cleanup.h"
#include "absl/time/clock.h"
#include "api/serving/tls.h"
#include "ledger/roster_chain.h"
#include "measure/path_mtu.h"
#include "net/interfaces.h"
#include "net/probe.h"
#include "net/sources.h"
#include "net/udp_socket.h"
#include "node/authority.h"
#include "node/budget.h"
#include "node/identity.h"
#include "node/in_parallel.h"
#include "node/roster_memory.h"
#include "store/opener.h"
#include "store/room.h"

namespace tallyrun::node {
namespace {

using Path = std::filesystem::path;
using Verdict = Finding::Verdict;

// Every receipt waits for one sync.
constexpr Duration kSyncTimeMax = 50ms;
constexpr std::size_t kKeyFileBytesMax = 1000;

Finding failure(std::string subject, const absl::Status& status) {
  return {Verdict::kFailure, std::move(subject), std::string{status.message()}};
}

Finding examine_roster(const Config& config, const Identity& identity) {
  const std::string fact = fmt::format("version {} is in force", identity.roster->version);
  const std::string file = config.roster.string();
  if (identity.roster->digest() == identity.roster_in_file->digest()) return {Verdict::kFine, "roster", fact};
  if (ledger::standing_of(*identity.roster_in_file, *identity.roster) == ledger::Standing::kConflict) {
    return {
        Verdict::kFailure, "roster",
        fmt::format("{}, and {} conflicts with it; update that with `tallyrun roster fetch`", fact, file)};
  }
  if (identity.roster_in_file->version > identity.roster->version) {
    return {Verdict::kWarning, "roster",
            fmt::format("{}, and version {} in {} awaits the voters", fact, identity.roster_in_file->version,
                        file)};
  }
  return {Verdict::kWarning, "roster",
          fmt::format("{}, but after a lost disk the node would start from version {} in {}; update that "
                      "with `tallyrun roster fetch`",
                      fact, identity.roster_in_file->version, file)};
}

Finding examine_key(const Config& config, const Identity& identity) {
  if (identity.roster->find(identity.self) == nullptr)
    return {Verdict::kFailure, "key", "the roster has removed this member"};
  if (key_in_force(identity.keys, *identity.roster, identity.self) == nullptr) {
    return {Verdict::kFailure, "key", "the roster names a newer key; set member.key to it"};
  }
  if (const std::vector<std::filesystem::path> exposed = exposed_secrets(config); !exposed.empty()) {
    return {Verdict::kWarning, "key",
            fmt::format("anybody can read it; run chmod 600 {}", exposed.front().string())};
  }
  return {Verdict::kFine, "key",
          fmt::format("{}, one of {} members in roster {}", identity.roster->name_of(identity.self),
                      identity.roster->members.size(), identity.roster->version)};
}

// Whoever steals the node must not be able to sign batches or rosters too.
std::vector<Finding> find_other_keys(const Path& directory, const Identity& identity) {
  std::vector<Finding> findings;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator{directory, ignored}) {
    if (!file.is_regular_file(ignored) || file.file_size(ignored) > kKeyFileBytesMax) continue;
    const absl::StatusOr<ledger::SigningKey> secret = ledger::read_key_file(file);
    if (!secret.ok()) continue;
    const auto is_its = [&](const ledger::Producer& it) {
      return it.key == secret->public_key() && !it.revoked_in;
    };
    const bool is_producers =
        std::ranges::any_of(identity.roster->find_present_or_former(identity.self)->producers, is_its);
    if (!is_producers && !identity.roster->governance.find(secret->public_key())) continue;
    findings.push_back(
        {Verdict::kWarning, "key",
         fmt::format("{} is a {}'s key, which a thief of this node would get too; move it to another machine",
                     file.path().string(), is_producers ? "producer" : "governor")});
  }
  return findings;
}

Finding examine_tls(const api::TlsFiles& files) {
  const Path& file = files.certificate;
  const absl::StatusOr<api::Tls> tls = api::Tls::load(files);
  if (!tls.ok()) return failure("TLS", tls.status());
  const absl::Time expiry = tls->validity.until;
  const absl::Duration left = expiry - absl::Now();
  const bool is_its_own = expiry_of(file).value_or(expiry) == expiry;
  const std::string fact =
      fmt::format("{}{} is valid until {}", is_its_own ? "" : "the clients' authority, or an issuer of ",
                  file.string(), absl::FormatTime("%F", expiry, absl::UTCTimeZone()));
  if (left > 30 * absl::Hours(24)) return {Verdict::kFine, "TLS", fact};
  return {left > absl::ZeroDuration() ? Verdict::kWarning : Verdict::kFailure, "TLS",
          fact + (is_its_own ? "; renew it, as with `tallyrun member renew`" : "; renew it")};
}

// Clients that call one site by its host in the roster will call the other so, but only at a failover.
std::optional<Finding> examine_hosts(const Path& certificate, const ledger::Member& self) {
  Names unnamed = hosts_of(self);
  const std::size_t named =
      std::erase_if(unnamed, [&](const std::string& host) { return names_host(certificate, host); });
  if (named == 0 || unnamed.empty()) return std::nullopt;
  return Finding{
      Verdict::kWarning, "TLS",
      fmt::format("{} does not name {}, so no client can call this member there; renew it, as with "
                  "`tallyrun member renew`",
                  certificate.string(), *unnamed.begin())};
}

// The median of a few small synced writes, to a file without a name.
absl::StatusOr<Duration> time_sync(const Path& directory) {
  const int file = open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (file < 0) return absl::ErrnoToStatus(errno, "cannot write in " + directory.string());
  const absl::Cleanup closer = [file] { close(file); };
  const std::string page(4096, 'x');
  std::array<Duration, 9> times{};
  for (Duration& time : times) {
    const Instant began = std::chrono::steady_clock::now();
    if (write(file, page.data(), page.size()) < 0 || fdatasync(file) != 0) {
      return absl::ErrnoToStatus(errno, "cannot sync in " + directory.string());
    }
    time = std::chrono::steady_clock::now() - began;
  }
  std::sort(times.begin(), times.end());
  return times[times.size() / 2];
}

std::string subject_of(store::Store store) {
  return store == store::Store::kOrigin ? "origin log" : "replicas";
}

absl::StatusOr<Disk> measure_disk(Path directory) {
  struct statfs disk {};
  directory = std::filesystem::absolute(directory);
  while (statfs(directory.c_str(), &disk) != 0 && errno == ENOENT) directory = directory.parent_path();
  const absl::StatusOr<Duration> sync = time_sync(directory);
  if (!sync.ok()) return sync.status();
  return Disk{.free_bytes = static_cast<double>(disk.f_bavail) * static_cast<double>(disk.f_bsize),
              .sync_time = *sync,
              .is_memory = disk.f_type == TMPFS_MAGIC};
}

Finding examine_store(store::Store store, const Path& directory, Rate intake, const Identity& identity) {
  const absl::Status is_ours = store::check_directory(
      store::posix_file_system(),
      {.directory = directory, .owner = {identity.roster->network, identity.self}, .store = store});
  if (!is_ours.ok()) return failure(subject_of(store), is_ours);
  const absl::StatusOr<Disk> disk = measure_disk(directory);
  return disk.ok() ? judge_disk(store, *disk, intake.bytes_in(identity.roster->retention))
                   : failure(subject_of(store), disk.status());
}

Finding examine_socket_buffers(std::size_t wanted) {
  const auto socket = net::UdpSocket::bind(net::any_address(0), wanted);
  if (!socket.ok()) return failure("socket buffers", socket.status());
  const std::size_t granted = (*socket)->buffer_bytes();
  if (granted >= wanted) return {Verdict::kFine, "socket buffers", fmt::format("{} bytes", granted)};
  return {Verdict::kWarning, "socket buffers",
          fmt::format("only {0} bytes; run sysctl -w net.core.rmem_max={1} net.core.wmem_max={1}", granted,
                      wanted)};
}

// Only a warning, since a router may forward the one to the other.
std::optional<Finding> examine_port(const Config& config, const ledger::Member& self) {
  const auto listened = net::parse_address(config.listen);
  for (const std::string& address : self.addresses()) {
    const auto listed = net::parse_address(address);
    if (!listened.ok() || !listed.ok() || listened->port == listed->port) return std::nullopt;
  }
  return Finding{Verdict::kWarning, "address",
                 fmt::format("peers send to {}, but the node listens on port {}; change either, or forward "
                             "both TCP and UDP",
                             self.address, listened->port)};
}

Finding judge_path(const ledger::Member& peer, const net::ProbeResult& result) {
  const std::string subject = fmt::format("{} at {}", peer.name, result.address);
  if (absl::IsUnavailable(result.handshake)) {
    return {Verdict::kFailure, subject,
            fmt::format("TCP: {}; start that node, or open its port in the firewalls",
                        std::string{result.handshake.message()})};
  }
  if (!result.handshake.ok()) return failure(subject, result.handshake);
  if (result.path_mtu == 0)
    return {Verdict::kFailure, subject, "TCP passes but UDP does not; open the same port for UDP"};
  if (result.path_mtu < measure::PathMtu::kBase) {
    return {Verdict::kFailure, subject,
            fmt::format("packets of {} bytes are lost, which every path must carry; raise the tunnel's MTU",
                        measure::PathMtu::kBase)};
  }
  return {Verdict::kFine, subject,
          fmt::format("TCP, TLS and UDP pass at MTU {}; round trip {:.1f} ms", result.path_mtu,
                      ratio(result.round_trip, 1ms))};
}

// A node uses whichever address works.
std::vector<Finding> judge_paths(const ledger::Member& peer, const std::vector<net::ProbeResult>& results,
                                 bool node_is_unanswered) {
  std::vector<Finding> findings;
  for (const net::ProbeResult& result : results) findings.push_back(judge_path(peer, result));
  if (std::ranges::count(findings, Verdict::kFine, &Finding::verdict) == 0) return findings;
  for (Finding& finding : findings) finding.verdict = std::min(finding.verdict, Verdict::kWarning);
  // An echo comes back to the port that asked for it, so it says nothing of the way to the node's own.
  if (node_is_unanswered) {
    findings.push_back({Verdict::kFailure, peer.name,
                        "it answers this command, but not the running node; let UDP in to this member's own "
                        "address and port, and see that the roster and DNS lead there"});
  }
  return findings;
}

std::vector<Finding> examine_paths(const Config& config, const Identity& identity, const AskNode& ask_node) {
  const auto& members = identity.roster->members;
  const ledger::Member& self = *identity.roster->find(identity.self);
  const ledger::SigningKey* const key = key_in_force(identity.keys, *identity.roster, identity.self);
  const net::Prober prober{identity.roster, key ? *key : identity.keys.front(),
                           net::find_sources(config.listen, self)};
  std::vector<std::vector<net::ProbeResult>> results(members.size());
  in_parallel(members.size(), [&](std::size_t i) {
    if (members[i].id != self.id)
      results[i] = net::probe(prober, members[i].id, config.mtu.value_or(net::interface_mtu()));
  });

  std::vector<Finding> findings;
  if (const std::optional<Finding> port = examine_port(config, self)) findings.push_back(*port);
  const std::set<MemberId> unanswered = ask_node();
  for (std::size_t i = 0; i < members.size(); ++i) {
    std::ranges::copy(judge_paths(members[i], results[i], unanswered.contains(members[i].id)),
                      std::back_inserter(findings));
  }
  return findings;
}

}  // namespace

Finding judge_disk(store::Store store, const Disk& disk, double retained_bytes) {
  const std::string subject = subject_of(store);
  const std::string facts =
      fmt::format("{:.1f} GB free, {:.1f} ms a sync", disk.free_bytes / 1e9, ratio(disk.sync_time, 1ms));
  if (disk.is_memory)
    return {Verdict::kWarning, subject, facts + "; this is memory, so move it to a real disk"};
  if (disk.sync_time > kSyncTimeMax)
    return {Verdict::kWarning, subject, facts + "; receipts will be slow, so use a faster disk"};
  const double fill = store == store::Store::kOrigin ? 1 : store::kReplicasFillAtLeast;
  if (const double needed = retained_bytes / fill; needed > disk.free_bytes) {
    return {
        Verdict::kWarning, subject,
        fmt::format("{}; a full link would need {:.0f} GB, so add space or shorten the roster's retention",
                    facts, needed / 1e9)};
  }
  return {Verdict::kFine, subject, facts};
}

std::vector<Finding> examine(const Path& config_file, const AskNode& ask_node) {
  const absl::StatusOr<Config> config = load_config(config_file);
  if (!config.ok()) return {failure("configuration", config.status())};
  const absl::StatusOr<Identity> identity = load_identity(*config);
  if (!identity.ok()) return {failure("key and roster", identity.status())};

  const Budget budget =
      budget_for(*config, config->uplink, config->downlink, this_machine(), memory_for(*identity->roster));
  const auto& members = identity->roster->members;
  const Rate own_stream =
      std::min(config->stream_rate_max, config->uplink / static_cast<double>(members.size()));
  std::vector<Finding> findings{
      {Verdict::kFine, "configuration",
       fmt::format("{} MB of memory, {} threads for sealing and hashing", budget.total_bytes / 1'000'000,
                   budget.threads)},
      examine_roster(*config, *identity),
      examine_key(*config, *identity),
      examine_store(store::Store::kOrigin, config->origin_log, own_stream, *identity),
      examine_store(store::Store::kReplicas, config->replicas, config->downlink, *identity),
      examine_socket_buffers(budget.transport.socket_buffer_bytes)};
  if (const absl::Status fits = check_room_for(*identity->roster, *config); !fits.ok())
    findings.push_back(failure("memory", fits));
  if (const absl::Status fits = this_machine().check_holds(budget.total_bytes); !fits.ok())
    findings.push_back({Verdict::kWarning, "memory", std::string{fits.message()}});
  for (const api::TlsFiles& files :
       {api::TlsFiles{config->tls_certificate, config->tls_key, config->tls_client_ca},
        api::TlsFiles{config->client_tls_certificate, config->client_tls_key, config->client_tls_ca}}) {
    if (!files.empty()) findings.push_back(examine_tls(files));
  }
  if (const auto hosts =
          examine_hosts(config->tls_certificate, *identity->roster->find_present_or_former(identity->self)))
    findings.push_back(*hosts);
  if (!config->tls_client_ca.empty() && config->submitters.empty() && config->readers.empty() &&
      config->operators.empty()) {
    findings.push_back({Verdict::kFailure, "roles",
                        "no client has one; name them in api.submitters, api.readers and api.operators"});
  }
  std::ranges::copy(find_other_keys(std::filesystem::absolute(config->key).parent_path(), *identity),
                    std::back_inserter(findings));

  if (identity->roster->find(identity->self) == nullptr) return findings;
  std::ranges::copy(examine_paths(*config, *identity, ask_node), std::back_inserter(findings));
  return findings;
}

}  // namespace tallyrun::node
