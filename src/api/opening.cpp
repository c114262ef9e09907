#include "api/opening.h"

#include <set>

#include "absl/strings/ascii.h"
#include "base/try.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

bool is_starting(custody::State state) {
  return state == custody::State::kStarting || state == custody::State::kRecovering;
}

}  // namespace

absl::Status check_consumer_name(std::string_view name) {
  const auto allowed = [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
  };
  if (!name.empty() && name.size() <= 64 && std::all_of(name.begin(), name.end(), allowed)) return {};
  return absl::InvalidArgumentError("a consumer's name is 1 to 64 letters, digits, '.', '_' or '-'");
}

absl::StatusOr<Opening> Opening::of(const v1::SubscribeRequest& request) {
  TALLYRUN_TRY(request.consumer().empty() ? absl::OkStatus() : check_consumer_name(request.consumer()));
  if (!v1::SubscribeRequest::Start_IsValid(request.start()))
    return absl::InvalidArgumentError("unknown start");
  absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(request.cursor());
  TALLYRUN_TRY(cursor);
  std::set<MemberId> origins;
  for (const std::uint32_t number : request.origins()) {
    const absl::StatusOr<MemberId> origin = rpc::to_member(number);
    TALLYRUN_TRY(origin);
    origins.insert(*origin);
  }

  Opening opening;
  opening.interest_ = {{origins.begin(), origins.end()}, *std::move(cursor)};
  opening.consumer_ = request.consumer();
  opening.brings_cursor_ = request.has_cursor();
  opening.start_ = request.start();
  return opening;
}

void Opening::open(engine::Engine& engine, const OnOpen& on_open, Instant now) {
  for (const MemberId origin : interest_.origins) {
    if (engine.roster()->find_present_or_former(origin) != nullptr) continue;
    // A node that starts may have lost a newer roster with its disk.
    const auto code =
        is_starting(engine.state(now)) ? absl::StatusCode::kUnavailable : absl::StatusCode::kNotFound;
    return on_open(absl::Status{code, "the roster has no member " + std::to_string(index_of(origin))});
  }
  absl::StatusOr<ledger::Cursor> stored = consumer_.empty() ? ledger::Cursor{} : stored_cursor(engine);
  const bool must_commit =
      absl::IsNotFound(stored.status()) || (absl::IsFailedPrecondition(stored.status()) && brings_cursor_);
  if (!stored.ok() && !must_commit) return on_open(stored.status());
  if (stored.ok()) interest_.cursor.positions.merge(stored->positions);

  if (const absl::Status placed = place_other_streams(engine, now); !placed.ok()) return on_open(placed);
  if (!must_commit) return on_open(std::move(interest_));
  custody::OnDone on_committed = [on_open, interest = interest_](const absl::Status& status) {
    status.ok() ? on_open(interest) : on_open(status);
  };
  const auto scope = interest_.origins.empty() ? custody::Scope::kAllStreams : custody::Scope::kNamedStreams;
  // Only a place that the node has chosen needs to be safe first: the client could not name it again.
  if (start_ == v1::SubscribeRequest::START_BEGINNING)
    return on_committed(engine.enrol(consumer_, interest_.cursor, scope, now));
  engine.commit(consumer_, interest_.cursor, std::move(on_committed), now, scope);
}

// A starting node cannot vouch for its consumers yet. But a client need not wait if its own cursor names
// every stream that the stored one has read from.
absl::StatusOr<ledger::Cursor> Opening::stored_cursor(const engine::Engine& engine) const {
  absl::StatusOr<ledger::Cursor> stored = engine.resume(consumer_);
  if (!absl::IsUnavailable(stored.status()) || interest_.cursor.positions.empty()) return stored;
  for (const custody::Consumer& consumer : engine.consumers()) {
    if (consumer.name != consumer_) continue;
    for (const auto& [origin, position] : consumer.cursor.positions) {
      if (position.next > ledger::kFirstSequence && !interest_.cursor.positions.contains(origin))
        return stored;
    }
    return ledger::Cursor{};
  }
  return absl::NotFoundError("the consumer is new, or was lost");
}

absl::Status Opening::place_other_streams(const engine::Engine& engine, Instant now) {
  const std::vector<MemberId>& origins = interest_.origins;
  if (start_ != v1::SubscribeRequest::START_BEGINNING) {
    const custody::Status status = engine.status(now).custody;
    if (is_starting(status.state)) return absl::UnavailableError("the node is starting: " + status.detail);
    const bool oldest = start_ == v1::SubscribeRequest::START_OLDEST;
    for (const custody::StreamStatus& stream : status.streams) {
      if (!origins.empty() && !std::binary_search(origins.begin(), origins.end(), stream.origin)) continue;
      interest_.cursor.positions.insert(
          {stream.origin, {oldest ? stream.first_sequence : stream.next_offered}});
    }
  }
  // A consumer of some streams holds back those that its cursor names.
  for (const MemberId origin : origins) interest_.cursor.positions.try_emplace(origin);
  return absl::OkStatus();
}

}  // namespace tallyrun::api
