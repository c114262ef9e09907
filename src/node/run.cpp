#include "node/run.h"

#include <sys/resource.h>
#include <unistd.h>

#include "base/try.h"
#include "node/allocator.h"
#include "node/daemon.h"
#include "node/log_writer.h"
#include "node/machine.h"
#include "node/signals.h"

namespace tallyrun::node {
namespace {

// Key exchanges with a thousand members need more than the customary 1,024.
void allow_many_open_files() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

absl::Status reload(Daemon& daemon, const std::filesystem::path& config_file) {
  const absl::StatusOr<Config> config = load_config(config_file);
  TALLYRUN_TRY(config);
  daemon.reconfigure(*config);
  absl::StatusOr<Identity> identity = load_identity(*config);
  TALLYRUN_TRY(identity);
  daemon.reload(*std::move(identity));
  return absl::OkStatus();
}

}  // namespace

absl::Status run(const std::filesystem::path& config_file) {
  const absl::StatusOr<Config> config = load_config(config_file);
  TALLYRUN_TRY(config);
  const Signals signals{SIGTERM, SIGINT, SIGHUP, SIGUSR1};
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // a limit on file size is then an error, like a full disk
  allow_many_open_files();

  tune_allocator(budget_for(*config));
  LogWriter writer{STDERR_FILENO};
  std::ostream out{&writer};
  Log log{config->log_level, out};
  if (const absl::Status fits = this_machine().check_holds(budget_for(*config).total_bytes); !fits.ok())
    log.write(LogLevel::kWarning, "memory_short", std::string{fits.message()});
  const absl::StatusOr<std::unique_ptr<Daemon>> daemon = Daemon::start(*config, log);
  TALLYRUN_TRY(daemon);
  int received = signals.wait();
  for (; received == SIGHUP; received = signals.wait()) {
    const absl::Status reloaded = reload(**daemon, config_file);
    if (!reloaded.ok()) log.write(LogLevel::kError, "reload_failed", std::string{reloaded.message()});
  }
  (*daemon)->retire(received == SIGUSR1 ? engine::Farewell::kHandingOver : engine::Farewell::kRestarting);
  return (*daemon)->failure();
}

}  // namespace tallyrun::node
