#include "archiving/index.h"

#include <fmt/format.h>

#include <set>

#include "base/try.h"
#include "node/text_file.h"
#include "rpc/certificates.h"
#include "rpc/convert.h"
#include "tallyrun/v1/audit.pb.h"

namespace tallyrun::archiving {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::uint64_t kFileBytes = 256 << 20;
constexpr std::string_view kIndexFile = "index";

absl::StatusOr<Index> from_message(const v1::ArchiveIndex& message) {
  Index index{.begun = message.begun()};
  if (!rpc::copy_exactly(message.network(), index.network))
    return absl::DataLossError("the index names no network");
  for (const v1::ArchiveIndex::Stream& stream : message.streams()) {
    const absl::StatusOr<MemberId> origin = rpc::to_member(stream.origin());
    const absl::StatusOr<ledger::Tip> begin = rpc::from_message(stream.begin()),
                                      end = rpc::from_message(stream.end());
    for (const absl::Status& status : {origin.status(), begin.status(), end.status()}) TALLYRUN_TRY(status);
    index.streams[*origin] = {*begin, {*end, stream.file_position()}};
  }
  for (const v1::Certificate& encoded : message.certificates()) {
    absl::StatusOr<quorum::Certificate> certificate = rpc::from_message(encoded);
    TALLYRUN_TRY(certificate);
    index.certificates.push_back(*std::move(certificate));
  }
  return index;
}

v1::ArchiveIndex to_message(const Index& index) {
  v1::ArchiveIndex message;
  message.set_format(kFormat);
  message.set_begun(index.begun);
  message.set_network(index.network.data(), index.network.size());
  for (const auto& [origin, stream] : index.streams) {
    v1::ArchiveIndex::Stream& added = *message.add_streams();
    added.set_origin(index_of(origin));
    *added.mutable_begin() = rpc::to_message(stream.begin);
    *added.mutable_end() = rpc::to_message(stream.end.tip);
    added.set_file_position(stream.end.file_position);
  }
  for (const quorum::Certificate& certificate : index.certificates)
    *message.add_certificates() = rpc::to_message(certificate);
  return message;
}

std::string with_checksum(const std::string& text) {
  return text + std::string{as_text(ledger::sha256(as_bytes(text)))};
}

}  // namespace

std::filesystem::path Place::file(const std::filesystem::path& folder, MemberId origin) const {
  return folder / fmt::format("{}/{:06}.blocks", index_of(origin), tip.offset / kFileBytes);
}

Place Place::at(const ledger::Tip& next) const {
  const bool ends_file = next.offset / kFileBytes != tip.offset / kFileBytes;
  return {next, ends_file ? 0 : file_position + next.offset - tip.offset};
}

std::vector<MemberId> Index::origins() const {
  std::set<MemberId> origins;
  for (const auto& [origin, stream] : streams) origins.insert(origin);
  for (const quorum::Certificate& certificate : certificates) {
    for (const auto& [origin, tip] : certificate.streams) origins.insert(origin);
  }
  return {origins.begin(), origins.end()};
}

const quorum::Certificate* Index::certificate_of(MemberId origin) const {
  const auto found = std::ranges::find_if(certificates, [&](const quorum::Certificate& certificate) {
    return certificate.streams.contains(origin) &&
           certificate.streams.at(origin).tip == streams.at(origin).end.tip;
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
  v1::ArchiveIndex message;
  if (with_checksum(body) != *text || !message.ParseFromString(body))
    return absl::DataLossError(path + " is altered or damaged");
  if (message.format() != kFormat) {
    return absl::FailedPreconditionError(
        fmt::format("{} has format {}, and this release reads only {}", path, message.format(), kFormat));
  }
  return from_message(message);
}

absl::Status write_index(const std::filesystem::path& folder, const Index& index) {
  return node::write_text_file(folder / kIndexFile, with_checksum(to_message(index).SerializeAsString()));
}

}  // namespace tallyrun::archiving
