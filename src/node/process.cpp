#include "node/process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

namespace tallyrun::node {
namespace {

constexpr int kCouldNotStart = 127;

[[noreturn]] void become(char* const* arguments, const char* output) {
  sigset_t none;
  sigemptyset(&none);
  pthread_sigmask(SIG_SETMASK, &none, nullptr);
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const int file = open(output, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (dup2(file, STDOUT_FILENO) >= 0 && dup2(file, STDERR_FILENO) >= 0) execv(arguments[0], arguments);
  _exit(kCouldNotStart);
}

}  // namespace

Process::Process(const std::vector<std::string>& command, const std::filesystem::path& output) {
  std::vector<char*> arguments(command.size() + 1);
  for (std::size_t i = 0; i < command.size(); ++i) arguments[i] = const_cast<char*>(command[i].c_str());
  id_ = fork();
  if (id_ == 0) become(arguments.data(), output.c_str());
  if (id_ < 0) exit_code_ = kCouldNotStart;
}

Process::~Process() {
  signal(SIGKILL);
  wait();
}

void Process::signal(int number) const {
  if (exit_code_) return;
  kill(id_, number);
  // Its threads run on until one of them has got a core and taken the signal.
  if (siginfo_t change{}; number == SIGSTOP) waitid(P_PID, id_, &change, WSTOPPED | WEXITED | WNOWAIT);
}

std::optional<int> Process::exit_code() {
  if (!exit_code_) reap(WNOHANG);
  return exit_code_;
}

int Process::wait() {
  while (!exit_code_) reap(0);
  return *exit_code_;
}

void Process::reap(int flags) {
  int status = 0;
  if (waitpid(id_, &status, flags) != id_) return;
  exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
}

}  // namespace tallyrun::node
