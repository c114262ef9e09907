#include "lab/run/workspace.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "lab/run/proc.h"
#include "lab/run/warm_memory.h"

namespace tallyrun::lab {
namespace {

namespace fs = std::filesystem;

const fs::path kMemory = "/dev/shm";
constexpr double kReserveBytes = 500e6;
// All stores together may grow this fast without warm memory.
constexpr Rate kColdMemoryRate = Rate::megabytes(300);
constexpr Rate kSmallPagesRate = Rate::megabytes(1500);  // and without large pages
// At that pace the first trim comes later than bytes_held allows for, and the stores would outgrow their
// memory.
constexpr double kWarmFactor = 2.25;
constexpr double kNodeBytes = 40e6;

double room_in(const fs::path& folder) {
  std::error_code error;
  const fs::space_info space = fs::space(folder, error);
  const double room = error ? 0 : static_cast<double>(space.available);
  return is_memory_backed(folder) ? std::min(room, memory_available()) : room;
}

// One copy of all that must be kept at once: the retention window, the longest absence, and time to trim.
double bytes_held(const scenario::Scenario& scenario) {
  Rate rate = plan::optimum(scenario.plan_at({}));
  for (const Duration time : scenario.turning_points())
    rate = std::max(rate, plan::optimum(scenario.plan_at(time)));
  Duration absence{};
  for (const scenario::Event& event : scenario.events) {
    if (event.is_fault()) absence = std::max(absence, event.end - event.begin + event.age);
  }
  return rate.bytes_in(std::min(scenario.retention + absence + 5s, scenario.load_end()));
}

absl::StatusOr<fs::path> new_folder_in(const fs::path& parent) {
  std::string name = fs::absolute(parent) / "tallyrun-lab-XXXXXX";
  if (::mkdtemp(name.data()) == nullptr)
    return absl::ErrnoToStatus(errno, "cannot make a folder in " + parent.string());
  return name;
}

// /dev/shm handles every 4 KiB page by itself, which the file systems of real disks no longer do. Only we and
// our children see this mount, and it ends with us. Where it is not allowed, the folder serves as it is.
void use_large_pages_in(const fs::path& folder) {
  if (::unshare(CLONE_NEWNS) != 0 || ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) return;
  const std::string options = fmt::format("huge=within_size,size={:.0f}", room_in(folder));
  ::mount("tmpfs", folder.c_str(), "tmpfs", 0, options.c_str());
}

// Waits until the lab is gone, even if it was killed. Its nodes die with it, but may write a little longer.
[[noreturn]] void be_janitor(int lifeline, std::initializer_list<fs::path> folders) {
  ::setsid();
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) std::signal(number, SIG_IGN);
  for (char byte = 0; ::read(lifeline, &byte, 1) != 0;) continue;
  for (const fs::path& folder : folders) {
    std::error_code error;
    for (int attempt = 0; attempt < 100; ++attempt, std::this_thread::sleep_for(100ms)) {
      fs::remove_all(folder, error);
      if (!error) break;
    }
  }
  ::_exit(0);
}

}  // namespace

bool is_memory_backed(const fs::path& folder) {
  struct statfs facts {};
  return ::statfs(folder.c_str(), &facts) == 0 &&
         (facts.f_type == TMPFS_MAGIC || facts.f_type == RAMFS_MAGIC);
}

Workspace::Needs Workspace::needs_of(const scenario::Scenario& scenario) {
  const auto sites = static_cast<double>(scenario.sites.size());
  const double own = bytes_held(scenario);
  return {.replica_bytes = own * (sites - 1),
          .origin_log_bytes = own,
          .node_bytes = sites * kNodeBytes,
          .logs_may_use_memory = origin_logs_may_be_in_memory(scenario),
          .growth = plan::optimum(scenario.plan_at({})) * sites};
}

absl::StatusOr<std::unique_ptr<Workspace>> Workspace::create(const Needs& needs, const fs::path& parent) {
  const double all = needs.replica_bytes + needs.origin_log_bytes;
  const bool in_memory =
      needs.may_use_memory &&
      all + kReserveBytes < std::min(room_in(kMemory), memory_available() - needs.node_bytes);
  const double on_disk = !in_memory ? all : needs.logs_may_use_memory ? 0 : needs.origin_log_bytes;
  if (on_disk + kReserveBytes > room_in(parent)) {
    return absl::ResourceExhaustedError(fmt::format(
        "the scenario needs {:.1f} GB in {}, which has {:.1f} GB free; see --directory and --scale",
        (on_disk + kReserveBytes) / 1e9, parent.string(), room_in(parent) / 1e9));
  }

  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return absl::ErrnoToStatus(errno, "pipe");
  const wan::Descriptor janitors_end{ends[0]};
  std::unique_ptr<Workspace> workspace{new Workspace};
  workspace->lifeline_ = wan::Descriptor{ends[1]};

  const auto disk = new_folder_in(parent);
  if (!disk.ok()) return disk.status();
  const auto memory = new_folder_in(in_memory ? kMemory : *disk);
  workspace->disk_ = *disk;
  workspace->memory_ = memory.value_or(*disk);
  workspace->memory_bytes_ =
      in_memory && needs.growth > kColdMemoryRate ? static_cast<std::size_t>(kWarmFactor * all) : 0;
  workspace->janitor_ = ::fork();
  if (workspace->janitor_ < 0) return absl::ErrnoToStatus(errno, "fork");
  if (workspace->janitor_ == 0) {
    workspace->lifeline_ = {};
    be_janitor(janitors_end.get(), {workspace->memory_, workspace->disk_});
  }
  workspace->has_large_pages_ = in_memory && needs.growth > kSmallPagesRate;
  if (workspace->has_large_pages_ && memory.ok()) use_large_pages_in(*memory);
  return workspace;
}

Workspace::~Workspace() {
  lifeline_ = {};
  while (janitor_ > 0 && ::waitpid(janitor_, nullptr, 0) < 0 && errno == EINTR) continue;
}

void Workspace::warm_memory() {
  warming_ = keep_memory_warm(std::min(memory_bytes_, static_cast<std::size_t>(memory_available() / 2)),
                              has_large_pages_);
}

absl::Status Workspace::check_room() const {
  for (const fs::path& folder : {disk_, memory_}) {
    if (room_in(folder) < kReserveBytes / 2)
      return absl::ResourceExhaustedError(folder.string() + " is full");
  }
  if (memory_available() < kReserveBytes) return absl::ResourceExhaustedError("the machine is out of memory");
  return absl::OkStatus();
}

}  // namespace tallyrun::lab
