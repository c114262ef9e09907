#include "custody/trimming/lists.h"

#include "custody/keeping/records.h"

namespace tallyrun::custody {
namespace {

using Kind = Subject::Kind;

// The lists of so many members share a record.
constexpr std::size_t kShelfMembers = 32;
// A node's own stream begins at a floor too. So the floors that prove it are also kept beside its log.
constexpr std::array kStores{store::Store::kReplicas, store::Store::kOrigin};

std::string name_of_shelf(std::size_t shelf) { return fmt::format("{}-{}", ListsRecord::kName, shelf); }

bool is_nowhere_lower(const ledger::FloorList& list, const ledger::FloorList& other) {
  for (std::size_t index = 0; index < other.streams.size(); ++index) {
    if (list.of(member_at(index)).tip.height < other.streams[index].tip.height) return false;
  }
  return true;
}

// A voter that restarts never gets back to a floor that it alone had signed in a former member's stream.
bool supersedes(const ledger::FloorList& list, const ledger::FloorList& other, const ledger::Roster& roster) {
  return !is_nowhere_lower(other, list) && std::ranges::all_of(roster.members, [&](const ledger::Member& it) {
    return list.of(it.id).tip.height >= other.of(it.id).tip.height;
  });
}

// All members hear of a voter's floors within one heartbeat, and the list grows with them. Its copies would
// overflow a narrow uplink, so they ask in groups. See journal/the-cost-of-0.7.0.md.
Duration wait_for_turn(const Context& context, MemberId voter) {
  constexpr std::size_t kMembersInGroup = 10, kGroupsMax = 6;
  const std::size_t groups = std::clamp<std::size_t>(context.id_limit / kMembersInGroup, 1, kGroupsMax);
  return context.periods.heartbeat * static_cast<int>((index_of(context.self) + index_of(voter)) % groups);
}

}  // namespace

Lists::Lists(const Context& context, Outbox& outbox, Random& random, Downloads& downloads,
             const LastNotes& notes)
    : context_{context}, outbox_{outbox}, random_{random}, downloads_{downloads}, notes_{notes} {}

void Lists::recall(std::size_t shelf, store::Store store) {
  const auto record =
      parse_record<ListsRecord>(context_.recall(name_of_shelf(shelf), store)).value_or(ListsRecord{});
  for (const Bytes& bytes : record.watermarks) {
    if (auto list = ledger::parse_list<ledger::Watermarks>(bytes)) watermarks_[list->signer] = *list;
  }
  for (const Bytes& bytes : record.floors) {
    if (const auto list = ledger::parse_list<ledger::FloorList>(bytes))
      floors_[list->signer].keep(std::make_shared<ledger::FloorList>(*list));
  }
}

// Only a change of its signer's keys can make a list false.
void Lists::follow_roster() {
  const ledger::Roster& roster = *context_.roster;
  const std::shared_ptr<const ledger::Roster> before = std::exchange(checked_under_, context_.roster);
  for (std::size_t shelf = 0; !before && shelf * kShelfMembers < context_.id_limit; ++shelf) {
    for (const store::Store store : kStores) recall(shelf, store);
  }
  const auto stands = [&](const auto& list) {
    const ledger::Member *was = before ? before->find(list.signer) : nullptr, *is = roster.find(list.signer);
    return (was && is && was->keys == is->keys && was->retired_keys == is->retired_keys) ||
           list.is_signed(roster);
  };
  for (auto& [member, list] : watermarks_) {
    if (!stands(list)) list = {};
  }
  for (auto& [voter, floors] : floors_) {
    for (SharedFloors* list : {&floors.last, &floors.highest, &floors.rival}) {
      if (*list && !((*list)->counts(roster) && stands(**list))) list->reset();
    }
  }
}

void Lists::fill_in(Note& note, MemberId peer) const {
  note.floors = own_floors_->version.counter;
  if (context_.is_voter(peer) && own_watermarks_.epoch == note.pulse.epoch)
    note.watermarks = own_watermarks_.counter;
  const ledger::ListVersion& held = watermarks_of(peer).version;
  if (held.epoch == note.echo.epoch) note.watermarks_held = held.counter;
}

// A list costs a signature check, and may cost reads. So no peer's are fetched at its own pace.
void Lists::on_note(MemberId peer, const Note& note, Instant now) {
  Source& source = sources_[peer];
  const auto is_due = [&](Instant& at) {
    if (now < at) return false;
    at = now + context_.periods.exchange() / 2;
    return true;
  };
  const ledger::ListVersion& held = watermarks_of(peer).version;
  if (note.watermarks > 0 && context_.is_voter(context_.self) &&
      Pulse{note.pulse.epoch, note.watermarks} != Pulse{held.epoch, held.counter} &&
      is_due(source.ask_watermarks_at))
    fetch({Kind::kWatermarks, peer}, peer, now);
  const Pulse named{note.pulse.epoch, note.floors};
  const bool was_current = std::exchange(source.floors_named, named) == source.floors_held;
  if (note.floors == 0 || !context_.is_voter(peer) || named == source.floors_held) return;
  // A start may be waiting for the first.
  if (was_current && named.epoch == source.floors_held.epoch)
    source.ask_floors_at = std::max(source.ask_floors_at, now + wait_for_turn(context_, peer));
  if (is_due(source.ask_floors_at)) fetch({Kind::kFloors, peer}, peer, now);
}

// Its signer's roster may have more members.
void Lists::fetch(Subject subject, MemberId holder, Instant now) {
  downloads_.fetch(subject, holder, ledger::list_bytes_max(2 * context_.id_limit), now);
}

void Lists::fetch_copy(Subject subject, Instant now) {
  std::vector<MemberId> holders = subject.kind == Kind::kWatermarks ? context_.other_voters : context_.peers;
  std::erase_if(holders,
                [&](MemberId it) { return it == subject.origin || !context_.carrier.is_live(it, now); });
  if (!holders.empty()) fetch(subject, holders[random_.below(holders.size())], now);
}

// If it has none, a blank one lets the asker turn to another.
void Lists::on_request(MemberId peer, const FragmentRequest& request) {
  const auto serve = [&](const auto& list) {
    downloads_.serve(peer, request, list.version.counter, encode(list));
  };
  const MemberId signer = request.subject.origin;
  if (request.subject.kind == Kind::kWatermarks) return serve(watermarks_of(signer));
  if (signer == context_.self) return serve(*own_floors_);
  const Floors& held = floors_.of(signer);
  const SharedFloors& list = serves_rivals_ && held.rival ? held.rival : held.highest;
  list ? serve(*list) : serve(ledger::FloorList{});
}

template <typename List>
std::optional<List> Lists::parse(MemberId signer, ByteView document) {
  std::optional<List> list = ledger::parse_list<List>(document);
  if (list && list->version.counter == 0) return std::nullopt;
  if (list && list->signer == signer && list->streams.size() <= 2 * context_.id_limit) return list;
  ++outbox_.counters.malformed_messages;
  return std::nullopt;
}

// One under a newer roster's key is fetched again when that roster has come.
void Lists::on_fetched(Subject subject, ByteView document) {
  const MemberId signer = subject.origin;
  if (subject.kind == Kind::kWatermarks) {
    std::optional<ledger::Watermarks> list = parse<ledger::Watermarks>(signer, document);
    if (list && list->version > watermarks_of(signer).version && list->is_signed(*context_.roster))
      take(*std::move(list));
    return;
  }
  std::optional<ledger::FloorList> list = parse<ledger::FloorList>(signer, document);
  if (!list || !list->counts(*context_.roster) || !list->is_signed(*context_.roster)) return;
  sources_[signer].floors_held = {list->version.epoch, list->version.counter};
  take(std::make_shared<ledger::FloorList>(*std::move(list)));
}

void Lists::take(ledger::Watermarks list) {
  note_change(index_of(list.signer) / kShelfMembers, store::Store::kReplicas);
  watermarks_[list.signer] = std::move(list);
}

bool Lists::Floors::keep(const SharedFloors& list) {
  const auto outdoes = [&](const SharedFloors& it) { return !it || is_nowhere_lower(*list, *it); };
  const auto is_outdone_by = [&](const SharedFloors& it) { return it && is_nowhere_lower(*it, *list); };
  const bool has_risen = !is_outdone_by(highest) && !is_outdone_by(rival);
  if (outdoes(highest)) {
    highest = list;
    if (outdoes(rival)) rival.reset();
  } else if (outdoes(rival) && !is_outdone_by(highest)) {
    rival = list;
  } else {
    return false;
  }
  return has_risen;
}

void Lists::take(const SharedFloors& list) {
  Floors& held = floors_[list->signer];
  held.last = list;
  if (held.highest && held.rival && !is_nowhere_lower(*held.highest, *list) &&
      supersedes(*list, *held.rival, *context_.roster))
    held.rival.reset();
  if (!held.keep(list)) return;
  for (const store::Store store : kStores) note_change(index_of(list->signer) / kShelfMembers, store);
}

template <typename Entry>
ledger::SignedList<Entry> Lists::sign(std::vector<Entry> streams, ledger::Incarnation epoch,
                                      const ledger::ListVersion& last) const {
  const std::size_t keys_retired = context_.roster->find(context_.self)->retired_keys.size();
  ledger::SignedList<Entry> list{context_.self,
                                 context_.roster->version,
                                 {keys_retired, epoch, (last.epoch == epoch ? last.counter : 0) + 1},
                                 std::move(streams)};
  list.signature = context_.signing_key()->sign(list.digest(context_.network));
  return list;
}

ledger::ListVersion Lists::publish(std::vector<ledger::Watermark> streams, ledger::Incarnation epoch) {
  take(sign(std::move(streams), epoch, own_watermarks_));
  return own_watermarks_ = watermarks_of(context_.self).version;
}

ledger::ListVersion Lists::publish(std::vector<ledger::VoterFloor> streams, ledger::Incarnation epoch) {
  own_floors_ = std::make_shared<ledger::FloorList>(sign(std::move(streams), epoch, own_floors_->version));
  take(own_floors_);
  return own_floors_->version;
}

const ledger::FloorList& Lists::last_floors_of(MemberId voter) const {
  static const ledger::FloorList kBlank;
  if (voter == context_.self) return *own_floors_;
  return floors_.of(voter).last ? *floors_.of(voter).last : kBlank;
}

std::vector<const ledger::FloorList*> Lists::floors() const {
  std::vector<const ledger::FloorList*> lists;
  lists.reserve(2 * floors_.size());
  for (const auto& [voter, floors] : floors_) {
    if (!context_.is_voter(voter)) continue;
    if (floors.last) lists.push_back(floors.last.get());
    for (const SharedFloors* kept : {&floors.highest, &floors.rival}) {
      if (*kept && *kept != floors.last) lists.push_back(kept->get());
    }
  }
  return lists;
}

void Lists::tick(Instant now) {
  if (now >= turn_at_) {
    turn_at_ = now + context_.periods.lease();
    serves_rivals_ = !serves_rivals_;
  }
  if (now >= gossip_at_ && context_.is_voter(context_.self)) {
    gossip_at_ = now + context_.periods.lease() / 2;
    for (const MemberId peer : context_.peers) {
      const bool is_told = context_.carrier.is_live(peer, now) && notes_.of(peer).watermarks > 0;
      if (!is_told && !context_.roster->find(peer)->suspended) fetch_copy({Kind::kWatermarks, peer}, now);
    }
  }
  if (now < store_at_) return;
  for (auto& [store, shelves] : shelves_) {
    if (shelves.being_written || shelves.unstored.empty()) continue;
    store_at_ = now + context_.periods.background();
    const auto oldest = shelves.unstored.extract(
        std::ranges::min_element(shelves.unstored, {}, [](const auto& it) { return it.second; }));
    shelves.being_written = oldest.mapped();
    write(oldest.key(), store);
  }
}

bool Lists::has_written(Serial change, store::Store store) const {
  if (!shelves_.contains(store)) return true;
  const auto& [unstored, being_written] = shelves_.at(store);
  return being_written.value_or(UINT64_MAX) > change &&
         std::ranges::all_of(unstored, [&](const auto& it) { return it.second > change; });
}

void Lists::write(std::size_t shelf, store::Store store) {
  ListsRecord record;
  for (std::size_t index = shelf * kShelfMembers; index < (shelf + 1) * kShelfMembers; ++index) {
    const ledger::Watermarks& watermarks = watermarks_of(member_at(index));
    if (watermarks.version.counter > 0 && store == store::Store::kReplicas)
      record.watermarks.push_back(encode(watermarks));
    const Floors& floors = floors_.of(member_at(index));
    for (const SharedFloors& list : {floors.highest, floors.rival}) {
      if (list) record.floors.push_back(encode(*list));
    }
  }
  context_.run(
      upkeep_of(store),
      [&archive = context_.archive, shelf, store, bytes = encode_record(record)] {
        return archive.put(name_of_shelf(shelf), bytes, store);
      },
      [this, shelf, store](const absl::Status& status, Instant) {
        shelves_[store].being_written.reset();
        if (!status.ok()) note_change(shelf, store);
      });
}

}  // namespace tallyrun::custody
