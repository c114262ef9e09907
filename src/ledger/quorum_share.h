#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tallyrun::ledger {

// The part of the voters that must have synced a block before it is committed.
struct QuorumShare {
  std::uint32_t numerator = 2, denominator = 3;

  // Rounded up, and always over half: so 1/2 is a majority.
  std::size_t of(std::size_t voters) const;
  // From 1/2 to 2/3, and in its lowest terms.
  bool is_valid() const;
  bool operator==(const QuorumShare&) const = default;
};

inline constexpr QuorumShare kMajority{1, 2};
inline constexpr std::string_view kQuorumShareForms =
    R"("majority", or a share from 1/2 to 2/3, such as "3/5" or "60%")";

// Nothing unless it is valid.
std::optional<QuorumShare> parse_quorum_share(std::string_view text);
std::string to_string(QuorumShare share);

}  // namespace tallyrun::ledger
