#include "custody/ordering/allowances.h"

#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

// Of the spare room, at each tick. An origin may still use its last allowance while the others get new ones,
// which count that room as spare again.
constexpr double kPartSharedOut = 0.5;

}  // namespace

void Allowances::tick(Instant now) {
  if (!context_.roster->order_from) return;
  given_ = {};
  is_short_ = false;
  const std::optional<store::Room> room = disks_.room_of_replicas();
  if (room && context_.is_voter(context_.self)) share_out(*room);
  granted_ = granted(now);
}

// Half goes to all alike, and half by what each holds, so that one busy stream among many is not held up.
void Allowances::share_out(const store::Room& room) {
  std::uint64_t all = 1, largest = 0;
  for (const ledger::Member& member : context_.roster->members) {
    const std::uint64_t held = context_.archive.extent(member.id).bytes();
    all += held;
    largest = std::max(largest, held);
  }
  const std::uint64_t kept = unordered_bytes(room.for_stream(largest)) + room.margin();
  const auto members = static_cast<double>(context_.roster->members.size());
  for (const ledger::Member& member : context_.roster->members) {
    const store::Extent extent = context_.archive.extent(member.id);
    const std::uint64_t spare = std::max(room.for_stream(extent.bytes()), kept) - kept;
    const double share = (1 / members + static_cast<double>(extent.bytes()) / static_cast<double>(all)) / 2;
    given_[member.id] =
        extent.end.offset + static_cast<Offset>(kPartSharedOut * share * static_cast<double>(spare));
    is_short_ |= spare == 0;
  }
}

// A cut names no offsets. Blocks without batches do not count by themselves, since no cut need ever take
// them.
std::uint64_t Allowances::unordered_bytes(std::uint64_t room_bytes) {
  const order::Counts batches = log_.batches();
  std::map<MemberId, ledger::Sequence> moved;
  std::uint64_t bytes = 0;
  for (const MemberId origin : context_.archive.origins()) {
    const store::Extent extent = context_.archive.extent(origin);
    const ledger::Sequence first = ledger::kFirstSequence + batches.of(origin);
    Ordered& ordered = ordered_[origin];
    if (first >= extent.end.next_sequence) ordered = {0, extent.end.offset};
    if (first < extent.end.next_sequence && first != ordered.sequence) moved[origin] = first;
    bytes += extent.end.offset - std::clamp(ordered.offset, extent.whole_from().offset, extent.end.offset);
  }
  if (bytes > room_bytes / 4 && !moved.empty()) find_ordered(std::move(moved));
  return bytes;
}

void Allowances::find_ordered(std::map<MemberId, ledger::Sequence> first_unordered) {
  if (std::exchange(is_reading_, true)) return;
  context_.run(
      Executor::kReads,
      [&archive = context_.archive, first_unordered = std::move(first_unordered)] {
        std::map<MemberId, Ordered> found;
        for (const auto& [origin, sequence] : first_unordered) {
          const auto blocks = archive.read_batches(origin, sequence, 1);
          if (blocks.ok() && !blocks->empty()) found[origin] = {sequence, blocks->front().offset};
        }
        return found;
      },
      [this](const std::map<MemberId, Ordered>& found, Instant) {
        is_reading_ = false;
        for (const auto& [origin, ordered] : found) ordered_[origin] = ordered;
      });
}

// Nothing if it is away. A voter of release 0.6.0 sets no limit.
std::optional<Offset> Allowances::given_by(MemberId voter, Instant now) const {
  if (voter == context_.self) return given_to(voter).value_or(UINT64_MAX);
  if (!context_.carrier.is_live(voter, now)) return std::nullopt;
  return last_notes_.of(voter).allowance.value_or(UINT64_MAX);
}

// With fewer than a quorum in touch, it is for the lease to say when saving ends.
Offset Allowances::granted(Instant now) const {
  std::vector<Offset> offsets;
  for (const MemberId voter : context_.roster->voters()) {
    if (const std::optional<Offset> given = given_by(voter, now)) offsets.push_back(*given);
  }
  const std::size_t count = std::min(context_.roster->commit_quorum(), offsets.size());
  return count > 0 ? quorum::reached_by(count, std::move(offsets)) : UINT64_MAX;
}

std::vector<MemberId> Allowances::withholding(Offset end, Instant now) const {
  std::vector<MemberId> voters = context_.roster->voters();
  std::erase_if(voters, [&](MemberId voter) { return given_by(voter, now).value_or(UINT64_MAX) > end; });
  return voters;
}

}  // namespace tallyrun::custody
