#include "lab/run/host.h"

#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "lab/run/disk_usage.h"
#include "lab/run/proc.h"

namespace tallyrun::lab {
namespace {

std::string last_line_of(const std::filesystem::path& file) {
  std::ifstream stream{file};
  std::string last;
  for (std::string line; std::getline(stream, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

}  // namespace

absl::Status Host::journal_disk(powerloss::DiskOptions options) {
  watch_ = std::make_unique<DiskWatch>();
  const auto on_durable = [this,
                           own = installation_.data.front().string()](const powerloss::DurableWrite& write) {
    if (write.file.native().starts_with(own)) watch_->search(write);
  };
  auto disk = powerloss::Disk::create(std::move(options), on_durable);
  if (!disk.ok()) return disk.status();
  disk_ = *std::move(disk);
  return absl::OkStatus();
}

void Host::follow_disk() {
  if (disk_) disk_->follow();
}

void Host::set_sync_delay(Duration delay) {
  if (disk_) disk_->set_sync_delay(delay);
}

absl::Status Host::start() {
  const std::lock_guard lock{mutex_};
  return spawn();
}

absl::Status Host::spawn() {
  process_.reset();
  cpu_seconds_before_ += std::exchange(cpu_seconds_, 0);
  wan::Command command{
      .arguments = has_failed_over_ ? installation_.failover->second_command : installation_.command,
      .output = log_};
  if (std::exchange(has_run_, true) && installation_.upgrade)
    command.arguments.front() = *installation_.upgrade;
  if (disk_) command.environment = disk_->environment();
  auto process = site_.spawn(command);
  if (!process.ok()) return process.status();
  process_ = *std::move(process);
  if (cores_) bind_to_cores(process_->id(), *cores_);
  if (pauses_ > 0) process_->signal(SIGSTOP);
  return absl::OkStatus();
}

void Host::pause() {
  const std::lock_guard lock{mutex_};
  if (++pauses_ == 1 && process_) process_->signal(SIGSTOP);
}

void Host::resume() {
  const std::lock_guard lock{mutex_};
  if (--pauses_ == 0 && process_) process_->signal(SIGCONT);
}

void Host::stall_until(Instant end) {
  if (const std::lock_guard lock{mutex_}; process_) process_->signal(SIGSTOP);
  std::this_thread::sleep_until(end);
  if (const std::lock_guard lock{mutex_}; process_ && pauses_ == 0) process_->signal(SIGCONT);
}

void Host::kill() {
  const std::lock_guard lock{mutex_};
  account();
  if (++kills_ == 1 && process_) process_->signal(SIGKILL);
}

absl::Status Host::damage_disk(const scenario::Event& event, Instant struck) {
  {
    const std::lock_guard lock{mutex_};
    process_.reset();
  }
  if (std::error_code ignored; event.action == scenario::Action::kPowerLoss)
    std::filesystem::remove(installation().in_memory, ignored);
  if (!disk_) return absl::OkStatus();
  disk_->follow();
  if (event.action == scenario::Action::kFailover) return fail_over();
  if (event.action == scenario::Action::kPowerLoss) return disk_->lose_power();
  if (event.action == scenario::Action::kRollback) return disk_->roll_back(struck - event.age);
  if (event.action == scenario::Action::kWipe) return disk_->wipe();
  return absl::OkStatus();
}

absl::Status Host::fail_over() {
  if (!installation_.failover) return absl::UnimplementedError("this system has no failover");
  std::error_code error;
  for (std::size_t index = 0; index < installation_.data.size() && !error; ++index) {
    std::filesystem::copy(installation_.data[index], installation_.failover->first_data[index],
                          std::filesystem::copy_options::recursive, error);
  }
  if (error) return absl::InternalError("cannot keep the first node's disk: " + error.message());
  std::filesystem::remove(installation_.in_memory, error);
  const std::lock_guard lock{mutex_};
  has_failed_over_ = true;
  return disk_->wipe();
}

absl::Status Host::bring_first_back() {
  const std::lock_guard lock{mutex_};
  if (!has_failed_over_) return absl::UnimplementedError("this system has no failover");
  auto process = site_.spawn({.arguments = installation_.failover->first_command,
                              .output = std::filesystem::path{log_}.replace_extension("first.log")});
  if (!process.ok()) return process.status();
  first_ = *std::move(process);
  return absl::OkStatus();
}

absl::Status Host::restart() {
  const std::lock_guard lock{mutex_};
  return --kills_ == 0 ? spawn() : absl::OkStatus();
}

void Host::confine_to(const cpu_set_t& cores) {
  const std::lock_guard lock{mutex_};
  cores_ = cores;
  if (process_) bind_to_cores(process_->id(), cores);
}

int Host::cores() {
  const std::lock_guard lock{mutex_};
  cpu_set_t allowed{};
  if (process_) ::sched_getaffinity(process_->id(), sizeof allowed, &allowed);
  return CPU_COUNT(&allowed);
}

bool Host::undisturbed() {
  const std::lock_guard lock{mutex_};
  return process_ && pauses_ == 0 && kills_ == 0;
}

void Host::account() {
  if (const auto code = first_ ? first_->exit_code() : std::nullopt) {
    death_ = fmt::format("has a first node that died with code {}", *code);
    first_.reset();
  }
  if (!process_ || kills_ > 0) return;
  cpu_seconds_ = std::max(cpu_seconds_, cpu_seconds_of(process_->id()));
  rss_peak_ = std::max(rss_peak_, rss_peak_of(process_->id()));
  if (const auto code = process_->exit_code()) {
    death_ = fmt::format("died with code {}, saying: {}", *code, last_line_of(log_));
    process_.reset();
  }
}

std::optional<std::string> Host::death() {
  const std::lock_guard lock{mutex_};
  return std::exchange(death_, std::nullopt);
}

Usage Host::usage() {
  const std::lock_guard lock{mutex_};
  account();
  return {.cpu_seconds = static_cast<float>(cpu_seconds_before_ + cpu_seconds_), .rss_peak = rss_peak_};
}

std::uint64_t Host::disk_bytes() {
  std::optional<pid_t> process;
  if (const std::lock_guard lock{mutex_}; process_) process = process_->id();
  return allocated_bytes(installation_.data, process);
}

}  // namespace tallyrun::lab
