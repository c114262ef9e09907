#include "base/try.h"
#include "cli/commands.h"
#include "cli/put.h"
#include "ledger/hex.h"
#include "ledger/keys.h"

namespace tallyrun::cli {
namespace {

struct Options {
  std::string file;
};

absl::Status run(const Options& options) {
  const auto key = ledger::SigningKey::generate();
  TALLYRUN_TRY(ledger::write_key_file(options.file, key));
  put("{}\n", ledger::to_hex(key.public_key()));
  return absl::OkStatus();
}

}  // namespace

void add_keygen(Commands& commands) {
  auto [command, options] = commands.add("keygen", "Make a secret key, and print its public half", run);
  command.add_option("file", options.file, "Where to keep the secret; never overwritten")->required();
}

}  // namespace tallyrun::cli
