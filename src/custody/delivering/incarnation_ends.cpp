#include "custody/delivering/incarnation_ends.h"

namespace tallyrun::custody {
namespace {

constexpr Offset kNoLimit = UINT64_MAX;

// Incarnations only rise along a chain, so this searches by halves. A damaged block counts as
// early enough, which makes the answer too high and never too low. After a failed read there is no answer.
std::optional<Offset> find_end(store::Archive& archive, MemberId origin, ledger::Incarnation incarnation) {
  const store::Extent extent = archive.extent(origin);
  Offset end = extent.durable.offset;
  for (std::uint64_t early = extent.begin.height, late = extent.durable.height + 1; early + 1 < late;) {
    const std::uint64_t middle = early + (late - early) / 2;
    const absl::StatusOr<store::StoredBlock> block = archive.read_block(origin, middle);
    if (absl::IsUnavailable(block.status())) return std::nullopt;
    const bool is_late = block.ok() && block->header.incarnation > incarnation;
    (is_late ? late : early) = middle;
    if (is_late) end = block->offset;
  }
  return end;
}

}  // namespace

void IncarnationEnds::end_start(Instant now) {
  if (std::exchange(starting_since_, kLongAgo) == kLongAgo) return;
  for (const MemberId origin : context_.origins) {
    if (!streams_[origin].heard) release(origin, now);
  }
}

void IncarnationEnds::on_known_to_elders(Instant now) {
  if (std::exchange(is_known_, true)) return;
  for (const MemberId origin : context_.origins) release(origin, now);
}

void IncarnationEnds::on_note(MemberId origin, const Note& note, bool is_fresh, Instant now) {
  Stream& stream = streams_[origin];
  if (note.claim) stream.previous.reset();
  if (note.tells_previous()) stream.previous = note.previous;
  if (!is_fresh || std::exchange(stream.heard, true)) return;
  release(origin, now);
  // These streams have no origin to hear, and waited only for the roster.
  for (const ledger::Member& former : context_.roster->former_members) {
    if (!std::exchange(streams_[former.id].heard, true)) release(former.id, now);
  }
  if (!std::exchange(streams_[context_.self].heard, true)) release(context_.self, now);
}

void IncarnationEnds::on_reply(MemberId origin, const IncarnationEnd& reply, Instant now) {
  std::optional<Question>& question = streams_[origin].question;
  if (!question || question->about != reply.incarnation || question->answer) return;
  question->answer = reply.end;
  release(origin, now);
}

void IncarnationEnds::on_query(MemberId peer, const IncarnationQuery& query) {
  context_.run(
      Executor::kOriginReads,
      [&context = context_, query] { return find_end(context.archive, context.self, query.incarnation); },
      [this, peer, query](std::optional<Offset> end, Instant) {
        if (end) outbox_.send(peer, IncarnationEnd{query.incarnation, *end});
      });
}

bool IncarnationEnds::admits(MemberId origin) {
  if (is_known_ || origin == context_.self) return true;
  streams_[origin].waits = true;
  return false;
}

std::optional<Offset> IncarnationEnds::limit(MemberId origin, ledger::Incarnation incarnation,
                                             ledger::Incarnation present, Instant now) {
  Stream& stream = streams_[origin];
  const Duration patience = context_.periods.lease();
  if (!stream.heard && now - starting_since_ < patience) {
    stream.waits = true;
    return std::nullopt;
  }
  const bool is_fenced = incarnation >= present || incarnation == stream.previous;
  if (is_fenced || !stream.previous || !context_.is_peer(origin) || !context_.carrier.is_live(origin, now))
    return kNoLimit;

  std::optional<Question>& question = stream.question;
  if (!question || question->about != incarnation || question->present != present)
    question = Question{incarnation, present, now};
  if (question->answer || now - question->first_asked > patience) return question->answer.value_or(kNoLimit);
  outbox_.send(origin, IncarnationQuery{incarnation});
  stream.waits = true;
  return std::nullopt;
}

void IncarnationEnds::release(MemberId origin, Instant now) {
  if (std::exchange(streams_[origin].waits, false)) restart_(origin, now);
}

}  // namespace tallyrun::custody
