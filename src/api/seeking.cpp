#include "api/seeking.h"

#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

bool is_sought(const v1::SeekRequest& request, MemberId origin) {
  return request.origins().empty() || std::ranges::count(request.origins(), index_of(origin)) > 0;
}

std::vector<MemberId> origins_of(const v1::SeekRequest& request) {
  std::vector<MemberId> origins;
  for (const std::uint32_t number : request.origins()) {
    if (const absl::StatusOr<MemberId> origin = rpc::to_member(number); origin.ok())
      origins.push_back(*origin);
  }
  return origins;
}

}  // namespace

absl::StatusOr<Seeking> Seeking::of(const v1::SeekRequest& request, const engine::Engine& engine,
                                    Instant now) {
  TALLYRUN_TRY(engine.may_claim(engine::Claim::kEnd, now, origins_of(request)));
  Seeking seeking;
  seeking.time_ = ledger::wall_time(std::min<std::uint64_t>(request.time_ms(), INT64_MAX));
  for (const ledger::Member* member : engine.roster()->everybody()) {
    if (is_sought(request, member->id))
      seeking.level_[member->id] = engine.may_claim(engine::Claim::kLevel, now, {&member->id, 1});
  }
  const custody::Status status = engine.status(now).custody;
  for (const custody::StreamStatus& stream : status.streams) {
    if (stream.first_sequence <= ledger::kFirstSequence) seeking.untrimmed_.insert(stream.origin);
  }
  return seeking;
}

absl::StatusOr<ledger::Cursor> Seeking::find(custody::Delivery& delivery) const {
  ledger::Cursor cursor;
  for (const auto& [origin, level] : level_) {
    const absl::StatusOr<std::optional<ledger::Position>> position = find_in(origin, delivery);
    TALLYRUN_TRY(position);
    // A consumer that is rewound to this cursor goes back only in the streams that it names.
    if (*position || untrimmed_.contains(origin))
      cursor.positions[origin] = position->value_or(ledger::Position{});
  }
  return cursor;
}

// A node that is behind knows the answer only if it has a block of that time.
absl::StatusOr<std::optional<ledger::Position>> Seeking::find_in(MemberId origin,
                                                                 custody::Delivery& delivery) const {
  if (level_.at(origin).ok()) return delivery.seek(origin, time_);
  const auto end = delivery.seek(origin, ledger::WallTime::max());
  TALLYRUN_TRY(end);
  auto position = delivery.seek(origin, time_);
  TALLYRUN_TRY(position);
  if (!*end || (*position && (*position)->next >= (*end)->next)) return level_.at(origin);
  return position;
}

}  // namespace tallyrun::api
