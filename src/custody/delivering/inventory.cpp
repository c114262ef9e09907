#include "custody/delivering/inventory.h"

#include <fmt/format.h>

#include "ledger/boundary.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;

bool withdraws_a_key(const ledger::Roster& roster, const ledger::Roster& parent) {
  return std::ranges::any_of(parent.everybody(), [&](const ledger::Member* before) {
    return std::ranges::any_of(before->keys, [&](const ledger::PublicKey& key) {
      return std::ranges::count(roster.keys_of(before->id), key) == 0;
    });
  });
}

absl::Status is_too_far(ledger::Sequence sequence) {
  return absl::OutOfRangeError(fmt::format(
      "batch {} lies more than {} MiB of the stream, or {} MiB of proof, before the certified tip; "
      "use an earlier certificate",
      sequence, Inventory::kProofSpanBytesMax >> 20, Inventory::kProofBytesMax >> 20));
}

}  // namespace

bool Inventory::is_beyond_end(MemberId origin, const ledger::Tip& tip) const {
  const std::optional<ledger::StreamEnd> end = ledger::Withdrawals::of(*roster_, origin).end;
  return end && end->tip.height < tip.height;
}

absl::Status Inventory::check(const quorum::Certificate& certificate) const {
  const auto passes_end = [&](const auto& entry) { return is_beyond_end(entry.first, entry.second.tip); };
  if ((!trusts_ends_ || certificate.roster_version > roster_->version) &&
      std::ranges::any_of(certificate.streams, passes_end))
    return absl::UnavailableError(
        "a tip lies beyond the end of its stream, but this node's roster may be old");
  absl::Status verdict = quorum::verify_votes(certificate, *roster_).status();
  if (absl::IsFailedPrecondition(verdict)) return absl::UnavailableError(verdict.message());
  if (verdict.ok() || !was_valid(certificate)) return verdict;
  for (const auto& [origin, sealed] : certificate.streams) {
    if (committed_.of(origin).height >= sealed.tip.height) continue;
    return absl::UnavailableError(fmt::format(
        "the certificate rests on a retired key, and this node does not know the tip of {} to be committed",
        roster_->name_of(origin)));
  }
  return absl::OkStatus();
}

bool Inventory::was_valid(const quorum::Certificate& certificate) const {
  return std::ranges::any_of(roster_->chain(), [&](const ledger::Roster* step) {
    const ledger::Roster* const parent = step->parent.roster.get();
    return parent && withdraws_a_key(*step, *parent) && quorum::verify_votes(certificate, *parent).ok();
  });
}

absl::StatusOr<bool> Inventory::holds(MemberId origin, const ledger::Tip& tip) const {
  const auto text = [&](std::string_view what) {
    return fmt::format("the certified tip of {}, after batch {}, {}", roster_->name_of(origin),
                       tip.next_sequence - 1, what);
  };
  if (is_beyond_end(origin, tip))
    return absl::FailedPreconditionError(text("lies beyond the end that the governors gave its stream"));
  const store::Extent extent = archive_.extent(origin);
  if (extent.end.height < tip.height && stranded_.contains(origin)) {
    return absl::OutOfRangeError(
        text("lies beyond batches that were trimmed before this node got them; it goes on once its named "
             "consumers have passed what it holds"));
  }
  if (extent.durable.height < tip.height) return false;
  // Only blocks without batches are trimmed beyond it, which no consumer holds back.
  if (tip.height < extent.begin.height && tip.next_sequence == extent.begin.next_sequence &&
      tip.mark == extent.begin.mark)
    return true;
  const absl::StatusOr<ledger::Tip> held = tip == extent.durable ? tip : archive_.tip_at(origin, tip.offset);
  if (absl::IsOutOfRange(held.status())) return absl::OutOfRangeError(text("is trimmed"));
  if (absl::IsDataLoss(held.status()) || absl::IsUnavailable(held.status())) {
    const absl::StatusOr<store::StoredBlock> next = archive_.read_block(origin, tip.height + 1);
    if (next.ok() && next->header.previous == tip.hash) return true;
  }
  if (!absl::IsNotFound(held.status())) TALLYRUN_TRY(held);
  if (held.ok() && *held == tip) return true;
  if (committed_.of(origin).height < tip.height)
    return false;  // what it has instead are orphans, and will go
  return absl::FailedPreconditionError(text("is of another history than this node has"));
}

absl::StatusOr<std::vector<MemberId>> Inventory::unreached(const quorum::Tips& tips) const {
  std::vector<MemberId> origins;
  for (const auto& [origin, tip] : tips) {
    const absl::StatusOr<bool> held = holds(origin, tip);
    TALLYRUN_TRY(held);
    if (!*held) origins.push_back(origin);
  }
  return origins;
}

// A node that has taken back a trim fetches that only for the sake of others. After a restart, only its
// announcement tells such a hole from damage.
bool Inventory::is_needed_here(const store::Damage& hole) const {
  const store::Extent extent = archive_.extent(hole.origin);
  const ledger::Sequence released = released_.of(hole.origin);
  if (hole.range.end <= extent.untrimmed || released >= extent.end.next_sequence) return false;
  if (released <= extent.begin.next_sequence) return true;
  const auto needed = archive_.read_batches(hole.origin, released, 1);
  return !needed.ok() || needed->empty() || hole.range.end > needed->front().offset;
}

absl::StatusOr<std::vector<MemberId>> Inventory::missing(const quorum::Tips& tips) const {
  const absl::StatusOr<std::vector<MemberId>> short_ones = unreached(tips);
  TALLYRUN_TRY(short_ones);
  std::set<MemberId> origins{short_ones->begin(), short_ones->end()};
  for (const store::Damage& hole : archive_.unreadable()) {
    if (tips.contains(hole.origin) && hole.range.begin < tips.at(hole.origin).offset &&
        !unmended_.contains(hole.origin) && !origins.contains(hole.origin) && is_needed_here(hole))
      origins.insert(hole.origin);
  }
  return std::vector<MemberId>{origins.begin(), origins.end()};
}

absl::Status Inventory::await(quorum::Tips& tips) const {
  const absl::StatusOr<std::vector<MemberId>> origins = unreached(tips);
  TALLYRUN_TRY(origins);
  std::erase_if(tips, [&](const auto& entry) { return !std::ranges::binary_search(*origins, entry.first); });
  if (tips.empty()) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("this node still lacks {} of the certified tips, such as that of {}", tips.size(),
                  roster_->name_of(origins->front())));
}

// A cut leaves out an erased stream if its node lacks the seal of the end, as after an earlier release. No
// tip then tells its reader what it has missed.
absl::StatusOr<CutReader> Inventory::read(const CutRange& range) const {
  for (const MemberId origin : halted_) {
    if (range.tips.contains(origin)) continue;
    return absl::FailedPreconditionError(fmt::format(
        "the stream of {} is halted at this node, and missing from its cuts; read at another member",
        roster_->name_of(origin)));
  }
  for (const ledger::Member& former : roster_->former_members) {
    if (range.tips.contains(former.id) || !range.start.positions.contains(former.id)) continue;
    const std::optional<ledger::StreamEnd> end = ledger::Withdrawals::of(*roster_, former.id).end;
    const ledger::Sequence next = range.start.of(former.id).next;
    if (end && next < std::min(end->tip.next_sequence, archive_.extent(former.id).begin.next_sequence)) {
      return absl::OutOfRangeError(
          fmt::format("batch {} of {} is trimmed, and no cut will have it", next, former.name));
    }
  }
  return CutReader::open(archive_, range);
}

absl::StatusOr<quorum::CertifiedReceipt> Inventory::prove(const quorum::Certificate& certificate,
                                                          MemberId origin, ledger::Sequence sequence) const {
  const auto stream = certificate.streams.find(origin);
  const ledger::Tip tip = stream == certificate.streams.end() ? ledger::Tip{} : stream->second.tip;
  const std::string batch = fmt::format("batch {} of {}", sequence, roster_->name_of(origin));
  if (sequence < ledger::kFirstSequence || sequence >= tip.next_sequence)
    return absl::NotFoundError(batch + " is not under this certificate");
  quorum::Tips wanted{{origin, tip}};
  TALLYRUN_TRY(await(wanted));

  quorum::CertifiedReceipt certified{.certificate = certificate};
  std::size_t proof_bytes = 0;
  auto blocks = archive_.read_batches(origin, sequence, 1);
  while (blocks.ok() && !blocks->empty()) {
    const Offset next = blocks->back().offset + blocks->back().bytes.size();
    if (next > tip.offset) break;
    if (tip.offset - next > kProofSpanBytesMax) return is_too_far(sequence);
    for (store::StoredBlock& stored : *blocks) {
      const ledger::HashedBlock block = ledger::hash_block(certificate.network, std::move(stored));
      if (certified.proof.empty()) certified.receipt = block.receipt(sequence - block.header.first_sequence);
      proof_bytes +=
          certified.proof.emplace_back(ledger::outline_of(block)).bytes.size() + sizeof(ledger::Outline);
      if (proof_bytes > kProofBytesMax) return is_too_far(sequence);
      if (block.hash == tip.hash) return certified;
    }
    blocks = archive_.read_blocks(origin, next, std::min<Offset>(kReadBytes, tip.offset - next));
  }
  if (absl::IsOutOfRange(blocks.status())) return absl::OutOfRangeError(batch + " is trimmed");
  return absl::UnavailableError(batch + " cannot be read just now");
}

}  // namespace tallyrun::custody
