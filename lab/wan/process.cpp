#include "lab/wan/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <functional>
#include <mutex>
#include <semaphore>
#include <thread>
#include <utility>

#include "base/check.h"
#include "lab/wan/descriptor.h"

#include "lab/wan/cores.h"

namespace tallyrun::lab::wan {
namespace {

// The kernel kills a child when the thread that made it ends, so one endless thread makes them all.
class ParentThread {
 public:
  static void run(const std::function<void()>& work) {
    static ParentThread& parent = *new ParentThread;
    const std::lock_guard one_at_a_time{parent.mutex_};
    parent.work_ = &work;
    parent.asked_.release();
    parent.done_.acquire();
  }

 private:
  ParentThread() { std::thread{&ParentThread::serve, this}.detach(); }

  void serve() {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_SETMASK, &all, nullptr);
    for (;;) {
      asked_.acquire();
      (*work_)();
      done_.release();
    }
  }

  std::mutex mutex_;
  const std::function<void()>* work_ = nullptr;
  std::binary_semaphore asked_{0};
  std::binary_semaphore done_{0};
};

std::vector<std::string> environment_with(const std::vector<std::string>& additions) {
  std::vector<std::string> entries = additions;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view ours{*entry};
    const auto replaces = [&](const std::string& added) {
      return added.starts_with(ours.substr(0, ours.find('=') + 1));
    };
    if (std::none_of(additions.begin(), additions.end(), replaces)) entries.emplace_back(ours);
  }
  return entries;
}

std::vector<char*> pointers_to(const std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  for (const std::string& text : texts) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

const bool one_session = std::getenv("T_SESSION");
struct Launch {
  char* const* arguments;
  char* const* environment;
  int input;
  int output;
  int network_namespace;
  pid_t parent = ::getpid();
  volatile int error = 0;
};

// Runs in the child, on the parent's memory: only system calls are safe here.
[[noreturn]] void become(Launch& launch) {
  sigset_t none;
  ::sigemptyset(&none);
  ::signal(SIGPIPE, SIG_DFL);
  const bool ready =
      ::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == launch.parent && (one_session ? ::setpgid(0, 0) == 0 : ::setsid() > 0) &&
      (launch.network_namespace < 0 || ::setns(launch.network_namespace, CLONE_NEWNET) == 0) &&
      ::dup2(launch.input, STDIN_FILENO) >= 0 && ::dup2(launch.output, STDOUT_FILENO) >= 0 &&
      ::dup2(launch.output, STDERR_FILENO) >= 0 && ::sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
  if (const auto& cores = divided_cores())
    ::sched_setaffinity(0, sizeof cores->for_children, &cores->for_children);
  ::close_range(STDERR_FILENO + 1, ~0U, 0);
  if (ready) ::execvpe(launch.arguments[0], launch.arguments, launch.environment);
  launch.error = errno;
  ::_exit(127);
}

// A fork would copy our page tables, and stall the emulator's threads meanwhile.
pid_t start_child(Launch& launch) {
  const pid_t id = ::vfork();
  if (id == 0) become(launch);
  if (id < 0) launch.error = errno;
  return id;
}

}  // namespace

absl::StatusOr<Process> Process::spawn(const Command& command, int network_namespace) {
  TALLYRUN_CHECK(!command.arguments.empty());
  const Descriptor input{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
  const Descriptor output{::open(command.output.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)};
  if (!output.valid()) return absl::ErrnoToStatus(errno, "cannot open " + command.output.string());

  const std::vector<std::string> entries = environment_with(command.environment);
  const std::vector<char*> arguments = pointers_to(command.arguments);
  const std::vector<char*> environment = pointers_to(entries);
  Launch launch{arguments.data(), environment.data(), input.get(), output.get(), network_namespace};
  pid_t id = 0;
  ParentThread::run([&] { id = start_child(launch); });

  Process process{id};
  if (launch.error != 0) return absl::ErrnoToStatus(launch.error, "cannot start " + command.arguments[0]);
  return process;
}

Process::Process(Process&& other) noexcept : id_{std::exchange(other.id_, 0)}, exit_code_{other.exit_code_} {}

Process& Process::operator=(Process&& other) noexcept {
  kill();
  id_ = std::exchange(other.id_, 0);
  exit_code_ = other.exit_code_;
  return *this;
}

void Process::signal(int number) const {
  if (id_ > 0 && !exit_code_) ::kill(id_, number);
}

std::optional<int> Process::exit_code() {
  reap(WNOHANG);
  return exit_code_;
}

int Process::wait() {
  reap(0);
  TALLYRUN_CHECK(exit_code_.has_value());
  return *exit_code_;
}

void Process::kill() {
  signal(SIGKILL);
  reap(0);
}

void Process::reap(int options) {
  if (id_ <= 0 || exit_code_) return;
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(id_, &status, options)) != id_) return;
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace tallyrun::lab::wan
