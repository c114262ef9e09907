#include "archiving/link.h"

#include <fmt/format.h>

#include "ledger/validity.h"
#include "node/text_file.h"

namespace tallyrun::archiving {
namespace {

std::filesystem::path link_file(const std::filesystem::path& folder, MemberId origin, std::uint64_t height) {
  return folder / fmt::format("{}/{}.seal", index_of(origin), height);
}

}  // namespace

absl::Status write_link(const std::filesystem::path& folder, const ledger::Seal& before_part) {
  Bytes bytes;
  Writer writer{bytes};
  ledger::write_seal(writer, before_part);
  return node::write_text_file(link_file(folder, before_part.origin, before_part.height), as_text(bytes));
}

// The voters have checked that block's terms, and the hash in the next block fixes them.
bool is_linked(const std::filesystem::path& folder, const ledger::NetworkId& network,
               const ledger::Seal& last_with_batches, const ledger::Tip& begin) {
  const absl::StatusOr<std::string> text =
      node::read_text_file(link_file(folder, last_with_batches.origin, begin.height));
  if (!text.ok()) return false;
  Reader reader{as_bytes(*text)};
  const ledger::Seal seal = ledger::read_seal(reader);
  return reader.ok() && seal.hash(network) == begin.hash &&
         seal.terms.numbers ==
             ledger::with_last_read(last_with_batches.terms.numbers, last_with_batches.hash(network));
}

}  // namespace tallyrun::archiving
