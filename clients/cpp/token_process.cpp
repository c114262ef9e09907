#include "clients/cpp/token_process.h"

#include <dlfcn.h>
#include <link.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <memory>
#include <optional>
#include <vector>

namespace tallyrun::client {
namespace {

// In the environment, since whoever may set that could load any library anyway.
constexpr const char* kMark = "TALLYRUN_TOKEN_SESSION";
constexpr const char* kMarkSet = "TALLYRUN_TOKEN_SESSION=1";

// A step or a status code, and its text.
struct Packet {
  char kind = 0;
  std::string text;
};

bool send_packet(int line, const Packet& packet) {
  const std::string bytes = packet.kind + packet.text;
  return TEMP_FAILURE_RETRY(send(line, bytes.data(), bytes.size(), MSG_NOSIGNAL)) > 0;
}

std::optional<Packet> receive_packet(int line) {
  const ssize_t size = TEMP_FAILURE_RETRY(recv(line, nullptr, 0, MSG_PEEK | MSG_TRUNC));
  if (size <= 0) return std::nullopt;
  std::string bytes(size, '\0');
  if (TEMP_FAILURE_RETRY(recv(line, bytes.data(), bytes.size(), 0)) != size) return std::nullopt;
  return Packet{bytes[0], bytes.substr(1)};
}

// The shared libraries are ready by now, and nothing of the program has run.
[[gnu::constructor(101)]] void serve_if_a_child() {
  if (secure_getenv(kMark) == nullptr) return;
  unsetenv(kMark);
  for (const TokenSession session = session_in_this_process();
       const auto step = receive_packet(STDIN_FILENO);) {
    const absl::StatusOr<std::string> answer = session(static_cast<TokenStep>(step->kind), step->text);
    const auto code = static_cast<char>(answer.status().code());
    if (!send_packet(STDIN_FILENO, {code, answer.value_or(std::string{answer.status().message()})})) break;
  }
  _exit(0);
}

// Null unless it is sure to come to `serve_if_a_child`. Otherwise the program would run a second time.
const char* this_program() {
  Dl_info symbol{};
  void* object = nullptr;
  if (getauxval(AT_SECURE) != 0 || getuid() != geteuid() || getgid() != getegid() ||
      dladdr1(reinterpret_cast<void*>(&serve_if_a_child), &symbol, &object, RTLD_DL_LINKMAP) == 0 ||
      static_cast<link_map*>(object)->l_prev != nullptr)
    return nullptr;
  // In the tarball, this process is the loader.
  return getauxval(AT_BASE) == 0 ? secure_getenv("TALLYRUN_LAUNCHER") : "/proc/self/exe";
}

// In a session of its own, since producers still sign after a Ctrl-C. It inherits only the standard output
// and error.
std::optional<pid_t> spawn(const char* program, int line) {
  std::vector<const char*> environment{kMarkSet};
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) environment.push_back(*entry);
  environment.push_back(nullptr);
  const std::array<const char*, 2> words{"tallyrun-token", nullptr};

  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  posix_spawn_file_actions_init(&actions);
  posix_spawnattr_init(&attributes);
  pid_t child = 0;
  const bool has_started =
      posix_spawn_file_actions_adddup2(&actions, line, STDIN_FILENO) == 0 &&
      posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1) == 0 &&
      posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID) == 0 &&
      posix_spawn(&child, program, &actions, &attributes, const_cast<char**>(words.data()),
                  const_cast<char**>(environment.data())) == 0;
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  return has_started ? std::optional{child} : std::nullopt;
}

// It ends once its line is closed.
class Child {
 public:
  Child(pid_t id, int line) : id_{id}, line_{line} {}
  Child(const Child&) = delete;
  ~Child() {
    if (getpid() == parent_) shutdown(line_, SHUT_RDWR);  // a forked process may have a copy
    close(line_);
    TEMP_FAILURE_RETRY(waitpid(id_, nullptr, 0));
  }

  absl::StatusOr<std::string> take(TokenStep step, std::string_view text) const {
    std::optional<Packet> answer;
    if (getpid() == parent_ && send_packet(line_, {static_cast<char>(step), std::string{text}}))
      answer = receive_packet(line_);
    if (!answer) return absl::FailedPreconditionError("its module has crashed");
    if (answer->kind != 0) return absl::Status{static_cast<absl::StatusCode>(answer->kind), answer->text};
    return std::move(answer->text);
  }

 private:
  const pid_t parent_ = getpid(), id_;
  const int line_;
};

}  // namespace

TokenSession session_in_a_child() {
  const char* const program = this_program();
  std::array<int, 2> line{};
  if (program == nullptr || socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, line.data()) != 0)
    return nullptr;
  const std::optional<pid_t> id = spawn(program, line[1]);
  close(line[1]);
  if (id) return std::bind_front(&Child::take, std::make_shared<Child>(*id, line[0]));
  close(line[0]);
  return nullptr;
}

}  // namespace tallyrun::client
