// A site's machine: the node's process and its disk, and what can be done to them.
#pragma once

#include <sched.h>

#include <mutex>

#include "lab/load/clock.h"
#include "lab/load/system.h"
#include "lab/run/disk_watch.h"
#include "lab/wan/site.h"

namespace tallyrun::lab {

// Any thread may call any method. Faults may overlap: the node runs again when the last has ended.
class Host {
 public:
  Host(const wan::Site& site, Installation installation, std::filesystem::path log)
      : site_{site}, installation_{std::move(installation)}, log_{std::move(log)} {}

  const Installation& installation() const { return installation_; }
  const std::filesystem::path& log() const { return log_; }

  // Before the first start. Faults of the disk need it.
  absl::Status journal_disk(powerloss::DiskOptions options);
  DiskWatch* watch() { return watch_.get(); }
  void follow_disk();
  void set_sync_delay(Duration delay);

  absl::Status start();
  void pause();
  void resume();
  // A pause that is no fault, and so excuses nothing. It returns at the end.
  void stall_until(Instant end);
  // Strikes at once, without waiting for the process to go.
  void kill();
  // After kill().
  absl::Status damage_disk(const scenario::Event& event, Instant struck);
  absl::Status restart();
  // After a failover, the first node starts beside the second. No client and no fault reaches it.
  absl::Status bring_first_back();
  // Also after a restart.
  void confine_to(const cpu_set_t& cores);
  // How many the node may use now; 0 if it does not run.
  int cores();

  // Neither paused nor killed by the lab.
  bool undisturbed();
  // Says it once, if the node has ended without the lab's doing.
  std::optional<std::string> death();
  // Over all the node's lives.
  Usage usage();
  std::uint64_t disk_bytes();

 private:
  absl::Status spawn();
  absl::Status fail_over();
  void account();

  const wan::Site& site_;
  const Installation installation_;
  const std::filesystem::path log_;
  std::unique_ptr<DiskWatch> watch_;
  std::unique_ptr<powerloss::Disk> disk_;

  std::mutex mutex_;
  std::optional<wan::Process> process_, first_;
  bool has_run_ = false, has_failed_over_ = false;
  std::optional<std::string> death_;
  std::optional<cpu_set_t> cores_;
  int pauses_ = 0, kills_ = 0;
  double cpu_seconds_before_ = 0, cpu_seconds_ = 0;
  std::uint64_t rss_peak_ = 0;
};

}  // namespace tallyrun::lab
