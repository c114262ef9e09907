#include "base/try.h"
#include "cli/commands.h"
#include "cli/local_network.h"

namespace tallyrun::cli {
namespace {

absl::Status run(const LocalNetworkOptions& options) {
  const absl::StatusOr<node::Layout> layout = lay_out(options);
  TALLYRUN_TRY(layout);
  print(*layout, {}, options.json);
  return absl::OkStatus();
}

}  // namespace

void add_init(Commands& commands) {
  auto [command, options] =
      commands.add("init", "Make the keys, roster and configurations of a local network", run);
  command.add_option("directory", options.directory, "Where to put them")->required();
  add_flags(command, options);
  command.footer(
      "Members that must not share their secrets use `member create` and `roster create` instead.");
}

}  // namespace tallyrun::cli
