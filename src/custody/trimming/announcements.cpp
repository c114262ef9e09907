#include "custody/trimming/announcements.h"

#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

ledger::Sequence sequence_in(const AnnouncementMemory::Sequences& sequences, MemberId origin) {
  const auto found = sequences.find(origin);
  return found == sequences.end() ? ledger::kFirstSequence : found->second;
}

bool awaits(const ledger::Roster& roster, MemberId member) {
  return roster.find(member) != nullptr && !roster.find(member)->suspended;
}

}  // namespace

std::uint64_t admission_of(const ledger::Roster& roster, MemberId member) {
  for (const ledger::Roster* step = &roster; step->parent.roster; step = step->parent.roster.get()) {
    if (awaits(*step, member) && !awaits(*step->parent.roster, member)) return step->version;
  }
  return 0;
}

ledger::Sequence Announcements::announced(MemberId origin) const {
  return sequence_in(memory_.latest().own, origin);
}

ledger::Sequence Announcements::announced_at_admission(MemberId origin) const {
  const AnnouncementMemory& memory = memory_.latest();
  return sequence_in(memory.admissions_seen == context_.roster->version ? memory.at_admission : memory.own,
                     origin);
}

ledger::Sequence Announcements::confirmed(MemberId origin) const { return sequence_in(confirmed_, origin); }

// The governors' floor takes from a consumer only what this node no longer has.
ledger::Sequence Announcements::holds_from(MemberId origin) const {
  const ledger::Sequence given_up =
      std::min(floors_.known(origin).tip.next_sequence, context_.archive.extent(origin).begin.next_sequence);
  return std::max({announced(origin), tally_.reached(origin).next_sequence,
                   floors_.voted(origin).tip.next_sequence, given_up});
}

void Announcements::announce(MemberId origin, ledger::Sequence next) {
  if (next > announced(origin)) memory_.change(kNever).own[origin] = next;
}

void Announcements::on_published(const ledger::ListVersion& version) {
  memory_.change(kNever).version = version;
  if ((pending_ && pending_->epoch == version.epoch) || memory_.latest().own == confirmed_) return;
  pending_ = version;
  published_ = memory_.latest().own;
}

void Announcements::on_attested(const ledger::ListVersion& version) {
  if (!pending_ || version < *pending_) return;
  pending_.reset();
  confirmed_ = published_;
}

void Announcements::on_gone_back(const ledger::ListVersion& attested, Instant now) {
  memory_.change(now).attested = std::max(to_attest(), attested);
  memory_.change(now).admissions_seen = 0;
  pending_.reset();
  caught_up_to_.clear();
  waits_since_ = kNever;
  awaits_floors_ = true;
}

std::uint64_t Announcements::admitted_in() const { return admission_of(*context_.roster, context_.self); }

void Announcements::tick(bool has_caught_up, Instant now) {
  waits_since_ = can_hold() ? kNever : std::min(waits_since_, now);
  if (tally_.has_counted() || waits_since_ < now - context_.periods.lease() / 2) awaits_floors_ = false;
  if (!is_known()) is_lost() ? recover(has_caught_up, now) : follow_voters(now);
  if (!is_known()) return;
  note_admissions();
  if (!pending_ || needs_attesting()) return;
  // A list that few voters hold could be lost with this disk. That would be safe, but would cost holds.
  const auto holds_it = [&](MemberId voter) {
    const Note& note = notes_.of(voter);
    return note.echo.epoch == pending_->epoch && note.watermarks_held >= pending_->counter;
  };
  if (std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, holds_it), context_.quorum_peers))
    memory_.change(kNever).attested = *pending_;
}

// Its later watermarks name that roster, so they count only where the newcomer is awaited.
void Announcements::note_admissions() {
  const ledger::Roster& roster = *context_.roster;
  const std::uint64_t seen = memory_.latest().admissions_seen;
  if (seen == roster.version) return;
  const auto is_new = [&](const ledger::Member& member) { return admission_of(roster, member.id) > seen; };
  AnnouncementMemory& memory = memory_.change(kNever);
  if (seen == 0 || seen > roster.version || std::ranges::any_of(roster.members, is_new))
    memory.at_admission = memory.own;
  memory.admissions_seen = roster.version;
}

// If nobody has the list, it cannot have announced more than the streams had when this node caught up.
void Announcements::recover(bool has_caught_up, Instant now) {
  const ledger::Watermarks& list = lists_.watermarks_of(context_.self);
  const bool is_found = list.version >= to_attest();
  for (const ledger::Member* member : context_.roster->everybody()) {
    if (has_caught_up)
      caught_up_to_.try_emplace(member->id, context_.archive.extent(member->id).end.next_sequence);
  }
  if (!is_found && (!has_caught_up || now - waits_since_ < 2 * context_.periods.lease()))
    return lists_.fetch_copy({Subject::Kind::kWatermarks, context_.self}, now);
  for (const ledger::Member* member : context_.roster->everybody()) {
    announce(member->id, is_found ? list.of(member->id).announced : caught_up_to_.at(member->id));
  }
  AnnouncementMemory& memory = memory_.change(now);
  memory.version = memory.attested;
  if (is_found) memory.roster_version = std::max(memory.roster_version, list.roster_version);
}

// Any honest voter's announcement will do. It takes the lowest that is sure to be one, or above one.
void Announcements::follow_voters(Instant now) {
  const std::uint64_t admitted = admitted_in();
  std::vector<const ledger::FloorList*> lists;
  std::size_t elders = 0;
  bool are_all_heard = true;
  for (const MemberId voter : context_.other_voters) {
    if (!awaits(*context_.roster, voter)) continue;
    const ledger::FloorList& list = lists_.last_floors_of(voter);
    const bool is_told = list.roster_version >= admitted && list.of(context_.self).announced > 0;
    if (is_told) lists.push_back(&list);
    // One that was admitted or reinstated later may be waiting for this node.
    if (admission_of(*context_.roster, voter) >= admitted) continue;
    ++elders;
    are_all_heard &= is_told || !context_.carrier.is_live(voter, now);
  }
  const std::size_t enough = std::min(quorum::hostile_max(context_.roster->voters().size()) + 1, elders);
  if (lists.size() < enough || (!are_all_heard && now - waits_since_ < context_.periods.lease() / 2)) return;
  for (const ledger::Member* member : context_.roster->everybody()) {
    std::vector<ledger::Sequence> said;
    for (const ledger::FloorList* list : lists) said.push_back(list->of(member->id).announced);
    if (enough > 0) announce(member->id, quorum::reached_by(lists.size() - enough + 1, std::move(said)));
  }
  memory_.change(now).roster_version = context_.roster->version;
}

}  // namespace tallyrun::custody
