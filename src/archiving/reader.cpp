#include "archiving/reader.h"

#include <fmt/format.h>

#include "archiving/link.h"
#include "base/try.h"
#include "custody/delivering/verify.h"
#include "ledger/boundary.h"
#include "rpc/trim_note.h"
#include "store/file_system.h"

namespace tallyrun::archiving {
namespace {

// An altered index could name billions of files. The streams share this bound.
constexpr std::size_t kFlawsMax = 10000, kFlawsTold = 10;

absl::StatusOr<Slice> read_block(store::File& file, std::uint64_t position) {
  const absl::StatusOr<std::uint64_t> size = file.size();
  TALLYRUN_TRY(size);
  std::array<std::uint8_t, sizeof(std::uint32_t)> prefix{};
  if (position + prefix.size() > *size) return absl::DataLossError("the file ends too soon");
  TALLYRUN_TRY(file.read(position, prefix));
  const auto length = tallyrun::Reader{prefix}.fixed<std::uint32_t>();
  if (position + length > *size)
    return absl::DataLossError("the file ends within this block, or its length is altered");
  absl::Status status;
  Slice bytes = Slice::build(length, [&](MutableByteView to) { status = file.read(position, to); });
  TALLYRUN_TRY(status);
  return bytes;
}

absl::StatusOr<ledger::HashedBlock> check(const absl::StatusOr<Slice>& bytes, const ledger::Roster& roster,
                                          MemberId origin, const std::optional<ledger::Tip>& before) {
  TALLYRUN_TRY(bytes);
  custody::CheckedRun run = custody::check_run(roster, origin, {&*bytes, 1});
  if (run.blocks.empty())
    return absl::DataLossError("this block is altered, or is signed with a key that the roster lacks");
  if (run.sound == 0) return absl::DataLossError(run.flaw.value_or("this block needs a newer roster"));
  if (before && !run.blocks.front().header.follows(*before))
    return absl::DataLossError("this block does not follow the one before");
  return ledger::HashedBlock{std::move(run.blocks.front())};
}

}  // namespace

absl::StatusOr<Reader> Reader::open(std::filesystem::path folder, ledger::Roster roster) {
  absl::StatusOr<Index> index = read_index(folder);
  TALLYRUN_TRY(index);
  if (index->network != roster.network)
    return absl::InvalidArgumentError(folder.string() + " is an archive of another network");
  return Reader{std::move(folder), std::move(roster), *std::move(index)};
}

// Whoever cuts an archive can also make it look like an earlier release's. So the roster says what is due.
bool Reader::is_beginning_excused(MemberId origin, const ledger::Tip& begin) const {
  const auto note = index_.trim_notes.find(origin);
  if (note != index_.trim_notes.end())
    return begin.height <= note->second.height() && rpc::is_signed(note->second, roster_);
  return begin.next_sequence <= ledger::kFirstSequence || roster_.feature_level < ledger::kLevelOfTrimNotes;
}

// Only this stream's proof counts. Another's may be older, and signed with keys that are retired by now.
absl::Status Reader::check_end(MemberId origin, const ledger::Tip& end) const {
  const std::optional<ledger::StreamEnd> closed = ledger::Withdrawals::of(roster_, origin).end;
  if (closed && closed->tip == end) return absl::OkStatus();
  const quorum::Certificate* const certificate = index_.certificate_of(origin, end);
  if (certificate == nullptr)
    return absl::DataLossError("neither a certificate nor this roster names it; try the newest roster");
  TALLYRUN_TRY(quorum::check_within_stream(origin, end, roster_));
  TALLYRUN_TRY(quorum::verify_votes(*certificate, roster_));
  return quorum::check_backing(*certificate, {&origin, 1}, roster_);
}

absl::Status Reader::read(MemberId origin, Visitor visit) const {
  const std::string name = roster_.name_of(origin);
  const bool is_halted = index_.halted.contains(origin);
  const std::string halt =
      "the stream of " + name + " is halted, so batches may be missing or of a lost history";
  if (!index_.streams.contains(origin))
    return absl::DataLossError(is_halted ? halt : "the archive lacks the stream of " + name);
  const Index::Stream& parts = index_.streams.at(origin);
  Flaws flaws;
  if (is_halted) flaws.push_back(halt);
  ledger::Sequence next = parts.front().begin.tip.next_sequence;
  if (!is_beginning_excused(origin, parts.front().begin.tip)) {
    flaws.push_back(fmt::format(
        "the archive lacks batches 1 to {} of {}, and no member has signed that they were trimmed", next - 1,
        name));
  }
  std::optional<ledger::Tip> last_judged;  // each proof costs a quorum's signatures
  std::optional<ledger::Seal> last_with_batches;
  const auto note_and_visit = [&](const ledger::HashedBlock& block) {
    if (!block.batches.empty()) last_with_batches = block.seal();
    return visit(block);
  };
  Flaws unproven;  // unless the parts that are linked to them end with a proof
  const auto give_up_on_proofs = [&] {
    std::ranges::move(std::exchange(unproven, {}), std::back_inserter(flaws));
  };
  for (const Index::Part& part : parts) {
    if (!unproven.empty() &&
        !(last_with_batches && is_linked(folder_, roster_.network, *last_with_batches, part.begin.tip)))
      give_up_on_proofs();
    if (const ledger::Sequence first = part.begin.tip.next_sequence; first != next)
      flaws.push_back(fmt::format("the archive lacks batches {} to {} of {}", next, first - 1, name));
    TALLYRUN_TRY(read_part(origin, part, note_and_visit, flaws));
    next = part.end.tip.next_sequence;
    const bool could_begin_later =
        !last_with_batches && &part != &parts.back() &&
        (next == ledger::kFirstSequence || is_beginning_excused(origin, std::next(&part)->begin.tip));
    if (could_begin_later) continue;
    if (std::exchange(last_judged, part.end.tip) == part.end.tip) continue;
    if (const absl::Status proven = check_end(origin, part.end.tip); proven.ok()) {
      unproven.clear();
    } else {
      unproven.push_back(fmt::format("nothing proves that batch {} of {} is committed: {}", next - 1, name,
                                     std::string{proven.message()}));
    }
  }
  give_up_on_proofs();
  if (flaws.empty()) return absl::OkStatus();
  if (const std::size_t count = flaws.size(); count > kFlawsTold) {
    flaws.resize(kFlawsTold);
    flaws.push_back(fmt::format("and {} more", count - kFlawsTold));
  }
  return absl::DataLossError(fmt::format("{}", fmt::join(flaws, "; ")));
}

absl::Status Reader::read_part(MemberId origin, const Index::Part& part, Visitor visit, Flaws& flaws) const {
  const std::size_t earlier = flaws.size();
  const std::size_t flaws_max = kFlawsTold + kFlawsMax / index_.streams.size();
  std::optional<ledger::Tip> tip = part.begin.tip;
  for (std::uint64_t number = part.begin.file_number();
       number <= part.end.file_number() && flaws.size() < flaws_max; ++number)
    TALLYRUN_TRY(read_file(origin, part, number, tip, visit, flaws));
  // Past a flaw, the offset is not known.
  if (tip && (flaws.size() == earlier ? *tip != part.end.tip : tip->hash != part.end.tip.hash))
    flaws.push_back(fmt::format("{}: the blocks before byte {} are not those that the voters certified",
                                part.end.file(folder_, origin).string(), part.end.file_position));
  return absl::OkStatus();
}

absl::Status Reader::read_file(MemberId origin, const Index::Part& part, std::uint64_t number,
                               std::optional<ledger::Tip>& tip, Visitor visit, Flaws& flaws) const {
  const std::string path = blocks_file(folder_, origin, number);
  const auto file = store::posix_file_system().open(path, store::Access::kRead);
  std::uint64_t position = number == part.begin.file_number() ? part.begin.file_position : 0;
  // Each file before the last has a block at least.
  const std::uint64_t size = std::max(position + 1, file.ok() ? (*file)->size().value_or(0) : 0);
  const std::uint64_t end = number == part.end.file_number() ? part.end.file_position : size;
  while (position < end) {
    const absl::StatusOr<ledger::HashedBlock> block =
        check(file.ok() ? read_block(**file, position) : file.status(), roster_, origin, tip);
    if (!block.ok()) {
      const std::string batch = tip ? fmt::format("batch {}", tip->next_sequence) : "a later batch";
      flaws.push_back(fmt::format("{}, byte {}, where {} of {} belongs: {}", path, position, batch,
                                  roster_.name_of(origin), std::string{block.status().message()}));
      tip.reset();
      break;
    }
    TALLYRUN_TRY(visit(*block));
    position += block->bytes.size();
    tip = block->tip_after(tip.value_or(ledger::Tip{}));
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::archiving
