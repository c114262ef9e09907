#include <fcntl.h>
#include <fmt/core.h>
#include <grpc/support/cpu.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include "base/version.h"
#include "cli/arguments.h"
#include "cli/commands.h"
#include "cli/exit_status.h"
#include "cli/keys.h"
#include "cli/stop.h"
#include "ledger/roster_codec.h"
#include "store/mirror.h"

// jemalloc's settings. What is freed stays resident for a while, so any of it must serve any thread and size.
const char* malloc_conf = "narenas:1,oversize_threshold:0,lg_extent_max_active_fit:64,dirty_decay_ms:300";

// gRPC's client keeps an idle thread for each core of the machine, and has no setting for it. These take the
// place of its own functions.
unsigned gpr_cpu_num_cores() { return 1; }
unsigned gpr_cpu_current_cpu() { return 0; }

namespace tallyrun::cli {
namespace {

void add_all(Commands& commands) {
  // Running a network.
  add_up(commands);
  add_init(commands);
  add_node(commands);
  add_hold_port(commands);
  add_doctor(commands);
  add_keygen(commands);
  add_member(commands);
  add_roster(commands);

  // Using one.
  add_submit(commands);
  add_tail(commands);
  add_cut(commands);
  add_status(commands);
  add_consumer(commands);
  add_declare_current(commands);
  add_resubmit(commands);

  // Planning.
  add_plan(commands);

  // Auditing.
  add_archive(commands);
  add_verify(commands);
}

std::string version_text() {
  return fmt::format(
      "tallyrun {}\nwire format {} (speaks from {})\ndisk format {} (reads from {})\nroster format {} (reads "
      "from {})\nfeature level {}",
      to_string(this_version().release), this_version().wire, kWireVersionMin, store::kFormatVersion,
      store::kFormatVersionMin, ledger::kRosterFormat, ledger::kRosterFormatMin, ledger::kFeatureLevel);
}

// The next file or socket would take the number of a stream that is closed, and be read or written in its
// place. These stand-ins fail like the closed ones.
void fill_closed_streams(int, char**, char**) {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY, 0);
  }
}

// Libraries open descriptors before main.
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kBeforeAllElse = fill_closed_streams;

}  // namespace
}  // namespace tallyrun::cli

int main(int argc, char** argv) {
  // gRPC's threads may still use OpenSSL while the process exits.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  tallyrun::cli::end_at_stop();
  CLI::App program{"Tallyrun: every member's signed batches, delivered to every other member.", "tallyrun"};
  program.set_version_flag("--version", tallyrun::cli::version_text());
  tallyrun::cli::Commands commands{program};
  tallyrun::cli::add_all(commands);
  try {
    tallyrun::cli::parse_verbatim(program, {argv + 1, argv + argc});
  } catch (const CLI::ParseError& error) {
    std::ostringstream complaint;
    const int status = program.exit(error, std::cout, complaint);
    std::cerr << tallyrun::cli::without_token_uris(complaint.str());
    return status;
  }

  absl::Status outcome = commands.run_chosen();
  std::fflush(stdout);  // so that the error comes last
  if (std::ferror(stdout) != 0) outcome.Update(absl::UnavailableError("cannot write to standard output"));
  if (!outcome.ok())
    std::fputs(
        fmt::format("tallyrun: {}\n", tallyrun::cli::without_token_uris(std::string{outcome.message()}))
            .c_str(),
        stderr);
  return tallyrun::cli::exit_status_of(outcome);
}
