#include "node/daemon.h"
#include "net/interfaces.h"
#include "node/processor.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "base/try.h"
#include "node/allocator.h"
#include "node/roster_memory.h"
#include "node/slate_file.h"

namespace tallyrun::node {
namespace {

// Handing over takes a few round trips. If the peers do not answer, they have stopped relying on us anyway.
constexpr Duration kRetireTimeMax = 5s;

api::Access access_in(const Config& config) {
  return {{config.tls_certificate, config.tls_key, config.tls_client_ca},
          {config.submitters, config.readers, config.operators}};
}

// The others are for the stores and the key exchanges.
std::size_t descriptors_for_clients() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 4;
}

std::uint64_t draw_seed() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Daemon>> Daemon::start(const Config& config, Log& log) {
  absl::StatusOr<Identity> identity = load_identity(config);
  TALLYRUN_TRY(identity);
  TALLYRUN_TRY(check_room_for(*identity->roster, config));
  for (const std::filesystem::path& file : exposed_secrets(config)) {
    log.write(LogLevel::kWarning, "key_exposed",
              fmt::format("anybody can get at it; run chmod 600 {}", file.string()));
  }
  std::unique_ptr<Daemon> daemon{new Daemon{config, *std::move(identity), log}};
  TALLYRUN_TRY(daemon->open_engine());
  TALLYRUN_TRY(daemon->open_transport());
  TALLYRUN_TRY(daemon->open_api());

  const std::shared_ptr<const ledger::Roster> roster = daemon->engine_->roster();
  log.write(LogLevel::kInfo, "started",
            fmt::format("{}, one of {} members in roster {}; API on {}; {} MB of memory",
                        roster->name_of(daemon->identity_.self), roster->members.size(), roster->version,
                        config.api_listen, daemon->budget_.total_bytes / 1'000'000));
  daemon->loop_.emplace(*daemon->engine_, *daemon->transport_, daemon->executors_, daemon->mailbox_,
                        std::bind_front(&Daemon::after_poll, daemon.get()));
  return daemon;
}

Daemon::Daemon(const Config& config, Identity identity, Log& log)
    : config_{config},
      roster_bytes_{memory_for(*identity.roster)},
      budget_{budget_for(config, config.uplink, config.downlink, this_machine(), roster_bytes_)},
      log_{log},
      identity_{std::move(identity)},
      datagram_overhead_{net::datagram_overhead(*identity_.roster)},
      executors_{budget_.threads, mailbox_} {}

Daemon::~Daemon() {
  api_ = nullptr;
  loop_.reset();
  executors_.stop();
  while (!mailbox_.take().empty()) continue;
}

absl::Status Daemon::open_engine() {
  const engine::Settings settings{
      .multicast = {.self = identity_.self,
                    .uplink_hint = config_.uplink,
                    .downlink_hint = config_.downlink,
                    .datagram_bytes = config_.mtu.value_or(net::interface_mtu()) - datagram_overhead_,
                    .datagram_overhead = datagram_overhead_,
                    .memory_bytes = budget_.engine.multicast_bytes,
                    .relaying = config_.relaying,
                    .stream_rate_max = config_.stream_rate_max,
                    .version = {this_version().release, this_version().wire, ledger::kFeatureLevel},
                    .processor = measure_processor(config_)},
      .custody = {.memory_bytes = budget_.engine.custody_bytes,
                  .consumer_lag = config_.consumer_lag,
                  .exempt_consumers = config_.exempt_consumers,
                  .wall_clock = [] { return std::chrono::system_clock::now(); }},
      .store = {.origin_directory = config_.origin_log,
                .replica_directory = config_.replicas,
                .cache_bytes = budget_.engine.cache_bytes}};
  const absl::StatusOr<custody::Slate> slate =
      open_slate(slate_file(identity_.roster->network, identity_.self));
  if (!slate.ok()) {
    log_.write(LogLevel::kWarning, "no_mark",
               fmt::format("{}; so after a crash this node will wait for every member",
                           std::string{slate.status().message()}));
  }
  engine::Host host{store::posix_file_system(), executors_,  identity_.keys,
                    identity_.roster_in_file,   draw_seed(), slate.value_or(custody::Slate{})};
  if (const absl::Status fits = check_room_to_enact(*host.roster, config_);
      !fits.ok() && host.roster->version > identity_.roster->version) {
    log_.write(LogLevel::kError, "roster",
               fmt::format("the file's proposal is not put to the voters: {}", std::string{fits.message()}));
    host.roster = identity_.roster;
  }
  host.slate.is_disk_aged = is_aged(config_.origin_log);
  auto engine = engine::Engine::open(settings, host, std::chrono::steady_clock::now());
  TALLYRUN_TRY(engine);
  engine_ = *std::move(engine);
  return absl::OkStatus();
}

absl::Status Daemon::open_transport() {
  const std::shared_ptr<const ledger::Roster> roster = engine_->roster();
  const ledger::SigningKey* const key = key_in_force(identity_.keys, *roster, identity_.self);
  if (key == nullptr) {
    return absl::FailedPreconditionError(
        fmt::format("roster {} has replaced the key in {}; set member.key to the new key", roster->version,
                    config_.key.string()));
  }
  auto transport = net::Transport::open(
      {.self = identity_.self,
       .listen = config_.listen,
       .resources = budget_.transport,
       .wake = [this] { mailbox_.wake(); },
       .complain = [this](std::string_view event,
                          const std::string& text) { log_.write(LogLevel::kWarning, event, text); },
       // From the files, since the next key may have been made since the start.
       .held_keys = [this] { return read_keys(last_loaded()).value_or(std::vector<ledger::SigningKey>{}); },
       .on_briefed =
           [this](const std::shared_ptr<const ledger::Roster>& newer) {
             mailbox_.post([this, newer](Instant now) { engine_->set_roster(newer, now).IgnoreError(); });
           },
       .on_verdict =
           [this](MemberId peer, Verdict verdict) {
             mailbox_.post([this, peer, verdict = std::move(verdict)](Instant now) {
               engine_->on_verdict(peer, verdict, now);
             });
           },
       .on_turned_away =
           [this](MemberId peer, Candidacy candidacy) {
             mailbox_.post(
                 [this, peer, candidacy](Instant now) { engine_->on_turned_away(peer, candidacy, now); });
           }},
      roster, *key);
  TALLYRUN_TRY(transport);
  transport_ = *std::move(transport);
  return absl::OkStatus();
}

absl::Status Daemon::open_api() {
  auto api = api::Server::start(
      {.self = identity_.self,
       .listen = config_.api_listen,
       .access = access_in(config_),
       .http_listen = config_.http_listen,
       .memory_bytes = budget_.api_bytes,
       .descriptors_max = descriptors_for_clients(),
       .delivery_threads = budget_.delivery_threads,
       .transport = transport_.get(),
       .check_room = [this](const ledger::Roster& roster) { return check_room_to_enact(roster, config_); },
       .complain = [this](std::string_view event,
                          const std::string& text) { log_.write(LogLevel::kWarning, event, text); }},
      *engine_, executors_);
  TALLYRUN_TRY(api);
  api_ = *std::move(api);
  return absl::OkStatus();
}

Config Daemon::last_loaded() const {
  const std::lock_guard lock{mutex_};
  return last_loaded_;
}

absl::Status Daemon::failure() const {
  const std::lock_guard lock{mutex_};
  return failure_;
}

void Daemon::reconfigure(const Config& config) {
  {
    const std::lock_guard lock{mutex_};
    last_loaded_ = config;
  }
  if (const std::vector<std::string> keys = changes_for_a_restart(config_, config); !keys.empty()) {
    log_.record(LogLevel::kWarning, "restart_needed",
                fmt::format("the change of {} is not applied until a restart", fmt::join(keys, ", ")));
  }
  if (const absl::Status changed = api_->change_access(access_in(config)); !changed.ok()) {
    return log_.record(LogLevel::kError, "reload_failed",
                       "the API's roles and TLS files stay as they were: " + std::string{changed.message()});
  }
  log_.record(LogLevel::kInfo, "access_reloaded",
              "the API's roles and TLS files are those of the configuration");
}

void Daemon::reload(Identity identity) {
  mailbox_.post([this, identity = std::move(identity)](Instant now) {
    if (identity.self != identity_.self) {
      return log_.write(LogLevel::kError, "reload_failed", "the key is another member's");
    }
    add_keys(identity.keys, now);
    follow_roster(now);
    absl::Status taken = check_room_to_enact(*identity.roster_in_file, config_);
    if (taken.ok()) taken = engine_->take_roster_file(identity.roster_in_file, now);
    if (!taken.ok()) return log_.write(LogLevel::kError, "reload_failed", std::string{taken.message()});
    log_.write(LogLevel::kInfo, "reloaded",
               fmt::format("{} keys; the file has roster {}", identity_.keys.size(),
                           identity.roster_in_file->version));
  });
}

void Daemon::add_keys(const std::vector<ledger::SigningKey>& keys, Instant now) {
  for (const ledger::SigningKey& key : keys) {
    if (std::ranges::count(identity_.keys, key.public_key(), &ledger::SigningKey::public_key) > 0) continue;
    identity_.keys.push_back(key);
    engine_->add_key(key, now);
  }
}

void Daemon::retire(engine::Farewell farewell) {
  mailbox_.post([this, farewell](Instant now) { engine_->retire(now, farewell); });
  const bool in_time = await([this](Instant now) { return engine_->retired(now); }, kRetireTimeMax);
  log_.write(LogLevel::kInfo, "stopping",
             in_time ? "relay duty is handed over" : "gave up handing over relay duty");
}

bool Daemon::await(std::function<bool(Instant)> holds, Duration patience) {
  std::promise<void> promise;
  const std::future<void> done = promise.get_future();
  mailbox_.post([this, awaited = Awaited{std::move(holds), std::move(promise)}](Instant) mutable {
    awaited_ = std::move(awaited);
  });
  return done.wait_for(patience) == std::future_status::ready;
}

void Daemon::after_poll(const engine::Output& output, Instant now) {
  for (const custody::Notice& notice : output.notices) log_.tell(notice, now);
  if (output.roster) follow_roster(now);
  transport_->set_lease(engine_->lease());
  transport_->set_candidacy(engine_->candidacy());
  for (const MemberId peer : output.restarting) transport_->reserve_place(peer, now);
  for (const MemberId peer : output.outdated) transport_->open_place(peer, now);
  follow_traffic(now);
  purger_.watch(budget_.total_bytes, now);
  if (awaited_ && awaited_->holds(now)) std::exchange(awaited_, std::nullopt)->promise.set_value();
}

void Daemon::follow_traffic(Instant now) {
  const net::Transport::Traffic traffic = transport_->traffic();
  const bool uplink_grew = uplink_.on_carried(traffic.bytes_sent, now);
  if (downlink_.on_carried(traffic.bytes_received, now) || uplink_grew)
    resize("the links carry more than is declared", now);
}

void Daemon::resize(std::string_view cause, Instant now) {
  Budget next = budget_for(config_, uplink_.rate(), downlink_.rate(), this_machine(), roster_bytes_);
  // No thread ends before the node does.
  next.transport.threads = next.threads = std::max(next.threads, budget_.threads);
  if (next.engine == budget_.engine && next.transport == budget_.transport &&
      next.total_bytes == budget_.total_bytes)
    return;
  const Budget before = std::exchange(budget_, next);
  engine_->set_memory(budget_.engine);
  transport_->set_resources(budget_.transport);
  executors_.set_threads(budget_.threads);
  keep_freed_memory(budget_);
  if (budget_.total_bytes == before.total_bytes && budget_.threads == before.threads) return;
  log_.write(LogLevel::kInfo, "grown",
             fmt::format("{}; now {} MB of memory and {} threads", cause, budget_.total_bytes / 1'000'000,
                         budget_.threads),
             now);
}

// The voters have committed it, so it cannot be refused. The node stops as it would for a restart.
void Daemon::make_room_for(const ledger::Roster& roster, Instant now) {
  if (const std::size_t bytes = memory_for(roster); std::exchange(roster_bytes_, bytes) != bytes)
    resize("the roster has grown", now);
  const absl::Status fits = check_room_for(roster, config_);
  if (fits.ok()) return;
  const std::lock_guard lock{mutex_};
  if (std::exchange(failure_, fits).ok()) kill(getpid(), SIGTERM);
}

void Daemon::follow_roster(Instant now) {
  const std::shared_ptr<const ledger::Roster> roster = engine_->roster();
  make_room_for(*roster, now);
  if (key_in_force(identity_.keys, *roster, identity_.self) == nullptr) {
    if (const auto keys = read_keys(last_loaded()); keys.ok()) add_keys(*keys, now);
  }
  const ledger::SigningKey* const key = key_in_force(identity_.keys, *roster, identity_.self);
  transport_->set_roster(roster, key != nullptr ? *key : identity_.keys.front());
  if (key == nullptr && roster->find(identity_.self) != nullptr) {
    log_.write(LogLevel::kError, "key_missing",
               fmt::format("the roster names a new key; put it in {} and send SIGHUP",
                           next_key_file(last_loaded()).string()));
  }
  if (net::datagram_overhead(*roster) > datagram_overhead_) {
    log_.write(LogLevel::kWarning, "restart_advised",
               "the roster may now lead to IPv6, which needs smaller datagrams");
  }
}

}  // namespace tallyrun::node
