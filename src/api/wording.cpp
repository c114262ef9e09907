#include "api/wording.h"

#include <fmt/format.h>

#include <span>

#include "ledger/roster.h"

namespace tallyrun::api {
namespace {

std::string with_prefix(double value, std::string_view unit) {
  for (const std::string_view prefix : {"", "k", "M", "G"}) {
    if (value < 999.5) return fmt::format("{:.3g} {}{}", value < 1 ? 0 : value, prefix, unit);
    value = std::max(1.0, value / 1000);
  }
  return fmt::format("{:.1f} T{}", value, unit);
}

}  // namespace

std::string bytes_text(double bytes) { return with_prefix(bytes, "B"); }
std::string rate_text(double bytes_per_second) { return with_prefix(bytes_per_second, "B/s"); }
std::string link_text(double bytes_per_second) { return with_prefix(8 * bytes_per_second, "bit/s"); }

std::string time_text(double seconds) {
  if (seconds < 0.001) return fmt::format("{:.2f} ms", seconds * 1000);
  if (seconds < 0.01) return fmt::format("{:.1f} ms", seconds * 1000);
  if (seconds < 1) return fmt::format("{:.0f} ms", seconds * 1000);
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 7200) return fmt::format("{:.0f} min", seconds / 60);
  if (seconds < 172800) return fmt::format("{:.1f} h", seconds / 3600);
  return fmt::format("{:.0f} d", seconds / 86400);
}

std::string member_name(const v1::NodeStatus& status, std::uint32_t id) {
  const auto find = [&](const auto& matches) -> const v1::MemberStatus* {
    for (const auto* members : {&status.members(), &status.former_members()}) {
      const auto found = std::find_if(members->begin(), members->end(), matches);
      if (found != members->end()) return &*found;
    }
    return nullptr;
  };
  const v1::MemberStatus* const member = find([&](const auto& it) { return it.id() == id; });
  if (member == nullptr) return fmt::format("member {}", id);
  const bool is_taken =
      find([&](const auto& it) { return it.id() > id && it.name() == member->name(); }) != nullptr;
  return is_taken ? ledger::numbered(member->name(), member_at(id)) : member->name();
}

std::string list_text(const std::vector<std::string>& names) {
  if (names.size() < 2) return names.empty() ? "nobody" : names.front();
  const std::size_t leading = std::min<std::size_t>(names.size() - 1, 3);
  const std::size_t rest = names.size() - leading;
  return fmt::format("{} and {}", fmt::join(std::span{names}.first(leading), ", "),
                     rest == 1 ? names.back() : fmt::format("{} more", rest));
}

}  // namespace tallyrun::api
