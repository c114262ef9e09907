#include "archiving/reader.h"

#include <fmt/format.h>

#include "base/try.h"
#include "custody/delivering/verify.h"
#include "ledger/boundary.h"
#include "store/file_system.h"

namespace tallyrun::archiving {
namespace {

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
                                          MemberId origin, const ledger::Tip& before) {
  TALLYRUN_TRY(bytes);
  custody::CheckedRun run = custody::check_run(roster, origin, {&*bytes, 1});
  if (run.blocks.empty())
    return absl::DataLossError("this block is altered, or is signed with a key that the roster lacks");
  if (run.sound == 0) return absl::DataLossError(run.flaw.value_or("this block needs a newer roster"));
  if (!run.blocks.front().header.follows(before))
    return absl::DataLossError("this block does not follow the one before");
  return ledger::HashedBlock{std::move(run.blocks.front())};
}

}  // namespace

absl::StatusOr<Reader> Reader::open(std::filesystem::path folder, ledger::Roster roster) {
  absl::StatusOr<Index> index = read_index(folder);
  TALLYRUN_TRY(index);
  if (index->network != roster.network)
    return absl::InvalidArgumentError(folder.string() + " is an archive of another network");
  Reader reader{std::move(folder), std::move(roster), *std::move(index)};
  TALLYRUN_TRY(reader.check_ends());
  return reader;
}

absl::Status Reader::check_ends() const {
  for (const quorum::Certificate& certificate : index_.certificates)
    TALLYRUN_TRY(quorum::verify(certificate, roster_));
  for (const auto& [origin, stream] : index_.streams) {
    const std::optional<ledger::StreamEnd> end = ledger::Withdrawals::of(roster_, origin).end;
    const bool is_closed_there = end && end->tip == stream.end.tip;
    if (is_closed_there || index_.certificate_of(origin) != nullptr) continue;
    return absl::DataLossError(
        fmt::format("neither a certificate nor this roster names the archive's end of the stream of {}; try "
                    "the newest roster",
                    roster_.name_of(origin)));
  }
  return absl::OkStatus();
}

absl::Status Reader::read(MemberId origin, Visitor visit) const {
  if (!index_.streams.contains(origin))
    return absl::DataLossError("the archive lacks the stream of " + roster_.name_of(origin));
  const Index::Stream& stream = index_.streams.at(origin);
  absl::StatusOr<std::unique_ptr<store::File>> file;
  Place place{stream.begin};
  while (place.tip.offset < stream.end.tip.offset) {
    if (place.file_position == 0)
      file = store::posix_file_system().open(place.file(folder_, origin), store::Access::kRead);
    if (!file.ok()) return flaw_at(origin, place, file.status());
    const absl::StatusOr<ledger::HashedBlock> block =
        check(read_block(**file, place.file_position), roster_, origin, place.tip);
    if (!block.ok()) return flaw_at(origin, place, block.status());
    TALLYRUN_TRY(visit(*block));
    place = place.at(block->tip_after(place.tip));
  }
  if (place == stream.end) return absl::OkStatus();
  return flaw_at(origin, place,
                 absl::DataLossError("the blocks before are not those that the voters certified"));
}

absl::Status Reader::flaw_at(MemberId origin, const Place& place, const absl::Status& why) const {
  return absl::DataLossError(fmt::format(
      "{}, byte {}, where batch {} of {} belongs: {}", place.file(folder_, origin).string(),
      place.file_position, place.tip.next_sequence, roster_.name_of(origin), std::string{why.message()}));
}

}  // namespace tallyrun::archiving
