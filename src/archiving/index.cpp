#include "archiving/index.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/try.h"
#include "node/text_file.h"
#include "rpc/certificates.h"
#include "rpc/convert.h"
#include "rpc/plain.h"

namespace tallyrun::archiving {
namespace {

constexpr std::uint32_t kFormatWithoutGaps = 1, kFormat = 2;
constexpr std::uint64_t kFileBytes = 256 << 20;
constexpr std::string_view kIndexFile = "index";

absl::StatusOr<Index> from_message(const v1::ArchiveIndex& message) {
  Index index{
      .begun = message.begun(), .mark = message.mark(), .needs_newer_reader = message.format() == kFormat};
  for (const std::uint32_t origin : message.halted()) index.halted.insert(member_at(origin));
  if (!rpc::copy_exactly(message.network(), index.network))
    return absl::DataLossError("the index names no network");
  if (message.has_home()) index.home = member_at(message.home());
  for (const v1::ArchiveIndex::Stream& stream : message.streams()) {
    const absl::StatusOr<MemberId> origin = rpc::to_member(stream.origin());
    const absl::StatusOr<ledger::Tip> begin = rpc::from_message(stream.begin()),
                                      end = rpc::from_message(stream.end());
    for (const absl::Status& status : {origin.status(), begin.status(), end.status()}) TALLYRUN_TRY(status);
    Index::Stream& parts = index.streams[*origin];
    if (end->offset < begin->offset || (!parts.empty() && begin->offset < parts.back().end.tip.offset))
      return absl::DataLossError("the index has a stream out of order");
    parts.push_back(
        {parts.empty() ? Place{*begin} : parts.back().end.after_gap(*begin), {*end, stream.file_position()}});
  }
  for (const v1::Certificate& encoded : message.certificates()) {
    absl::StatusOr<quorum::Certificate> certificate = rpc::from_message(encoded);
    TALLYRUN_TRY(certificate);
    index.certificates.push_back(*std::move(certificate));
  }
  for (const v1::TrimNote& note : message.trim_notes()) index.trim_notes[member_at(note.origin())] = note;
  return index;
}

v1::ArchiveIndex to_message(const Index& index) {
  v1::ArchiveIndex message;
  message.set_format(index.needs_newer_reader || !index.halted.empty() ? kFormat : kFormatWithoutGaps);
  message.set_mark(index.mark);
  for (const MemberId origin : index.halted) message.add_halted(index_of(origin));
  message.set_begun(index.begun);
  if (index.home) message.set_home(index_of(*index.home));
  message.set_network(index.network.data(), index.network.size());
  for (const auto& [origin, stream] : index.streams) {
    if (stream.size() > 1) message.set_format(kFormat);
    for (const auto& [begin, end] : stream) {
      v1::ArchiveIndex::Stream& added = *message.add_streams();
      added.set_origin(index_of(origin));
      *added.mutable_begin() = rpc::to_message(begin.tip);
      *added.mutable_end() = rpc::to_message(end.tip);
      added.set_file_position(end.file_position);
    }
  }
  for (const quorum::Certificate& certificate : index.certificates)
    *message.add_certificates() = rpc::to_message(certificate);
  for (const auto& [origin, note] : index.trim_notes) *message.add_trim_notes() = note;
  return message;
}

std::string with_checksum(const std::string& text) {
  return text + std::string{as_text(ledger::sha256(as_bytes(text)))};
}

}  // namespace

std::filesystem::path blocks_file(const std::filesystem::path& folder, MemberId origin,
                                  std::uint64_t number) {
  return folder / fmt::format("{}/{:06}.blocks", index_of(origin), number);
}

std::uint64_t Place::file_number() const { return tip.offset / kFileBytes; }

std::filesystem::path Place::file(const std::filesystem::path& folder, MemberId origin) const {
  return blocks_file(folder, origin, file_number());
}

Place Place::at(const ledger::Tip& next) const {
  return Place{tip, file_position + next.offset - tip.offset}.after_gap(next);
}

Place Place::after_gap(const ledger::Tip& next) const {
  return {next, Place{next}.file_number() == file_number() ? file_position : 0};
}

std::vector<MemberId> Index::origins() const {
  std::set<MemberId> origins = halted;
  for (const auto& [origin, stream] : streams) origins.insert(origin);
  for (const quorum::Certificate& certificate : certificates) {
    for (const auto& [origin, tip] : certificate.streams) origins.insert(origin);
  }
  return {origins.begin(), origins.end()};
}

const quorum::Certificate* Index::certificate_of(MemberId origin, const ledger::Tip& tip) const {
  const auto found = std::ranges::find_if(certificates, [&](const quorum::Certificate& certificate) {
    return certificate.streams.contains(origin) && certificate.streams.at(origin).tip == tip;
  });
  return found == certificates.end() ? nullptr : &*found;
}

bool is_archive(const std::filesystem::path& folder) {
  std::error_code ignored;
  return std::filesystem::is_regular_file(folder / kIndexFile, ignored);
}

absl::StatusOr<Index> read_index(const std::filesystem::path& folder) {
  const std::string path = folder / kIndexFile;
  const absl::StatusOr<std::string> text = node::read_text_file(path);
  TALLYRUN_TRY(text);
  const std::string body = text->substr(0, text->size() - sizeof(ledger::Digest));
  const absl::Status damaged = absl::DataLossError(path + " is altered or damaged");
  if (with_checksum(body) != *text) return damaged;
  // It comes first, and a later one may have fields that are not known here.
  Reader head{as_bytes(body)};
  const std::uint64_t format = head.varint() == v1::ArchiveIndex::kFormatFieldNumber << 3 ? head.varint() : 0;
  if (format != kFormat && format != kFormatWithoutGaps) {
    return absl::FailedPreconditionError(
        fmt::format("{} has format {}, and this release reads only up to {}", path, format, kFormat));
  }
  v1::ArchiveIndex message;
  if (!rpc::is_plain(*v1::ArchiveIndex::descriptor(), as_bytes(body)) || !message.ParseFromString(body))
    return damaged;
  return from_message(message);
}

absl::Status write_index(const std::filesystem::path& folder, const Index& index) {
  return node::write_text_file(folder / kIndexFile, with_checksum(to_message(index).SerializeAsString()));
}

}  // namespace tallyrun::archiving
