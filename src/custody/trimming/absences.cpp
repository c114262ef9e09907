#include "custody/trimming/absences.h"

#include "custody/trimming/announcements.h"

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

Absences::Absences(const Context& context, const LastNotes& notes, const Floors& floors, const Lists& lists,
                   CommitPoint commit_point)
    : context_{context},
      notes_{notes},
      floors_{floors},
      lists_{lists},
      commit_point_{std::move(commit_point)},
      record_{parse_record<AbsencesRecord>(context.recall(AbsencesRecord::kName, store::Store::kReplicas))
                  .value_or(AbsencesRecord{})} {
  for (const Absence& absence : record_.absences) {
    for (const MemberId member : absence.silent) peers_[member].is_noted = true;
  }
}

void Absences::tick(bool is_current, Instant now) {
  has_caught_up_ |= is_current;
  if (!context_.is_voter(context_.self)) return;
  measure_ends();
  follow_peers(now);
  if (roster_version_ != context_.roster->version) follow_roster();
  if (!sampled_at_) sampled_at_ = now, earlier_ = latest_ = ends_;
  if (now - *sampled_at_ < context_.periods.lease()) return;
  sampled_at_ = now;
  note_returns(now);
  note_departures(/*has_waited=*/has_caught_up_);
  earlier_ = std::exchange(latest_, ends_);
  store();
}

void Absences::measure_ends() {
  const auto end_of = [&](std::size_t index) { return context_.archive.extent(member_at(index)).end.height; };
  bool is_same = ends_ && ends_->size() == context_.id_limit;
  for (std::size_t index = 0; is_same && index < context_.id_limit; ++index)
    is_same = (*ends_)[index] == end_of(index);
  if (is_same) return;
  std::vector<std::uint64_t> ends(context_.id_limit);
  for (std::size_t index = 0; index < ends.size(); ++index) ends[index] = end_of(index);
  ends_ = std::make_shared<const std::vector<std::uint64_t>>(std::move(ends));
}

void Absences::follow_peers(Instant now) {
  for (const MemberId id : context_.peers) {
    Peer& peer = peers_[id];
    const bool is_live = context_.carrier.is_live(id, now);
    const bool has_spoken = std::exchange(peer.pulse, notes_.of(id).pulse) != notes_.of(id).pulse;
    if (has_caught_up_ && (has_spoken || (is_live && !peer.heard_at))) peer.heard_at = ends_;
    peer.live_since = is_live ? std::min(peer.live_since, now) : kNever;
    if (!(is_live || has_spoken) || !std::exchange(peer.is_noted, false)) continue;
    for (Absence& absence : record_.absences) is_changed_ |= absence.silent.erase(id) > 0;
  }
}

// The floors have not waited for a suspended member, so its silence counts anew from its reinstatement.
void Absences::follow_roster() {
  const std::uint64_t before = std::exchange(roster_version_, context_.roster->version);
  for (const MemberId id : context_.awaited) {
    const std::uint64_t admitted = admission_of(*context_.roster, id);
    Peer& peer = peers_[id];
    if (admitted > before && peer.heard_at) peer.heard_at = ends_;
    for (Absence& absence : record_.absences) {
      if (admitted > absence.roster_version && absence.silent.erase(id) > 0)
        peer.is_noted = false, is_changed_ = true;
    }
  }
}

// The silence may have been this voter's own. Then the floor has gone by the member's watermark.
std::vector<MemberId> Absences::passed_in(MemberId origin) const {
  std::vector<MemberId> passed;
  if (!context_.roster->has_longest_lag() || roster_version_ != context_.roster->version) return passed;
  const std::uint64_t floor = floors_.voted(origin).tip.height;
  for (const Absence& absence : record_.absences) {
    const auto span = absence.spans.find(origin);
    if (span == absence.spans.end() || floor <= span->second.heard_at) continue;
    for (const MemberId id : absence.silent) {
      if (context_.is_peer(id) && !context_.roster->find(id)->suspended &&
          lists_.watermarks_of(id).of(origin).height < floor && passed.size() < kPassedNamedMax)
        passed.push_back(id);
    }
  }
  return passed;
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
// that comes and goes keeps only its first and its last.
void Absences::note_departures(bool has_waited) {
  if (record_.absences.size() >= kAbsencesMax) return;
  Absence next{.roster_version = roster_version_};
  for (auto& [id, peer] : peers_) {
    if (peer.live_since != kNever || !(peer.heard_at || has_waited) || !context_.is_peer(id) ||
        std::exchange(peer.is_noted, true))
      continue;
    next.members.insert(id);
    int places = 0;
    for (Absence& absence : record_.absences) {
      if (absence.members.contains(id) && ++places > 1) absence.members.erase(id);
    }
  }
  if (next.members.empty()) return;
  next.silent = next.members;
  for (const ledger::Member* origin : context_.roster->everybody())
    next.spans[origin->id] = span_of(origin->id, next.members);
  record_.absences.push_back(std::move(next));
  is_changed_ = true;
}

// A peer counts as live for less than a lease after its last word. So that came after the earlier sample.
Absences::Span Absences::span_of(MemberId origin, const std::set<MemberId>& members) const {
  const std::uint64_t end = context_.archive.extent(origin).end.height;
  const auto height_in = [&](const Heights& heights) {
    return !heights ? end : (index_of(origin) < heights->size() ? (*heights)[index_of(origin)] : 0);
  };
  const std::uint64_t most = std::max(kHashesOfEachMax / context_.id_limit, 2 * kSpareBlocks);
  const std::uint64_t grown = end - std::min(height_in(earlier_), end), last = end + kSpareBlocks;
  Span span{.first = last - std::min({grown + 2 * kSpareBlocks, most, last}) + 1, .last = last};
  for (const MemberId member : members)
    span.heard_at = std::max(span.heard_at, height_in(peers_.of(member).heard_at));
  return span;
}

bool Absences::lets_go(MemberId origin, std::uint64_t height) {
  if (reading_.contains(origin)) return false;
  note_departures(/*has_waited=*/false);
  const std::uint64_t begin = context_.archive.extent(origin).begin.height;
  for (Absence& absence : record_.absences) {
    if (!absence.spans.contains(origin)) continue;
    Span& span = absence.spans.at(origin);
    if (span.next() <= begin && begin < span.last) span.first = begin + 1, span.hashes.clear();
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
