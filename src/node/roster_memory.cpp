#include "node/roster_memory.h"

#include <fmt/core.h>

#include "ledger/boundary.h"
#include "node/budget.h"

namespace tallyrun::node {
namespace {

// Measured: 1.5 kB for its entry and its numbers, and 1.2 more while the roster's file is read again.
constexpr std::size_t kBytesOfAProducer = 3'000;
// Of the log, without the producers that it adds.
constexpr std::size_t kBytesOfAnEntry = 2'000, kBytesOfASignature = 128;
constexpr std::size_t kBytesFree = 4'000'000;

std::size_t producers_in(const ledger::Roster& roster) {
  std::size_t count = 0;
  for (const ledger::Member* member : roster.everybody()) count += member->producers.size();
  return count;
}

std::size_t bytes_of(const ledger::Roster& roster) {
  std::size_t entries = 0, signatures = 0;
  for (const ledger::Roster* version : roster.chain()) {
    entries += 1 + version->decisions.size();
    signatures += version->signatures.size() + (version->commit ? version->commit->signatures.size() : 0);
    for (const ledger::Decision& decision : version->decisions)
      signatures += decision.commit.signatures.size();
  }
  return producers_in(roster) * kBytesOfAProducer + entries * kBytesOfAnEntry +
         signatures * kBytesOfASignature;
}

// At most: every voter signs, and each frozen stream takes a decision of its own.
std::size_t bytes_to_come(const ledger::Roster& roster) {
  std::size_t bytes = 0;
  for (const ledger::Roster* version : roster.chain()) {
    if (version->commit || !version->parent.roster) continue;
    bytes += std::max(version->voters().size(), version->parent.roster->voters().size()) * kBytesOfASignature;
  }
  for (const ledger::Member* member : roster.everybody()) {
    if (ledger::Withdrawals::of(roster, member->id).frozen_by)
      bytes += kBytesOfAnEntry + roster.voters().size() * kBytesOfASignature;
  }
  return bytes;
}

std::size_t charge_for(std::size_t bytes) { return bytes - std::min(bytes, kBytesFree); }

absl::Status check_room(const ledger::Roster& roster, std::size_t bytes, const Config& config) {
  const std::size_t needed = kUnsharedBytes + kSharedBytesMin + charge_for(bytes);
  if (config.memory_bytes.value_or(needed) >= needed) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("roster {} needs a memory limit of {} MB, for its {} producers and its history, and this "
                  "node has {} MB; "
                  "raise resources.memory at every member that sets less, and restart its node",
                  roster.version, (needed + 999'999) / 1'000'000, producers_in(roster),
                  *config.memory_bytes / 1'000'000));
}

}  // namespace

std::size_t memory_for(const ledger::Roster& roster) { return charge_for(bytes_of(roster)); }

absl::Status check_room_for(const ledger::Roster& roster, const Config& config) {
  return check_room(roster, bytes_of(roster), config);
}

absl::Status check_room_to_enact(const ledger::Roster& roster, const Config& config) {
  return check_room(roster, bytes_of(roster) + bytes_to_come(roster), config);
}

}  // namespace tallyrun::node
