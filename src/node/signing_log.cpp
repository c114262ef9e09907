#include "node/signing_log.h"

#include <fmt/core.h>

#include <sstream>

#include "ledger/hex.h"
#include "node/text_file.h"
#include "store/file_system.h"

namespace tallyrun::node {

absl::Status log_signing(const std::filesystem::path& key_file, const ledger::Roster& roster) {
  // So that two commands at once do not both find the list without an entry.
  const auto key = store::posix_file_system().open(key_file, store::Access::kRead);
  TALLYRUN_TRY(key);
  TALLYRUN_TRY((*key)->lock());

  std::error_code error;
  const std::string file = std::filesystem::canonical(key_file, error).string() + ".signed";
  if (error) return absl::ErrnoToStatus(error.value(), "cannot find " + key_file.string());
  const absl::StatusOr<std::string> log = read_text_file(file);
  if (!absl::IsNotFound(log.status())) TALLYRUN_TRY(log);

  const std::string network = ledger::to_hex(roster.network), parent = ledger::to_hex(roster.parent.digest),
                    digest = ledger::to_hex(roster.digest());
  std::istringstream lines{log.value_or("")};
  for (std::string line; std::getline(lines, line);) {
    std::string its_network, its_parent, its_digest;
    std::uint64_t its_version = 0;
    if (!(std::istringstream{line} >> its_network >> its_parent >> its_version >> its_digest))
      return absl::DataLossError(fmt::format("{} is damaged; restore it", file));
    if (its_digest == digest) return absl::OkStatus();
    if (its_network != network) continue;
    const bool prevails =
        its_parent != parent || roster.is_last_resort() ||
        roster.replaces.contains(ledger::from_hex<ledger::Digest>(its_digest).value_or(ledger::Digest{}));
    if (its_version < roster.version && prevails) continue;
    return absl::AlreadyExistsError(
        fmt::format("{0} has signed version {1} ({2:.16}), {3}. If that is in force, fetch it and propose "
                    "the change anew. If not, "
                    "complete it, or make this proposal void it: tallyrun roster replace --amend {2}",
                    key_file.string(), its_version, its_digest,
                    its_parent == parent ? "another successor of the same roster"
                                         : "which this proposal does not follow"));
  }
  return write_text_file(
      file, log.value_or("") + fmt::format("{} {} {} {}\n", network, parent, roster.version, digest));
}

}  // namespace tallyrun::node
