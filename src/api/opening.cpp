#include "api/opening.h"

#include <set>

#include "api/consumer_name.h"
#include "base/try.h"
#include "ledger/boundary.h"
#include "rpc/convert.h"

namespace tallyrun::api {
namespace {

bool is_known(const engine::Engine& engine, const std::string& consumer) {
  return std::ranges::count(engine.consumers(), consumer, &custody::Consumer::name) > 0;
}

bool has_old_disk(custody::State state) { return state == custody::State::kRecovering || stands_by(state); }

bool is_starting(custody::State state) { return state == custody::State::kStarting || has_old_disk(state); }

engine::NewReader new_reader_of(const v1::SubscribeRequest& request) {
  engine::NewReader reader{.keeps_time = request.has_waited_ms(),
                           .waited = std::chrono::milliseconds{request.waited_ms()}};
  if (request.made_at_ms() > 0)
    reader.made_at = ledger::wall_time(std::min<std::uint64_t>(request.made_at_ms(), INT64_MAX));
  return reader;
}

}  // namespace

absl::StatusOr<Opening> Opening::of(const v1::SubscribeRequest& request, custody::Caller caller) {
  TALLYRUN_TRY(request.consumer().empty() ? absl::OkStatus() : check_consumer_name(request.consumer()));
  if (!v1::SubscribeRequest::Start_IsValid(request.start()))
    return absl::InvalidArgumentError("unknown start");
  if (!v1::SubscribeRequest::Mode_IsValid(request.mode())) return absl::InvalidArgumentError("unknown mode");
  const std::size_t share_count = std::max(request.share_count(), 1U);
  if (request.share() >= share_count ||
      (share_count > 1 && !(request.origins().empty() && request.consumer().empty())))
    return absl::InvalidArgumentError("a share is below share_count, and has no origins or consumer");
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
  opening.interest_.committed = request.mode() != v1::SubscribeRequest::MODE_TENTATIVE;
  opening.interest_.hears_of_commits = request.mode() == v1::SubscribeRequest::MODE_TENTATIVE;
  opening.interest_.share = request.share();
  opening.interest_.share_count = share_count;
  opening.consumer_ = request.consumer();
  opening.caller_ = std::move(caller);
  opening.brings_cursor_ = request.has_cursor();
  opening.start_ = request.start();
  opening.reader_ = new_reader_of(request);
  return opening;
}

bool Opening::open(engine::Engine& engine, const OnOpen& on_open, Instant now) {
  const bool is_recovering = has_old_disk(engine.state(now));
  is_placed_ =
      start_ == v1::SubscribeRequest::START_BEGINNING || (!is_recovering && find_places(engine, now));
  if (!is_placed_ && !is_recovering && failure_ == Failure::kNone && !is_known(engine, consumer_))
    return false;
  const absl::Status allowed = engine.act_as(
      caller_, consumer_, [&] { begin(engine, on_open, now); }, now);
  if (!allowed.ok()) on_open(allowed);
  return true;
}

// "New" is fixed at the first look, so that the wait loses no batch.
bool Opening::find_places(const engine::Engine& engine, Instant now) {
  const std::vector<MemberId>& origins = interest_.origins;
  const custody::Status status = engine.status(now).custody;
  bool has_all = true;
  for (const custody::StreamStatus& stream : status.streams) {
    if (!origins.empty() && !std::ranges::binary_search(origins, stream.origin)) continue;
    if (interest_.cursor.positions.contains(stream.origin)) continue;
    has_all &= engine.may_claim(engine::Claim::kBeginning, now, {&stream.origin, 1}).ok();
    if (!places_.positions.contains(stream.origin)) {
      const std::optional<ledger::Position> wanted = start_ == v1::SubscribeRequest::START_NEW
                                                         ? find_new(engine, stream.origin, now)
                                                         : ledger::Position{stream.first_sequence};
      has_all &= wanted.has_value();
      if (!wanted) continue;
      places_.positions[stream.origin] = *wanted;
    }
    ledger::Position& place = places_.positions.at(stream.origin);
    ledger::Sequence next = std::min(place.next, stream.tip.next_sequence);
    if (const auto search = searches_.find(stream.origin);
        search == searches_.end() || !search->second.is_recalled)
      next = std::max(next, stream.first_sequence);
    // The node's copy may lie beyond the end that the governors have set.
    if (const auto end = ledger::Withdrawals::of(*engine.roster(), stream.origin).end)
      next = std::min(next, end->tip.next_sequence);
    if (next != place.next) place = {next};
  }
  return has_all;
}

std::optional<ledger::Position> Opening::find_new(const engine::Engine& engine, MemberId origin,
                                                  Instant now) {
  engine::NewSearch& search = searches_.try_emplace(origin, engine::NewSearch{reader_, made_}).first->second;
  const std::optional<ledger::Position> place = engine.find_new(origin, search, now);
  made_ = search.moment;
  failure_ = std::max(failure_, search.failure);
  return place;
}

void Opening::begin(engine::Engine& engine, const OnOpen& on_open, Instant now) {
  for (const MemberId origin : interest_.origins) {
    if (engine.roster()->find_present_or_former(origin) != nullptr) continue;
    if (const absl::Status status = engine.may_claim(engine::Claim::kRoster, now); !status.ok())
      return on_open(status);
    return on_open(absl::NotFoundError("the roster has no member " + std::to_string(index_of(origin))));
  }
  const auto open_if = [&](const absl::Status& status) {
    status.ok() ? on_open(interest_) : on_open(status);
  };
  if (consumer_.empty()) {
    const absl::Status placed = place_other_streams(engine, now);
    if (placed.ok()) name_unread_streams(engine, now);
    return open_if(placed);
  }
  // A starting node cannot vouch for its consumers yet, but this client needs no word of the node's.
  if (is_starting(engine.state(now)) && brings_every_position())
    return open_if(is_known(engine, consumer_)
                       ? absl::OkStatus()
                       : engine.enrol(consumer_, interest_.cursor, interest_.scope(), now));

  // `start` counts only at creation. Afterwards, a stream without a position is one that has not been read.
  auto on_resumed = [self = *this, &engine, on_open, now](absl::StatusOr<ledger::Cursor> cursor) mutable {
    if (absl::IsNotFound(cursor.status())) return self.create_consumer(engine, on_open, now);
    if (!cursor.ok()) return on_open(cursor.status());
    self.interest_.cursor = *std::move(cursor);
    on_open(self.interest_);
  };
  engine.resume(consumer_, interest_, on_resumed, now);
}

bool Opening::brings_every_position() const {
  const auto is_brought = [&](MemberId origin) { return interest_.cursor.positions.contains(origin); };
  return !interest_.origins.empty() && std::ranges::all_of(interest_.origins, is_brought);
}

void Opening::create_consumer(engine::Engine& engine, const OnOpen& on_open, Instant now) {
  if (const absl::Status placed = place_other_streams(engine, now); !placed.ok()) return on_open(placed);
  if (interest_.origins.empty()) {
    for (const ledger::Member* member : engine.roster()->everybody())
      interest_.cursor.positions.try_emplace(member->id);
  }
  // One that comes too late to hold a stream may still read this node's copy. Its commits will say so.
  custody::OnDone on_committed = [on_open, interest = interest_](const absl::Status& status) {
    status.ok() || absl::IsOutOfRange(status) ? on_open(interest) : on_open(status);
  };
  const absl::Status enrolled = engine.enrol(consumer_, interest_.cursor, interest_.scope(), now);
  // A place that the client has named itself, it can name again. Any other must be confirmed first.
  if (!enrolled.ok() || (brings_cursor_ && start_ == v1::SubscribeRequest::START_BEGINNING))
    return on_committed(enrolled);
  engine.commit(consumer_, {}, std::move(on_committed), now, interest_.scope());
}

absl::Status Opening::place_other_streams(const engine::Engine& engine, Instant now) {
  if (!is_placed_) return why_unplaced(engine, now);
  interest_.cursor.positions.merge(places_.positions);
  // A consumer of some streams holds back those that its cursor names.
  for (const MemberId origin : interest_.origins) interest_.cursor.positions.try_emplace(origin);
  return absl::OkStatus();
}

// Clients call again after UNAVAILABLE, and give up after FAILED_PRECONDITION.
absl::Status Opening::why_unplaced(const engine::Engine& engine, Instant now) const {
  if (failure_ == Failure::kNone)
    return absl::UnavailableError("the node is starting: " + engine.status(now).custody.detail);
  if (failure_ == Failure::kCutOff) {
    return absl::FailedPreconditionError(
        "the node is out of touch, so it cannot tell which batches are new; subscribe once it is serving, or "
        "upgrade the client to 0.7.0, which can wait for it (`waited_ms`)");
  }
  if (!reader_.is_late())
    return absl::UnavailableError("too few voters remember which batches were new at this call");
  return absl::FailedPreconditionError(
      "too few voters have run since this reader was made, so nobody knows which batches are new to it; make "
      "another, or read from a cursor or a time");
}

// A ledger may rewind its consumer to the cursor that it has stored, and a commit moves only the streams that
// it names. One that named the beginning of a trimmed stream would be told that it comes too late.
void Opening::name_unread_streams(const engine::Engine& engine, Instant now) {
  auto& positions = interest_.cursor.positions;
  const auto is_named = [&](const ledger::Member& member) { return positions.contains(member.id); };
  const auto roster = engine.roster();
  if (!interest_.origins.empty() || interest_.share_count > 1 ||
      std::ranges::all_of(roster->members, is_named))
    return;
  const custody::Status status = engine.status(now).custody;
  for (const custody::StreamStatus& stream : status.streams) {
    if (stream.first_sequence <= ledger::kFirstSequence) positions.try_emplace(stream.origin);
  }
}

}  // namespace tallyrun::api
