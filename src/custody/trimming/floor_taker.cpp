#include "custody/trimming/floor_taker.h"

#include "quorum/counting.h"

namespace tallyrun::custody {

void FloorTaker::tick(Instant now) {
  for (const ledger::Member* member : context_.roster->everybody()) {
    take_own(member->id, now);
    seek_anothers(member->id, now);
  }
  // Voters that have lost their disks, this one among them, may have named more before. And a liar may have
  // shown its list to only one voter, which then stands at a floor that no other names.
  // It asks ever less often, since a liar may name a floor for ever.
  outdone_since_ = is_outdone() ? std::min(outdone_since_, now) : kNever;
  const bool lacks_lists = !unproven_.empty() || outdone_since_ < now - context_.periods.lease();
  if (!lacks_lists) askings_ = 0;
  if (!lacks_lists || now < ask_at_) return;
  ask_at_ = now + std::min(context_.periods.heartbeat * (askings_++ / 8), context_.periods.lease());
  if (context_.is_voter(context_.self)) fetch_floors_of(context_.self, now);
  const std::vector<MemberId>& voters = context_.other_voters;
  if (!voters.empty()) fetch_floors_of(voters[turn_++ % voters.size()], now);
}

// Whoever names a floor that this node lacks may be the only one with the lists, but may also be lying.
void FloorTaker::fetch_floors_of(MemberId voter, Instant now) {
  const Subject subject{Subject::Kind::kFloors, voter};
  std::vector<MemberId> claimants = context_.other_voters;
  std::erase_if(claimants, [&](MemberId it) {
    const auto is_claimed = [&](const auto& lack) {
      return lists_.last_floors_of(it).of(lack.first).taken.height > lack.second.end.height;
    };
    return it == voter || !context_.carrier.is_live(it, now) || std::ranges::none_of(unproven_, is_claimed);
  });
  if (claimants.empty() || random_.below(4) == 0) return lists_.fetch_copy(subject, now);
  lists_.fetch(subject, claimants[random_.below(claimants.size())], now);
}

// Another voter has taken a floor for which this one has no proof.
bool FloorTaker::is_outdone() const {
  if (!context_.is_voter(context_.self)) return false;
  return std::ranges::any_of(context_.other_voters, [&](MemberId voter) {
    const std::vector<ledger::VoterFloor>& streams = lists_.last_floors_of(voter).streams;
    for (std::size_t index = 0; index < std::min(streams.size(), context_.id_limit); ++index) {
      const MemberId origin = member_at(index);
      if (streams[index].taken.height > std::max(tally_.reached(origin).provable, floors_.height(origin)))
        return true;
    }
    return false;
  });
}

// A copy that begins at a floor is of no use to a node that has lost its disk, unless the lists outlast a
// crash too. A disk that refuses them must still be freed.
std::uint64_t FloorTaker::reached_on_disk(MemberId origin) {
  Storing& storing = storing_[origin];
  if (storing.height <= storing.stored)
    storing = {tally_.reached(origin).provable, lists_.last_change(), storing.stored};
  if (lists_.has_written(storing.change, context_.archive.store_of(origin))) storing.stored = storing.height;
  return std::min(storing.stored, tally_.reached(origin).provable);
}

void FloorTaker::take_own(MemberId origin, Instant now) {
  const std::uint64_t reached = reached_on_disk(origin);
  if (reached <= floors_.height(origin)) return;
  const Goal goal{
      .next_sequence = consumers_.passed(origin),
      .height = std::min({reached, checkpoints_.settled(origin), ages_.height_past_retention(origin)})};
  if (const ledger::Checkpoint* floor = checkpoints_.reach(origin, Checkpoints::Use::kOwnFloor, goal, now))
    floors_.add(*floor, now);
}

// The highest tip that is proven, at first. Perhaps nobody has that one any more, so after a lease it tries
// all.
void FloorTaker::seek_anothers(MemberId origin, Instant now) {
  auto namings = tally_.namings(origin);
  if (namings.empty() || floors_.has_taken_order(origin)) return void(unproven_.erase(origin));
  const std::vector<MemberId> claimants = namings.front().second;
  std::erase_if(namings, [&](const auto& it) { return !is_proven(origin, it.first, it.second, now); });
  if (namings.empty()) return await_proof(origin, claimants, now);
  if (!tally_.is_foreign(origin, namings.front().first)) return void(unproven_.erase(origin));
  await_proof(origin, namings.front().second, now);
  const bool is_overdue =
      awaits_proof(origin) && now - unproven_.at(origin).since >= context_.periods.lease();
  const auto& [tip, voters] = namings[is_overdue ? random_.below(namings.size()) : 0];
  std::optional<MemberId> holder = voters[random_.below(voters.size())];
  if (holder == context_.self || !context_.carrier.is_live(*holder, now))
    holder = context_.random_live_peer(random_, now);
  if (holder)
    downloads_.fetch({Subject::Kind::kCheckpoint, origin}, *holder, floors_.size_max(origin), now,
                     tip.height);
}

// A voter may believe what it has signed itself, on whichever disk. Of three voters none may lie, and the
// last disk may be the only one to name a tip on its copy.
bool FloorTaker::is_proven(MemberId origin, const ledger::Tip& tip, std::span<const MemberId> voters,
                           Instant now) const {
  const bool is_believed = std::ranges::count(voters, context_.self) > 0 ||
                           quorum::hostile_max(context_.roster->voters().size()) == 0;
  return voters.size() >= context_.roster->weak_quorum() ||
         (is_believed && tip.height <= tally_.reached(origin).height) ||
         is_vouched_by_elders(origin, tip, voters, now);
}

// A network that has grown may have fewer members with a floor than its weak quorum. A newcomer then goes by
// that of the roster before its admission, and no further than it was told to announce when it came. Those
// may be hostile by now, so none who was there may name less.
bool FloorTaker::is_vouched_by_elders(MemberId origin, const ledger::Tip& tip,
                                      std::span<const MemberId> voters, Instant now) const {
  const ledger::Roster& before = context_.roster_before_admission();
  if (before.find(context_.self) != nullptr || !ages_.has_first_disk() ||
      context_.archive.extent(origin).end.height > 0 || before.find_present_or_former(origin) == nullptr ||
      tip.next_sequence > announcements_.announced(origin))
    return false;
  const auto was_voter = [&](MemberId it) { return before.find(it) != nullptr && before.find(it)->voter; };
  const auto objects = [&](MemberId it) {
    return was_voter(it) && context_.carrier.is_live(it, now) &&
           lists_.last_floors_of(it).of(origin).tip.height < tip.height;
  };
  const auto enough = std::clamp<std::ptrdiff_t>(std::ranges::count_if(context_.other_voters, was_voter), 1,
                                                 static_cast<std::ptrdiff_t>(before.weak_quorum()));
  return std::ranges::count_if(voters, was_voter) >= enough &&
         std::ranges::none_of(context_.other_voters, objects);
}

void FloorTaker::await_proof(MemberId origin, std::span<const MemberId> voters, Instant now) {
  const ledger::Tip end = context_.archive.extent(origin).end, &shown = tally_.foreign(origin);
  if (shown.height <= end.height && floors_.height(origin) >= context_.archive.extent(origin).begin.height)
    return void(unproven_.erase(origin));
  Unproven& unproven = unproven_.try_emplace(origin, Unproven{end, now}).first->second;
  if (unproven.end != end) unproven = {end, now};
  if (now - unproven.since < context_.periods.lease()) return;
  const std::optional<MemberId> holder = copies_.who_says(origin, [&](const Keeping::Word& word) {
    return word.kept_from <= end.next_sequence && end.next_sequence < word.kept;
  });
  if (now - unproven.since < 2 * context_.periods.lease()) return;
  unproven.since = now;
  const std::string remedy =
      holder
          ? fmt::format("still fetching what this node lacks, which {} may have", context_.name_of(*holder))
      : copies_.is_anybody_away() || !copies_.is_anybody_in_touch()
          ? "bring back the members that are away. If they are gone or lack those batches too, the governors "
            "can end the wait with `tallyrun roster floor`"
          : "no member says that it has the batches that this node lacks, so the governors can end the wait "
            "with "
            "`tallyrun roster floor`";
  outbox_.warn("floor", origin,
               fmt::format("the stream of {} is said to be trimmed before batch {} by {}, but too few voters "
                           "have signed that; {}",
                           context_.name_of(origin), shown.next_sequence, context_.names_of(voters), remedy));
}

// One that is not at hand is made, if the peer goes on asking.
void FloorTaker::on_request(MemberId peer, const FragmentRequest& request, Instant now) {
  const MemberId origin = request.subject.origin;
  if (context_.roster->find_present_or_former(origin) == nullptr) return;
  const ledger::Checkpoint* checkpoint = checkpoints_.last_within(origin, {.height = request.since});
  if (checkpoint != nullptr && checkpoint->tip.height < request.since &&
      request.since <= checkpoints_.settled(origin))
    checkpoint = checkpoints_.reach(origin, Checkpoints::Use::kAsked, {.height = request.since}, now);
  if (checkpoint == nullptr || checkpoint->seal.height == 0) checkpoint = &floors_.voted(origin);
  if (checkpoint->tip.height > 0)
    downloads_.serve(peer, request, checkpoint->tip.height, encode(*checkpoint));
}

// The origin's signature is checked too, so that not even a weak quorum can invent a block.
void FloorTaker::on_fetched(MemberId origin, ByteView document, Instant now) {
  const absl::StatusOr<ledger::Checkpoint> floor = ledger::parse_checkpoint(document);
  if (!floor.ok() || floor->origin != origin) return void(++outbox_.counters.malformed_messages);
  const auto proves_it = [&](const auto& naming) {
    return naming.first == floor->tip && is_proven(origin, floor->tip, naming.second, now);
  };
  if (std::ranges::none_of(tally_.namings(origin), proves_it)) return;
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, floor = *floor] {
        return floor.is_sound(roster->network) &&
               floor.seal.signed_by(roster->network, keys_at(*roster, floor.origin, floor.seal.height));
      },
      [this, roster = context_.roster, floor = *floor](bool is_sound, Instant then) {
        if (!is_sound) return void(++outbox_.counters.malformed_messages);
        if (roster != context_.roster) return;
        on_stray_(floor.seal);
        floors_.add(floor, then);
      });
}

}  // namespace tallyrun::custody
