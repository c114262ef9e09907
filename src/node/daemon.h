// A running node: the engine, with real sockets, disks and threads around it.
#pragma once

#include <future>
#include <mutex>

#include "api/server.h"
#include "engine/link_size.h"
#include "node/budget.h"
#include "node/identity.h"
#include "node/log.h"
#include "node/loop.h"
#include "node/purger.h"

namespace tallyrun::node {

class Daemon {
 public:
  static absl::StatusOr<std::unique_ptr<Daemon>> start(const Config& config, Log& log);
  ~Daemon();

  // Takes new roles and TLS files, and names the changes that need a restart. The log has the outcome.
  void reconfigure(const Config& config);
  // Takes new keys and a newer roster. The log has the outcome.
  void reload(Identity identity);
  // Admits no more batches and hands relay duty over. Returns when that is done, or takes too long.
  void retire(engine::Farewell farewell);
  // After `retire`. Why it has sent its process SIGTERM, if it has.
  absl::Status failure() const;

 private:
  struct Awaited {
    std::function<bool(Instant)> holds;  // on the engine's thread
    std::promise<void> promise;
  };

  Daemon(const Config& config, Identity identity, Log& log);
  absl::Status open_engine();
  absl::Status open_transport();
  absl::Status open_api();
  // From any thread.
  Config last_loaded() const;

  // On the engine's thread.
  bool await(std::function<bool(Instant)> holds, Duration patience);
  void after_poll(const engine::Output& output, Instant now);
  void add_keys(const std::vector<ledger::SigningKey>& keys, Instant now);
  void follow_traffic(Instant now);
  void resize(std::string_view cause, Instant now);
  void follow_roster(Instant now);
  void make_room_for(const ledger::Roster& roster, Instant now);

  const Config config_;
  mutable std::mutex mutex_;  // of the next two
  Config last_loaded_ = config_;
  absl::Status failure_;
  std::size_t roster_bytes_;
  Budget budget_;
  Purger purger_;
  engine::LinkSize uplink_{config_.uplink, undeclared_link_max()},
      downlink_{config_.downlink, undeclared_link_max()};
  Log& log_;
  Identity identity_;
  const std::size_t datagram_overhead_;
  std::optional<Awaited> awaited_;

  Mailbox mailbox_;
  Executors executors_;
  std::unique_ptr<engine::Engine> engine_;
  std::unique_ptr<net::Transport> transport_;
  std::unique_ptr<api::Server> api_;
  std::optional<Loop> loop_;
};

}  // namespace tallyrun::node
