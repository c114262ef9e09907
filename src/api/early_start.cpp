#include "api/early_start.h"

#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

using std::chrono::milliseconds;

constexpr const char* kYetToAsk = "the node has yet to ask the voters which batches are new";
constexpr std::int64_t kMillisecondsMax = milliseconds{24h * 365 * 50}.count();  // so that nothing overflows

Instant reading_of(const v1::EarlyStart& early) {
  return Instant{milliseconds{std::clamp(early.clock_ms(), -kMillisecondsMax, kMillisecondsMax)}};
}

Instant first_call_of(const v1::EarlyStart& early) {
  constexpr int kDrift = 1000;  // one part in so many, between the reader's clock and the node's
  const milliseconds waited{std::min<std::uint64_t>(early.waited_ms(), kMillisecondsMax)};
  return reading_of(early) - waited - waited / kDrift;
}

}  // namespace

absl::StatusOr<EarlyStart> EarlyStart::of(const v1::SubscribeRequest& request, std::uint64_t run) {
  EarlyStart start;
  start.run_ = run;
  if (!request.has_early() || !request.consumer().empty()) return start;
  const absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(request.cursor());
  TALLYRUN_TRY(cursor);
  start.wants_new_ = request.start() == v1::SubscribeRequest::START_NEW;
  for (const auto& [origin, position] : cursor->positions) start.chosen_.insert(origin);

  const v1::EarlyStart& early = request.early();
  start.read_at_ = reading_of(early);
  for (const std::uint32_t number : early.origins()) {
    const absl::StatusOr<MemberId> origin = rpc::to_member(number);
    TALLYRUN_TRY(origin);
    start.chosen_.erase(*origin);
    if (early.run() != run) {
      start.doubt_ = kYetToAsk;
    } else if (cursor->positions.contains(*origin)) {
      start.searches_[*origin] = {
          .came_at = first_call_of(early), .first_end = cursor->of(*origin), .is_placed = true};
    }
  }
  return start;
}

// This clock stands still while the machine is paused, so it must not time an outage. The reader does that,
// and gets a new reading each time.
absl::Status EarlyStart::check_reading(const engine::Engine& engine, Instant now) {
  constexpr Duration kReadingLasts = 3s;
  if (!wants_new_ && searches_.empty()) return absl::OkStatus();
  TALLYRUN_TRY(engine.may_claim(engine::Claim::kPresent, now));
  const bool is_asking =
      std::exchange(has_looked_, true) && engine.may_claim(engine::Claim::kRoster, now).ok();
  if (searches_.empty() || is_asking || now < read_at_ + kReadingLasts) return absl::OkStatus();
  return absl::UnavailableError(kYetToAsk);
}

bool EarlyStart::look(const engine::Engine& engine, Instant now) {
  if (const absl::Status reading = check_reading(engine, now); !reading.ok()) {
    doubt_ = std::string{reading.message()};
    searches_.clear();
    found_ = {};
  }
  const auto roster = engine.roster();
  for (auto& [origin, search] : searches_) {
    const std::optional<ledger::Position> place = roster->find_present_or_former(origin) != nullptr
                                                      ? engine.find_new(origin, search, now)
                                                      : search.first_end;
    if (place) found_.positions[origin] = *place;
  }
  std::erase_if(searches_, [this](const auto& it) { return found_.positions.contains(it.first); });
  return searches_.empty();
}

std::optional<v1::SubscribeResponse> EarlyStart::settle(ledger::Cursor& cursor, Instant now) const {
  for (const auto& [origin, place] : found_.positions) cursor.positions[origin] = place;
  if (doubt_.empty()) return std::nullopt;
  v1::SubscribeResponse response;
  *response.mutable_start() = rpc::to_message(cursor);
  response.mutable_waiting()->set_reason(doubt_);
  v1::EarlyStart& early = *response.mutable_early();
  early.set_run(run_);
  early.set_clock_ms(std::chrono::floor<milliseconds>(now.time_since_epoch()).count());
  for (const auto& [origin, position] : cursor.positions) {
    if (!chosen_.contains(origin)) early.add_origins(index_of(origin));
  }
  return response;
}

}  // namespace tallyrun::api
