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
    if (its_network != network || its_parent != parent || its_version < roster.version) continue;
    return absl::AlreadyExistsError(fmt::format(
        "{} has signed version {} ({:.16}), another successor of the same roster. If that is in force, fetch "
        "it and propose the change anew; if not, complete it, or see `tallyrun roster overrule`",
        key_file.string(), its_version, its_digest));
  }
  return write_text_file(
      file, log.value_or("") + fmt::format("{} {} {} {}\n", network, parent, roster.version, digest));
}

}  // namespace tallyrun::node
