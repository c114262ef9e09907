#include "custody/trimming/pins.h"

namespace tallyrun::custody {

void Pins::tick(bool stands_by, Instant now) {
  const Duration patience = context_.periods.trimming_lag(context_.roster->retention, checkpoints_.round());
  pinned_by_.clear();
  if (stands_by) return void(due_ = {});
  std::set<MemberId> pinned;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    const std::uint64_t ripe = ages_.height_ripe(origin);
    Due& due = due_[origin];
    const std::uint64_t trimmed =
        std::min(floors_.height(origin), context_.archive.extent(origin).begin.height);
    const ledger::Tip last = checkpoints_.last_to_trim(origin, ripe);
    if (trimmed >= due.tip.height || last.height < due.tip.height) due = {last, now, now};
    if (last.next_sequence <= context_.archive.extent(origin).begin.next_sequence) due.batches_since = now;
    if (now - due.since < patience && !checkpoints_.is_halted(origin)) continue;
    pinned.insert(origin);
    if (!checkpoints_.is_halted(origin) && now - due.batches_since >= patience)
      pinned_by_[origin] = holders(origin, due.tip);
  }
  context_.archive.set_pinned(std::move(pinned));
}

// A voter has the watermarks. Any other node believes a weak quorum.
std::vector<MemberId> Pins::holders(MemberId origin, const ledger::Tip& due) const {
  std::map<MemberId, std::size_t> voters_naming;
  for (const MemberId voter : context_.roster->voters()) {
    const std::vector<MemberId>& named = lists_.last_floors_of(voter).of(origin).held_by;
    for (const MemberId member : std::set(named.begin(), named.end()))
      voters_naming[member] += voter == context_.self ? context_.roster->weak_quorum() : 1;
  }
  if (consumers_.passed(origin) < due.next_sequence || consumers_.archived(origin) < floors_.height(origin))
    voters_naming[context_.self] = SIZE_MAX;
  std::vector<MemberId> members;
  for (const auto& [member, count] : voters_naming) {
    if (count >= context_.roster->weak_quorum()) members.push_back(member);
  }
  return members;
}

}  // namespace tallyrun::custody
