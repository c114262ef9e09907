#include "base/try.h"
#include "cli/commands.h"
#include "cli/keys.h"
#include "cli/put.h"
#include "ledger/hex.h"

namespace tallyrun::cli {
namespace {

struct Options {
  std::string key;
};

template <auto kObtain>
absl::Status print_public_half(const Options& options) {
  const absl::StatusOr<client::Signer> key = kObtain(options.key, ask_at_terminal);
  TALLYRUN_TRY(key);
  put("{}\n", ledger::to_hex(key->public_key()));
  return absl::OkStatus();
}

}  // namespace

void add_keygen(Commands& commands) {
  const auto make = commands.add("keygen", "Make a secret key, and print its public half",
                                 print_public_half<client::Signer::generate>);
  make.command
      .add_option("key", make.options.key,
                  "Where to keep the secret: a file or a PKCS#11 URI; never overwritten")
      ->required();
  const auto show = commands.add("pubkey", "Print the public half of a secret key",
                                 print_public_half<client::Signer::open>);
  show.command.add_option("key", show.options.key, "A key file or a PKCS#11 URI")->required();
}

}  // namespace tallyrun::cli
