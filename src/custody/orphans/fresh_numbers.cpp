#include "custody/orphans/fresh_numbers.h"

namespace tallyrun::custody {
namespace {

// Far more numbers than a producer can use between two commits. Two thousand of the longest leaps stay below
// 2^53, where JSON's numbers end.
constexpr std::uint64_t kLeapUnit = std::uint64_t{1} << 32,
                        kLeapLengths = 1021;  // a prime, since epochs jump by powers of two

}  // namespace

FreshNumbers::FreshNumbers(const Context& context, const RetryState& retries)
    : context_{context},
      retries_{retries},
      record_{parse_record<LeapRecord>(context.recall(LeapRecord::kName, store::Store::kOrigin))
                  .value_or(LeapRecord{})} {}

// Nobody waits for the record: the next start leaps unless it finds that of the epoch before its own.
void FreshNumbers::begin(ledger::Incarnation epoch, bool is_disk_intact) {
  if (std::exchange(has_begun_, true) && epoch == record_.epoch) return;
  if (epoch > 1 && (!is_disk_intact || record_.epoch + 1 != epoch)) {
    record_ = {.leap = kLeapUnit * (1 + epoch % kLeapLengths)};
    for (const ledger::Producer& producer :
         context_.roster->find_present_or_former(context_.self)->producers) {
      if (const auto highest = retries_.numbers().highest(producer.id)) record_.from[producer.id] = *highest;
    }
  }
  record_.epoch = epoch;
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, bytes = encode_record(record_)] {
        return archive.put(LeapRecord::kName, bytes);
      },
      [](const absl::Status&, Instant) {});
}

std::uint64_t FreshNumbers::of(ledger::ProducerId producer) const {
  const auto found = record_.from.find(producer);
  const std::uint64_t from = found == record_.from.end() ? 0 : found->second;
  // If the sum wraps round, there is no room for a leap.
  return std::max(retries_.numbers().highest(producer).value_or(0), from + record_.leap) + 1;
}

}  // namespace tallyrun::custody
