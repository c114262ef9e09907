#include "custody/trimming/absences.h"

namespace tallyrun::custody {
namespace {

// Of all streams together: 1 MB, which is forty seconds of sixty saturated members.
constexpr std::uint64_t kHashesOfEachMax = 1 << 15;
constexpr std::size_t kHashesMax = 2 * kHashesOfEachMax, kAbsencesMax = 16;
// A member may have had a block that reaches the voters only much later.
constexpr std::uint64_t kSpareBlocks = 8;
// So that readers get their turns at the disk.
constexpr std::uint64_t kBlocksInARead = 32;

std::size_t hashes_in(const AbsencesRecord& record) {
  std::size_t count = 0;
  for (const AbsencesRecord::Absence& absence : record.absences) {
    for (const auto& [origin, span] : absence.spans) count += span.hashes.size();
  }
  return count;
}

}  // namespace

Absences::Absences(const Context& context, CommitPoint commit_point)
    : context_{context},
      commit_point_{std::move(commit_point)},
      record_{parse_record<AbsencesRecord>(context.recall(AbsencesRecord::kName, store::Store::kReplicas))
                  .value_or(AbsencesRecord{})} {
  for (const Absence& absence : record_.absences) {
    for (const MemberId member : absence.members) peers_[member].is_noted = true;
  }
}

void Absences::tick(Instant now) {
  if (!context_.is_voter(context_.self)) return;
  for (const MemberId id : context_.peers) {
    Peer& peer = peers_[id];
    if (context_.carrier.is_live(id, now)) {
      peer = {.live_since = std::min(peer.live_since, now), .was_heard = true};
    } else {
      peer.live_since = kNever;
    }
  }
  if (!sampled_at_) sampled_at_ = now, earlier_ = latest_ = ends();
  if (now - *sampled_at_ < context_.periods.lease()) return;
  sampled_at_ = now;
  note_returns(now);
  note_departures(/*has_waited=*/true);
  earlier_ = std::exchange(latest_, ends());
  store();
}

Absences::Heights Absences::ends() const {
  Heights heights;
  for (const ledger::Member* member : context_.roster->everybody())
    heights[member->id] = context_.archive.extent(member->id).end.height;
  return heights;
}

// A member waits a lease for the answers, once it has the roster and the floors.
void Absences::note_returns(Instant now) {
  const auto is_done = [&](MemberId member) {
    return !context_.is_peer(member) || peers_.of(member).live_since < now - 4 * context_.periods.lease();
  };
  for (Absence& absence : record_.absences) is_changed_ |= std::erase_if(absence.members, is_done) > 0;
  std::erase_if(record_.absences, [](const Absence& it) { return it.members.empty(); });
}

// Those who have been away longest are the first to be passed, so it is later ones that find no place. One
// that comes and goes takes two places at most.
void Absences::note_departures(bool has_waited) {
  if (record_.absences.size() >= kAbsencesMax) return;
  std::set<MemberId> members;
  for (auto& [id, peer] : peers_) {
    if (peer.live_since != kNever || !(peer.was_heard || has_waited) || std::exchange(peer.is_noted, true))
      continue;
    const auto is_of_peer = [id = id](const Absence& it) { return it.members.contains(id); };
    if (context_.is_peer(id) && std::ranges::count_if(record_.absences, is_of_peer) < 2) members.insert(id);
  }
  if (members.empty()) return;
  record_.absences.push_back({std::move(members), spans()});
  is_changed_ = true;
}

// A peer counts as live for less than a lease after its last word. So that came after the earlier sample.
std::map<MemberId, Absences::Span> Absences::spans() const {
  const std::uint64_t most = std::max(kHashesOfEachMax / context_.id_limit, 2 * kSpareBlocks);
  std::map<MemberId, Span> spans;
  for (const auto& [origin, end] : ends()) {
    const std::uint64_t grown = earlier_.contains(origin) ? end - std::min(earlier_.at(origin), end) : end;
    const std::uint64_t last = end + kSpareBlocks, count = std::min({grown + 2 * kSpareBlocks, most, last});
    spans[origin] = {.first = last - count + 1, .last = last};
  }
  return spans;
}

bool Absences::lets_go(MemberId origin, std::uint64_t height) {
  if (reading_.contains(origin)) return false;
  note_departures(/*has_waited=*/false);
  const std::uint64_t begin = context_.archive.extent(origin).begin.height;
  for (Absence& absence : record_.absences) {
    if (!absence.spans.contains(origin)) continue;
    Span& span = absence.spans.at(origin);
    if (span.next() <= begin && begin < span.last) span = {.first = begin + 1, .last = span.last};
    const std::uint64_t last = std::min({span.last, height, commit_point_(origin).height});
    if (span.next() <= begin || span.next() > last || hashes_in(record_) >= kHashesMax) continue;
    read(origin, span.next(), last);
    return false;
  }
  store();
  return true;
}

// A block that cannot be read gets a blank hash, and holds up no trim.
void Absences::read(MemberId origin, std::uint64_t first, std::uint64_t last) {
  reading_.insert(origin);
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, first, end = std::min(last + 1, first + kBlocksInARead)] {
        std::vector<ledger::Digest> hashes;
        for (std::uint64_t height = first; height < end; ++height) {
          const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
          hashes.push_back(block.ok() ? block->hash : ledger::Digest{});
        }
        return hashes;
      },
      [this, origin, first, last](const std::vector<ledger::Digest>& hashes, Instant) {
        reading_.erase(origin);
        for (Absence& absence : record_.absences) {
          const auto span = absence.spans.find(origin);
          for (std::uint64_t height = first; const ledger::Digest& hash : hashes) {
            if (span != absence.spans.end() && span->second.next() == height && height <= span->second.last)
              span->second.hashes.push_back(hash), is_changed_ = true;
            ++height;
          }
        }
        if (first + hashes.size() <= last) read(origin, first + hashes.size(), last);
      });
}

std::optional<ledger::Digest> Absences::hash_of(MemberId origin, std::uint64_t height) const {
  if (height > context_.archive.extent(origin).begin.height) return std::nullopt;
  for (const Absence& absence : record_.absences) {
    const auto found = absence.spans.find(origin);
    if (found == absence.spans.end()) continue;
    const Span& span = found->second;
    if (span.first <= height && height < span.next() && span.hashes[height - span.first] != ledger::Digest{})
      return span.hashes[height - span.first];
  }
  return std::nullopt;
}

// No trim waits for it, since the disk may be full.
void Absences::store() {
  if (!is_changed_ || std::exchange(is_storing_, true)) return;
  is_changed_ = false;
  context_.run(
      Executor::kReplicaUpkeep,
      [&archive = context_.archive, record = encode_record(record_)] {
        return archive.put(AbsencesRecord::kName, record, store::Store::kReplicas);
      },
      [this](const absl::Status& status, Instant) {
        is_storing_ = false;
        status.ok() ? store() : void(is_changed_ = true);
      });
}

}  // namespace tallyrun::custody
