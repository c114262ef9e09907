#include "ledger/quorum_share.h"

#include <fmt/format.h>

#include <numeric>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"

namespace tallyrun::ledger {

std::size_t QuorumShare::of(std::size_t voters) const {
  return std::max(voters / 2 + 1, (voters * numerator + denominator - 1) / denominator);
}

bool QuorumShare::is_valid() const {
  const std::uint64_t part = numerator, whole = denominator;
  return std::gcd(part, whole) == 1 && 2 * part >= whole && 3 * part <= 2 * whole;
}

std::optional<QuorumShare> parse_quorum_share(std::string_view text) {
  std::string word = absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
  if (word == "majority") return kMajority;
  if (word.ends_with('%')) word.replace(word.size() - 1, 1, "/100");
  const std::pair<std::string, std::string> terms = absl::StrSplit(word, absl::MaxSplits('/', 1));
  std::uint32_t part = 0, whole = 0;
  if (!absl::SimpleAtoi(terms.first, &part) || !absl::SimpleAtoi(terms.second, &whole) || whole == 0)
    return std::nullopt;
  const std::uint32_t divisor = std::gcd(part, whole);
  const QuorumShare share{part / divisor, whole / divisor};
  return share.is_valid() ? std::optional{share} : std::nullopt;
}

std::string to_string(QuorumShare share) {
  return share == kMajority ? "majority" : fmt::format("{}/{}", share.numerator, share.denominator);
}

}  // namespace tallyrun::ledger
