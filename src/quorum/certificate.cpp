#include "quorum/certificate.h"

#include <fmt/format.h>

#include "ledger/boundary.h"
#include "ledger/hex.h"

namespace tallyrun::quorum {
namespace {

absl::Status is_false(std::string_view why) {
  return absl::InvalidArgumentError(fmt::format("the certificate is false: {}", why));
}

const ledger::Roster* last_with(const ledger::Digest& configuration, const ledger::Roster& roster) {
  const ledger::Roster* it = &roster;
  while (it != nullptr && Configuration::of(*it).digest() != configuration) it = it->parent.roster.get();
  return it;
}

// A voter's signature that does not hold is not counted, and spoils nothing: its key may have been retired
// since. Those of others could make a cut too large to be read.
absl::Status check_voters(const Certificate& certificate, const Configuration& configuration,
                          const ledger::Roster& roster) {
  for (const auto& [voter, signature] : certificate.signatures) {
    if (!std::ranges::binary_search(configuration.voters, voter))
      return is_false(fmt::format("member {} is none of its voters", index_of(voter)));
  }
  const ledger::Digest digest = statement(configuration, certificate.tips());
  const std::size_t needed = configuration.weak_quorum();
  std::size_t valid = 0;
  for (const auto& [voter, signature] : certificate.signatures) {
    if (ledger::verify(roster.keys_of(voter), digest, signature) && ++valid == needed)
      return absl::OkStatus();
  }
  const std::size_t others = certificate.signatures.size() - valid;
  const std::string count =
      fmt::format("it has {} of the {} voters' signatures that it needs", valid, needed);
  if (others == 0) return is_false(count);
  return is_false(
      fmt::format("{}; another {} did not fit these tips and the voters' keys in roster version {}", count,
                  others, roster.version));
}

absl::Status check_origin(const ledger::Seal& seal, const ledger::Roster& roster) {
  if (seal.signed_by(roster.network, keys_at(roster, seal.origin, seal.height))) return absl::OkStatus();
  return is_false(fmt::format("{} did not sign its block {} with a key that roster version {} gives it",
                              roster.name_of(seal.origin), seal.height, roster.version));
}

bool is_backed_by_origin_or_end(MemberId origin, const SealedTip& sealed, const ledger::Roster& roster) {
  if (const ledger::Member* member = roster.find(origin))
    return member->retired_keys.empty() || sealed.seal.signed_by(roster.network, member->keys);
  const std::optional<ledger::StreamEnd> end = ledger::Withdrawals::of(roster, origin).end;
  return end && end->tip.hash == sealed.tip.hash && end->tip.next_sequence == sealed.tip.next_sequence;
}

bool is_signed_by_a_member(const Certificate& certificate, const ledger::Roster& roster) {
  const ledger::Roster* const then = last_with(certificate.configuration, roster);
  if (then == nullptr) return false;
  const ledger::Digest digest = statement(Configuration::of(*then), certificate.tips());
  return std::ranges::any_of(certificate.signatures, [&](const auto& it) {
    return roster.find(it.first) != nullptr && ledger::verify(roster.keys_of(it.first), digest, it.second);
  });
}

// Voters and keys that do not fit may be those of a later roster.
absl::Status unless_newer(const absl::Status& verdict, const Certificate& certificate,
                          const ledger::Roster& roster) {
  if (verdict.ok() || certificate.roster_version <= roster.version) return verdict;
  return absl::FailedPreconditionError(
      fmt::format("the certificate is false, or needs a newer roster: it names version {}, and this is {}",
                  certificate.roster_version, roster.version));
}

}  // namespace

ledger::Digest statement(const Configuration& configuration, const Tips& tips) {
  ledger::Hasher hasher{"tallyrun certificate v1", configuration.network};
  hasher.bytes(configuration.digest());
  for (const auto& [origin, tip] : tips) {
    hasher.fixed(static_cast<std::uint32_t>(origin)).fixed(tip.offset).fixed(tip.height).bytes(tip.hash);
    hasher.fixed(tip.next_sequence).fixed(tip.mark);
  }
  return hasher.finish();
}

Tips Certificate::tips() const {
  Tips all;
  for (const auto& [origin, sealed] : streams) all.emplace_hint(all.end(), origin, sealed.tip);
  return all;
}

absl::Status check_within_stream(MemberId origin, const ledger::Tip& tip, const ledger::Roster& roster) {
  const std::optional<ledger::StreamEnd> end = ledger::Withdrawals::of(roster, origin).end;
  if (!end || (tip.next_sequence <= end->tip.next_sequence &&
               (tip.height < end->tip.height || tip.hash == end->tip.hash)))
    return absl::OkStatus();
  return is_false(fmt::format("roster version {} ends the stream of {} without its block {}", roster.version,
                              roster.name_of(origin), tip.height));
}

absl::Status check_backing(const Certificate& certificate, std::span<const MemberId> origins,
                           const ledger::Roster& roster) {
  const auto unbacked = std::ranges::find_if(origins, [&](MemberId origin) {
    return !is_backed_by_origin_or_end(origin, certificate.streams.at(origin), roster);
  });
  if (unbacked == origins.end() || is_signed_by_a_member(certificate, roster)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "the certificate may be false: no member of roster version {} stands behind its tip of {}. If "
      "you had it before its signers left, check it against the roster of that time",
      roster.version, roster.name_of(*unbacked)));
}

absl::StatusOr<std::uint64_t> verify(const Certificate& certificate, const ledger::Roster& roster) {
  absl::StatusOr<std::uint64_t> version = verify_votes(certificate, roster);
  TALLYRUN_TRY(version);
  std::vector<MemberId> origins;
  for (const auto& [origin, sealed] : certificate.streams) {
    origins.push_back(origin);
    TALLYRUN_TRY(unless_newer(check_within_stream(origin, sealed.tip, roster), certificate, roster));
    TALLYRUN_TRY(unless_newer(check_origin(sealed.seal, roster), certificate, roster));
  }
  TALLYRUN_TRY(unless_newer(check_backing(certificate, origins, roster), certificate, roster));
  return version;
}

absl::StatusOr<std::uint64_t> verify_votes(const Certificate& certificate, const ledger::Roster& roster) {
  if (certificate.network != roster.network)
    return absl::InvalidArgumentError(fmt::format("the certificate is of another network: {}, not {}",
                                                  ledger::to_hex(certificate.network),
                                                  ledger::to_hex(roster.network)));
  const ledger::Roster* const then = last_with(certificate.configuration, roster);
  if (then == nullptr) return unless_newer(is_false("no roster has its set of voters"), certificate, roster);
  TALLYRUN_TRY(
      unless_newer(check_voters(certificate, Configuration::of(*then), roster), certificate, roster));
  for (const auto& [origin, sealed] : certificate.streams) {
    const auto& [tip, seal] = sealed;
    if (seal.origin != origin || seal.height != tip.height || seal.hash(roster.network) != tip.hash)
      return is_false(fmt::format("the seal of {} is not that of its tip", roster.name_of(origin)));
  }
  return then->version;
}

}  // namespace tallyrun::quorum
