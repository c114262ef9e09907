#include "custody/ordering/transcript.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kNotesMax = 16 << 10, kNotesOfEachMin = 32;
constexpr std::size_t kReadsMax = 4, kReadBytes = 1 << 20;
// The rule's totals of blocks take a sixteenth of the memory at most.
constexpr std::size_t kMemoryPerTotals = 16 * sizeof(order::Testimony::Totals);
// Only a liar's is larger, and the rule ignores it everywhere.
constexpr std::size_t kEntryBytesMax = 48 << 10;

}  // namespace

order::Entry Transcript::parse(ByteView entry) {
  return entry.size() <= kEntryBytesMax ? order::parse_entry(entry).value_or(order::Entry{}) : order::Entry{};
}

void Transcript::on_stored(const Stored& stored) {
  const MemberId origin = stored.blocks.front().seal.origin;
  std::deque<Note>& notes = notes_[origin];
  if (!notes.empty() && notes.back().height + 1 != stored.blocks.front().tip.height) notes.clear();
  for (ledger::Sequence next = stored.first_sequence; const auto& [tip, seal] : stored.blocks) {
    const auto entry = stored.entries.find(tip.height);
    notes.push_back({tip.height, tip.next_sequence - std::exchange(next, tip.next_sequence),
                     ledger::mark_of(tip.hash), entry != stored.entries.end() ? entry->second : Bytes{}});
  }
  while (notes.size() > std::max(kNotesOfEachMin, kNotesMax / context_.id_limit)) notes.pop_front();
}

// No hash leads from a floor to the blocks that the copy had before it jumped there. They may be orphans.
void Transcript::on_growth(MemberId origin, const ledger::Tip& end) {
  const order::Height begin = context_.archive.extent(origin).whole_from().height;
  std::erase_if(notes_[origin],
                [&](const Note& note) { return note.height <= begin || note.height > end.height; });
}

void Transcript::follow(MemberId origin, const ledger::Tip& committed) {
  std::deque<Note>& notes = notes_[origin];
  const auto next = [&] { return rule_.committed().of(origin) + 1; };
  for (; !notes.empty() && notes.front().height <= std::min(next(), committed.height); notes.pop_front())
    give(origin, notes.front());
  if (next() <= committed.height && rule_.to_recall().empty() && begins_read(origin))
    read(origin, committed.height);
}

void Transcript::recall() {
  for (const auto& [origin, height] : rule_.to_recall()) {
    if (!begins_read(origin)) continue;
    using Totals = std::optional<order::Testimony::Totals>;
    context_.run(
        context_.reads_of(origin),
        [&archive = context_.archive, origin = origin, height = height]() -> Totals {
          const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
          if (!block.ok()) return std::nullopt;
          return {{block->header.next_sequence() - ledger::kFirstSequence, ledger::mark_of(block->hash)}};
        },
        [this, origin = origin, height = height](const Totals& totals, Instant) {
          reading_.erase(origin);
          totals ? rule_.recall(origin, height, *totals) : void(unreadable_.insert(origin));
          on_read_();
        });
  }
}

bool Transcript::begins_read(MemberId origin) {
  return reading_.size() < kReadsMax && !unreadable_.contains(origin) && reading_.insert(origin).second;
}

void Transcript::give(MemberId origin, const Note& note) {
  if (note.height != rule_.committed().of(origin) + 1) return;
  const order::Entry entry = parse(note.entry);
  rule_.on_block(origin, note.batches, entry, note.mark);
  rule_.thin_to(origin, context_.settings.memory_bytes / kMemoryPerTotals / context_.id_limit);
  if (entry.checkpoint) checkpoints_[origin] = {note.height, *entry.checkpoint};
}

void Transcript::read(MemberId origin, order::Height through) {
  context_.run(
      context_.reads_of(origin),
      [&archive = context_.archive, origin, height = rule_.committed().of(origin) + 1, through]() mutable {
        std::vector<Note> notes;
        for (std::size_t bytes = 0; bytes < kReadBytes && height <= through; ++height) {
          const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, height);
          if (!block.ok()) break;
          const ByteView entry = block->entry.view();
          notes.push_back(
              {height, block->batches.size(), ledger::mark_of(block->hash), {entry.begin(), entry.end()}});
          bytes += block->bytes.size();
        }
        return notes;
      },
      [this, origin](const std::vector<Note>& notes, Instant) {
        reading_.erase(origin);
        if (notes.empty()) unreadable_.insert(origin);
        for (const Note& note : notes) give(origin, note);
        on_read_();
      });
}

}  // namespace tallyrun::custody
