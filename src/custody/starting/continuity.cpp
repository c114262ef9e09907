#include "custody/starting/continuity.h"

#include "custody/talking/note.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kAttemptsOnSlateMax = 384;  // of up to ten bytes each

}  // namespace

Continuity::Continuity(const Context& context, Kept<&Memory::continuity> memory, Slate slate)
    : context_{context}, memory_{memory}, slate_{std::move(slate)} {
  if (std::exchange(memory_.change(kNever).stopped, false)) proof_ = Proof::kStop;
  const auto stored = parse_record<Overflow>(context.recall(Overflow::kName, store::Store::kOrigin));
  if (stored && stored->run == run()) overflow_ = *stored;
  Reader reader{slate_.found};
  const Mark mark = read_struct<Mark>(reader);
  const Overflow overflow = reader.left() > 0 ? read_struct<Overflow>(reader) : Overflow{};
  if (!reader.done()) return;
  // A later start on this machine shows that the disk is old, though those whom it waived cannot know.
  if (mark.incarnation > memory_.keeper().stored().own.incarnation) proof_ = Proof::kNone;
  if (!fits(mark)) return;
  proof_ = mark.proof;
  votes_found_ = mark.votes;
  shared_ = std::max(shared_, mark.shared);
  if (overflow.run != run()) return;
  for (const ledger::Incarnation attempt : overflow.attempts) add_earlier(attempt);
}

void Continuity::add_earlier(ledger::Incarnation attempt) {
  overflow_.run = run();
  if (overflow_.attempts.empty() || attempt > overflow_.attempts.back())
    overflow_.attempts.push_back(attempt);
}

// Ahead of the memory's next write. If it fails, some peer may not vouch, which costs only time.
void Continuity::store_overflow() const {
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, record = encode_record(overflow_)] {
        return archive.put(Overflow::kName, record);
      },
      [](const absl::Status&, Instant) {});
}

bool Continuity::fits(const Mark& mark) const {
  const OwnMemory& disk = memory_.keeper().stored().own;
  return (disk.incarnation == mark.incarnation || disk.incarnation == mark.next_incarnation) &&
         disk.counter >= mark.counter && context_.archive.extent(context_.self).end.offset >= mark.log_end;
}

bool Continuity::is_last(std::span<const MemberId> vouchers) const {
  // After a crash there is one mark, and a start without it has told all whom it has not waived.
  if (!memory_.latest().has_stopped) return proof_ == Proof::kMark && !vouchers.empty();
  // A disk that has stopped may have many copies. Only one can have over half, or half and the mark. And over
  // half cannot all be ignorant of a run that has saved, whomever that has waived.
  const auto prevails_among = [&](const std::vector<MemberId>& members) {
    const std::size_t count = std::ranges::count_if(
        vouchers, [&](MemberId peer) { return std::ranges::binary_search(members, peer); });
    return 2 * count + (proof_ == Proof::kMark ? 1 : 0) > members.size();
  };
  // Formatting counts as a clean stop. Whoever has joined since would vouch for any image of it.
  return has_ended_here() && prevails_among(context_.peers) &&
         (run() > 0 || prevails_among(context_.elders()));
}

std::vector<ledger::Incarnation> Continuity::attempts() const {
  const ContinuityMemory& disk = memory_.latest();
  std::vector<ledger::Incarnation> attempts = disk.attempts;
  if (disk.vouched_for != 0 && std::ranges::count(attempts, disk.vouched_for) == 0)
    attempts.push_back(disk.vouched_for);
  return attempts;
}

void Continuity::on_superseded(ledger::Incarnation incarnation) {
  if (incarnation == run()) return;
  std::vector<ledger::Incarnation>& attempts = memory_.change(kNever).attempts;
  attempts.push_back(incarnation);
  if (attempts.size() < Claim::kAttemptsMax) return;
  add_earlier(attempts.front());
  attempts.erase(attempts.begin());
  store_overflow();
}

// A start that settles at once needs no write for this.
void Continuity::on_vouched_for(ledger::Incarnation incarnation, Instant now) {
  if (is_stopping_ || memory_.latest().vouched_for == incarnation) return;
  memory_.change(now + context_.periods.hurried()).vouched_for = incarnation;
}

void Continuity::on_settled(ledger::Incarnation incarnation, Instant now) {
  shared_ = std::min(shared_, context_.archive.extent(context_.self).end.next_sequence);
  memory_.change(now) = {.run = incarnation, .shared = shared_};
  if (!std::exchange(overflow_, {}).attempts.empty()) store_overflow();
  is_settling_ = true;
}

void Continuity::on_shared(ledger::Sequence next) {
  shared_ = std::max(shared_, next);
  if (!is_stopping_) memory_.change(kNever).shared = shared_;
}

void Continuity::on_stop(Instant now) {
  is_stopping_ = true;
  ContinuityMemory& disk = memory_.change(now);
  disk.stopped = has_ended_here() || is_settling_;
  disk.has_stopped |= disk.stopped;
}

void Continuity::update_mark() {
  if (is_settling_ && memory_.stored().run == run()) {
    is_settling_ = false;
    proof_ = Proof::kMark;
  }
  const OwnMemory &stored = memory_.keeper().stored().own, &latest = memory_.keeper().latest().own;
  // Once a stop may be on the disk, and so on its way to another machine, an earlier state must not pass.
  const Mark mark{stored.incarnation,
                  latest.incarnation,
                  (memory_.latest().stopped ? latest : stored).counter,
                  context_.archive.extent(context_.self).durable.offset,
                  proof_,
                  shared_,
                  votes_};
  if (std::exchange(written_, mark) == mark) return;
  Bytes bytes = encode_struct(mark);
  Writer writer{bytes};
  const auto latest_attempts =
      std::span{overflow_.attempts}.last(std::min(overflow_.attempts.size(), kAttemptsOnSlateMax));
  if (!latest_attempts.empty())
    write_struct(writer, Overflow{overflow_.run, {latest_attempts.begin(), latest_attempts.end()}});
  slate_.write(bytes);
}

}  // namespace tallyrun::custody
