#include "api/signs_of_life.h"

#include <algorithm>

namespace tallyrun::api {
namespace {

constexpr std::size_t kNamesMax = 128;  // twice the consumers that a node can have
constexpr std::size_t kRefusalsMax = 256;

std::size_t hash_of(const ledger::Cursor& cursor) {
  std::string text;
  for (const auto& [origin, position] : cursor.positions)
    text += std::to_string(index_of(origin)) + ':' + std::to_string(position.next) + ' ';
  return std::hash<std::string>{}(text);
}

}  // namespace

void SignsOfLife::on_rewind(const std::string& consumer, const ledger::Cursor& to,
                            const std::vector<ledger::Sequence>& ends, std::optional<Instant> connection,
                            Instant now) {
  Rewind& rewind = last_[consumer] = {.at = now, .living_connection = connection};
  for (std::size_t index = 0; index < ends.size(); ++index)
    rewind.spans.push_back({to.of(member_at(index)).next, ends[index]});
  if (last_.size() > kNamesMax)
    last_.erase(std::ranges::min_element(last_, {}, [](const auto& it) { return it.second.at; }));
}

bool SignsOfLife::may_be_late(const Rewind& rewind, const ledger::Cursor& cursor) {
  bool goes_forward = false;
  for (const auto& [origin, position] : cursor.positions) {
    if (position.next <= ledger::kFirstSequence) continue;
    if (index_of(origin) >= rewind.spans.size()) return false;
    const Span& span = rewind.spans[index_of(origin)];
    if (position.next > std::max(span.after, span.last)) return false;
    goes_forward |= position.next > span.after;
  }
  return goes_forward;
}

absl::Status SignsOfLife::check(const std::string& consumer, const ledger::Cursor& cursor, Instant connection,
                                Instant now) {
  const auto found = last_.find(consumer);
  if (found == last_.end()) return absl::OkStatus();
  Rewind& rewind = found->second;
  if (connection == rewind.living_connection || !may_be_late(rewind, cursor)) return absl::OkStatus();
  if (rewind.first_refused.size() >= kRefusalsMax) rewind.first_refused.clear();
  if (now < rewind.first_refused.try_emplace(hash_of(cursor), now).first->second + kRepeatsLast) {
    return absl::UnavailableError(
        "the consumer was rewound or removed, and this commit has no `fence`, so it may be an older one that "
        "a "
        "proxy has held up; go on repeating it for 10 s, or upgrade the client to one that sends `fence`");
  }
  rewind.living_connection = connection;
  return absl::OkStatus();
}

}  // namespace tallyrun::api
