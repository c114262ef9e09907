#include "custody/starting/continuity.h"

namespace tallyrun::custody {

Continuity::Continuity(const Context& context, Kept<&Memory::continuity> memory, Slate slate)
    : context_{context}, memory_{memory}, slate_{std::move(slate)} {
  if (std::exchange(memory_.change(kNever).stopped, false)) proof_ = Proof::kStop;
  const std::optional<Mark> mark = parse_struct<Mark>(slate_.found);
  if (!mark) return;
  // A later start on this machine shows that the disk is old, though those whom it waived cannot know.
  if (mark->incarnation > memory_.keeper().stored().own.incarnation) proof_ = Proof::kNone;
  if (fits(*mark)) proof_ = mark->proof;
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

void Continuity::on_settled(ledger::Incarnation incarnation, Instant now) {
  memory_.change(now) = {.run = incarnation};
  is_settling_ = true;
}

void Continuity::on_stop(Instant now) {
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
  const Mark mark{stored.incarnation, latest.incarnation,
                  (memory_.latest().stopped ? latest : stored).counter,
                  context_.archive.extent(context_.self).durable.offset, proof_};
  if (std::exchange(written_, mark) != mark) slate_.write(encode_struct(mark));
}

}  // namespace tallyrun::custody
