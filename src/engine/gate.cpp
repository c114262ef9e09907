#include "engine/gate.h"

#include "custody/delivering/history.h"

namespace tallyrun::engine {

void Gate::poll(Instant now) {
  if (has_been_paused(now)) paused_at_ = polled_at_, fresh_from_ = now + context_.periods.exchange();
  polled_at_ = now;
  if (std::exchange(epoch_, catch_up_.epoch()) != catch_up_.epoch()) {
    goals_ = {};
    caught_up_.clear();
  }
  if (now < look_at_) return;
  look_at_ = now + context_.periods.hurried();
  if (!is_in_touch(now) || !service_.knows_log()) alone_at_ = now;
  if (!is_in_touch(now)) {
    goals_ = {};
    out_of_touch_at_ = now;
    return;
  }
  bool has_all = true;
  for (const ledger::Member* member : context_.roster->everybody()) {
    const MemberId origin = member->id;
    if (!is_level(origin)) lacked_[origin] = reported(origin).value_or(0);
    if (goals_.of(origin) && parts_.commits.point(origin).height >= *goals_.of(origin)) {
      caught_up_.insert(origin);
      continue;
    }
    goals_[origin] = goal(origin);
    has_all &= goals_[origin].has_value();
    if (knows_end(origin, now)) caught_up_.insert(origin);
  }
  if (has_all) look_at_ = now + context_.periods.heartbeat;
}

absl::Status Gate::check(Claim claim, std::span<const MemberId> origins, Instant now) const {
  if (claim == Claim::kConsumers && !knows_consumers(now))
    return absl::UnavailableError(
        "the node's disk may be old or empty, so it does not know its consumers yet");
  const auto is_stranger = [&](MemberId origin) { return index_of(origin) >= context_.id_limit; };
  if ((claim == Claim::kRoster || std::ranges::any_of(origins, is_stranger)) && !knows_roster(now))
    return absl::UnavailableError("the node is starting or out of touch, so its roster may be old");
  std::vector<MemberId> behind{origins.begin(), origins.end()};
  for (std::size_t index = 0; origins.empty() && index < context_.id_limit; ++index)
    behind.push_back(member_at(index));
  std::erase_if(behind, [&](MemberId origin) { return is_stranger(origin) || allows(claim, origin, now); });
  if (behind.empty()) return absl::OkStatus();
  if (service_.is_removed()) {
    return absl::UnavailableError(
        "this member was removed, and its disk may be old; ask another member or, if the node last ran on "
        "this "
        "very disk, run `tallyrun declare-current`");
  }
  return absl::UnavailableError("the node has not caught up with " + context_.names_of(behind));
}

bool Gate::allows(Claim claim, MemberId origin, Instant now) const {
  switch (claim) {
    case Claim::kBeginning:
      return knows_beginning(origin, now);
    case Claim::kEnd:
      return knows_end(origin, now) && (origin != context_.self || service_.knows_log());
    case Claim::kLevel:
      return knows_present_end(origin, now);
    case Claim::kCut:
      // No one stream may keep a node from giving any. And room may come only once a cut has been read.
      return (origin == context_.self || service_.is_removed() || !health_.may_jump(origin, now)) &&
             (!may_lack_the_past(origin) || knows_end(origin, now) || stands_still(origin, now) ||
              (origin != context_.self && parts_.replicator.cannot_store(origin)));
    default:
      return true;
  }
}

bool Gate::knows_roster(Instant now) const {
  return service_.knows_roster(now) && service_.state(now) != custody::State::kNoMajority;
}

// Nobody answers a removed member. A disk that is intact says nothing of the member's other node.
bool Gate::knows_consumers(Instant now) const {
  if (service_.is_removed()) return true;
  if (service_.failover().state() || service_.may_be_replaced(now)) return false;
  if (parts_.consumers.are_known()) return parts_.consumers.is_loss_stored();
  return parts_.attestations.is_disk_intact() && !service_.failover().has_other_address();
}

// A disk that is not known to be old must be readable even without a quorum. So must a founder's: under the
// first roster, nobody has trimmed without it.
bool Gate::knows_beginning(MemberId origin, Instant now) const {
  const bool is_founding = !context_.roster->parent.roster && !parts_.standings.has_gone_back();
  return !health_.may_jump(origin, now) &&
         (is_founding || !has_empty_or_old_disk() || caught_up_.contains(origin) ||
          parts_.replicator.grew_at(origin) != kLongAgo || knows_end(origin, now) ||
          stands_still(origin, now));
}

bool Gate::knows_end(MemberId origin, Instant now) const {
  // Nobody tells a removed member how far a stream goes, so its disk must be proven.
  if (service_.is_removed()) {
    return !parts_.standings.has_gone_back() &&
           (catch_up_.standing(origin) >= quorum::Standing::kIntact || catch_up_.host().is_abandoned(origin));
  }
  return is_in_touch(now) && has_reached(origin, goal(origin), now);
}

bool Gate::knows_present_end(MemberId origin, Instant now) const {
  const bool offers_what_it_lacked = parts_.commits.point(origin).height >=
                                     std::min(lacked_.of(origin), parts_.commits.decided(origin).height);
  return knows_end(origin, now) &&
         (service_.is_removed() || origin == context_.self || (is_level(origin) && offers_what_it_lacked) ||
          has_reached(origin, reported(origin), now));
}

bool Gate::is_in_touch(Instant now) const {
  return parts_.agreement.is_current(now) && !service_.failover().state() && !has_been_paused(now) &&
         now >= fresh_from_;
}

// What it hears first has then waited in its socket, and is as old as the pause.
bool Gate::has_been_paused(Instant now) const {
  return polled_at_ != kLongAgo && now - polled_at_ > context_.periods.lease();
}

// Zero unless that has only just ended.
Duration Gate::since_pause_began(Instant now) const {
  if (has_been_paused(now)) return now - polled_at_;
  return now < fresh_from_ ? now - paused_at_ : Duration::zero();
}

bool Gate::can_commit_without_us(MemberId origin) const {
  return service_.failover().has_other_address() ||
         (origin != context_.self && context_.other_voters.size() >= context_.roster->commit_quorum());
}

bool Gate::has_empty_or_old_disk() const {
  return parts_.standings.has_gone_back() || catch_up_.epoch() == quorum::kFirstEpoch;
}

// After a boot, a restored backup looks like the disk itself.
bool Gate::may_lack_the_past(MemberId origin) const {
  return (has_empty_or_old_disk() || !parts_.standings.was_proven() ||
          catch_up_.standing(origin) < quorum::Standing::kIntact) &&
         !caught_up_.contains(origin);
}

bool Gate::is_level(MemberId origin) const {
  const ledger::StreamEnd* closed = context_.end_of(origin);
  return closed != nullptr ? voting_.synced(origin).height() >= closed->tip.height
                           : !catch_up_.is_behind(origin);
}

// A voter may name more than it has, or orphans. The node needs neither to become level.
std::optional<Gate::Height> Gate::reported(MemberId origin) const {
  if (const ledger::StreamEnd* closed = context_.end_of(origin)) return closed->tip.height;
  const std::optional<Height> named = catch_up_.lag().committed_at_most(voting_.configuration(), origin);
  return is_level(origin) ? std::min(named.value_or(UINT64_MAX), voting_.synced(origin).height()) : named;
}

std::optional<Gate::Height> Gate::goal(MemberId origin) const {
  const std::optional<Height> first = goals_.of(origin);
  if (!first) return reported(origin);
  return is_level(origin) ? std::min(*first, voting_.synced(origin).height()) : first;
}

bool Gate::has_reached(MemberId origin, std::optional<Height> height, Instant now) const {
  return (height && parts_.commits.point(origin).height >= *height) ||
         (is_level(origin) && has_committed_its_copy(origin)) || is_stuck(origin, now);
}

// Nobody votes on a closed stream that all have erased.
bool Gate::has_committed_its_copy(MemberId origin) const {
  const ledger::Sequence committed = parts_.commits.point(origin).next_sequence;
  const ledger::StreamEnd* closed = context_.end_of(origin);
  if (closed == nullptr) return committed >= voting_.synced(origin).tip.next_sequence;
  return std::max(committed, parts_.archive->extent(origin).begin.next_sequence) >= closed->tip.next_sequence;
}

// Beside the others, and in service.
bool Gate::stands_still(MemberId origin, Instant now) const {
  return is_in_touch(now) && service_.knows_log() &&
         now >= std::max(alone_at_, health_.moved_at(origin)) + 3 * context_.periods.lease();
}

// Readers of all streams must not wait for one of which no more is to come, or of which they will get a
// fault.
bool Gate::is_stuck(MemberId origin, Instant now) const {
  const custody::Feed::Stream stream = parts_.feed.stream(origin);
  if (stream.has_stopped()) return true;
  if (parts_.commits.point(origin).height < parts_.commits.decided(origin).height) return false;
  return stands_still(origin, now) &&
         (stream.stop() != nullptr || stream.unmended ||
          catch_up_.lag().held_at_least(voting_.configuration(), origin) <= voting_.synced(origin).height());
}

std::optional<ledger::Position> Gate::find_new(MemberId origin, NewSearch& search, Instant now) const {
  if (!std::exchange(search.has_begun, true)) {
    if (const std::optional<ledger::Position> place = begin_search(origin, search, now)) return place;
  }
  if (!is_in_touch(now) || search.failure == NewSearch::Failure::kCutOff) return std::nullopt;
  std::optional<ledger::Position> end = reported_end(origin, search.last_old_block, now);
  // A majority that is no quorum gives no report.
  if (!end && !search.was_behind && !search.was_cut_off && !search.last_old_block &&
      now >= out_of_touch_at_ + 3 * context_.periods.lease())
    end = present_end(origin, now);
  return end && search.recall ? look_back(origin, search, end->next, now) : end;
}

// It ends at once if the node is up to date.
std::optional<ledger::Position> Gate::begin_search(MemberId origin, NewSearch& search, Instant now) const {
  if (!search.moment)
    search.moment =
        hindsight_.making_of(search.reader, search.reader.keeps_time ? since_pause_began(now) : 0s, now);
  const std::optional<Height> report = is_in_touch(now) ? reported(origin) : std::nullopt;
  // Just after a cut the voters' words may lag their notes. A reader that cannot wait then gets a little
  // more.
  search.was_cut_off = !report && caught_up_.contains(origin) && can_commit_without_us(origin) &&
                       (search.reader.keeps_time || !is_in_touch(now));
  // The reader has called before, its call has waited, or the node has only now learned of the stream.
  if (search.moment->at < now) {
    search.was_behind = may_lack_the_past(origin);
    search.last_old_block = report;
    search.first_end = {std::max(hindsight_.remembered(origin, *search.moment, now), ledger::kFirstSequence)};
    search.recall = hindsight_.recall(origin, *search.moment);
    return std::nullopt;
  }
  const bool was_away = origin != context_.self && !caught_up_.contains(origin);
  // The votes for what it has missed come after the blocks.
  const Height known = was_away ? parts_.commits.point(origin).height : voting_.synced(origin).height();
  search.was_behind = may_lack_the_past(origin) || report > known;
  const bool is_sure = !search.was_behind && !search.was_cut_off && (report || !was_away);
  if (is_sure || knows_present_end(origin, now)) return present_end(origin, now);
  // If this call broke, the reader would make another, and "new" would count from that one.
  if (search.was_cut_off && !search.reader.keeps_time) {
    search.failure = NewSearch::Failure::kCutOff;
    return std::nullopt;
  }
  search.last_old_block = report;
  search.first_end = present_end(origin, now);
  search.first_uncommitted = parts_.commits.point(origin).next_sequence;
  if (!report) search.recall = hindsight_.recall(origin, *search.moment);
  return std::nullopt;
}

// The report is younger than the reader, so it may cover new batches.
std::optional<ledger::Position> Gate::look_back(MemberId origin, NewSearch& search,
                                                ledger::Sequence reported_next, Instant now) const {
  const bool has_lost_its_end = search.first_end.has_hash() && parts_.commits.has_truncated(origin);
  const ledger::Position least =
      has_lost_its_end ? ledger::Position{search.first_uncommitted} : search.first_end;
  // Nobody votes on a closed stream that all have erased, so the voters may not know its end.
  const bool is_erased = context_.end_of(origin) != nullptr &&
                         reported_next <= parts_.archive->extent(origin).begin.next_sequence;
  if (reported_next <= least.next || is_erased) return least;
  const std::optional<ledger::Sequence> recalled =
      hindsight_.outcome(*search.recall, origin, /*needs_both_clocks=*/search.was_cut_off, now);
  if (!recalled) return std::nullopt;
  const ledger::Sequence known = *recalled > 0 ? *recalled : own_place(origin, search, now);
  if (known == 0) {
    search.failure = NewSearch::Failure::kForgotten;
    return std::nullopt;
  }
  search.is_recalled = true;
  return known > least.next ? ledger::Position{std::min(known, reported_next)} : least;
}

// At least so far had this node got when the reader was made. Zero if it cannot say: from the end of a lost
// copy on, the whole history would be new.
ledger::Sequence Gate::own_place(MemberId origin, const NewSearch& search, Instant now) const {
  const bool is_late = search.reader.is_late();
  if (parts_.standings.has_gone_back() && (is_late || search.was_behind)) return 0;
  if (!is_late || hindsight_.remembered(origin, *search.moment, now) > 0) return ledger::kFirstSequence;
  return hindsight_.before_start(origin, *search.moment, now);
}

std::optional<ledger::Position> Gate::reported_end(MemberId origin, std::optional<Height>& last_old,
                                                   Instant now) const {
  if (!last_old) last_old = goal(origin);
  if (is_level(origin)) last_old = std::min(last_old, {voting_.synced(origin).height()});
  if (!has_reached(origin, last_old, now)) return std::nullopt;
  if (!last_old || *last_old > parts_.commits.point(origin).height) return present_end(origin, now);
  if (const ledger::Tip begin = parts_.archive->extent(origin).begin; *last_old <= begin.height)
    return ledger::Position{begin.next_sequence};
  if (const auto omitted = parts_.archive->extent(origin).omitted;
      omitted && omitted->begin.height < *last_old && *last_old <= omitted->end.height)
    return ledger::Position{omitted->end.next_sequence};
  if (const ledger::Tip* tip = voting_.find(origin, *last_old)) return ledger::Position{tip->next_sequence};
  const absl::StatusOr<quorum::Link> link = custody::read_link(*parts_.archive, origin, *last_old);
  return link.ok() ? std::optional{ledger::Position{link->tip.next_sequence}} : std::nullopt;
}

// What lies beyond the commit point may be replaced. A node that is starting, or has fetched its copy again,
// may have yet to learn that point. So it names the end of its copy, with the hash by which a reader would
// notice.
ledger::Position Gate::present_end(MemberId origin, Instant now) const {
  const custody::State state = service_.state(now);
  const bool may_lag =
      state <= custody::State::kRecovering || stands_by(state) || parts_.standings.may_lag(origin);
  const store::Extent extent = parts_.archive->extent(origin);
  const ledger::Position end = ledger::Position::at(origin == context_.self ? extent.durable : extent.end);
  return may_lag && end.has_hash() ? end
                                   : ledger::Position{parts_.feed.stream(origin).as_committed().offered()};
}

}  // namespace tallyrun::engine
