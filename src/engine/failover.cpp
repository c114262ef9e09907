#include "engine/failover.h"

#include "quorum/counting.h"

namespace tallyrun::engine {

using custody::State;
using quorum::Standing;

constexpr int kLeasesBetweenTriesMax = 100;

void Failover::on_verdict(MemberId peer, const Verdict& verdict, Instant now) {
  if (verdict.refuses_key) return void(refusing_key_.insert(peer));
  refusing_key_.erase(peer);
  verdicts_.on_verdict(peer, verdict, now);
  if (verdict.rival || state_) count_at_ = now;
}

void Failover::on_note(MemberId peer, const custody::Note& note, Instant now) {
  refusing_key_.erase(peer);
  verdicts_.on_note(peer, now);
  parts_.standbys.on_note(peer, note);
  told_of_standby_at_[peer] = note.has_standby ? std::optional{now} : std::nullopt;
  if (note.restarts) restarting_.push_back(peer);
  if (note.roster_version >= context_.roster->version) return;
  const std::optional<Version> version = context_.carrier.version_of(peer);
  if (version && version->feature_level < context_.roster->feature_level) outdated_.push_back(peer);
}

// A standby must hold the same log. So where that has filled the disk, it would only be stuck, and not even
// vote.
bool Failover::is_disk_unfit(Instant now) const {
  const Duration patience = context_.periods.own_lease() * 2 / 3;
  return parts_.saver.failed() || parts_.disks.origin_failed() || parts_.disks.replicas_failed() ||
         parts_.keeper.write_time(now) > patience ||
         (now - had_room_at_ > patience && parts_.disks.is_crowded_out());
}

// Of so many voters that they could commit with it, and no liar can make it up.
bool Failover::is_standby_within_reach(Instant now) const {
  const auto has_told = [&](MemberId voter) {
    return told_of_standby_at_.of(voter) > now - context_.periods.own_lease() / 2;
  };
  const std::size_t needed = std::min(context_.roster->commit_quorum(), context_.other_voters.size());
  return needed > 0 && std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, has_told), needed);
}

// It only falls silent, so the takeover is as safe as after a crash.
void Failover::consider_giving_way(Instant now) {
  if (!parts_.saver.disk_full(now) && !parts_.disks.is_nearly_full()) had_room_at_ = now;
  const bool is_unfit = is_disk_unfit(now);
  is_fit_ = !is_unfit && had_room_at_ == now;
  if (state_ || now < give_way_at_ || !is_unfit || !is_standby_within_reach(now)) return;
  aside_until_ = now + 2 * context_.periods.lease();
  give_way_at_ = aside_until_ + leases_between_tries_ * context_.periods.lease();
  leases_between_tries_ = std::min(2 * leases_between_tries_, kLeasesBetweenTriesMax);
  gave_way_ = true;
  count_at_ = now;
}

void Failover::poll(bool was_leased, Instant now) {
  has_served_ |= was_leased;
  consider_giving_way(now);
  // It begins anew when it hears of a later start, lest it outbid a node that is only out of its reach.
  if (parts_.standings.catch_up().has_forgotten_start() && !std::exchange(knows_later_start_, true)) {
    has_begun_ = false;
    count_at_ = now;
  }
  if (now < count_at_ || state_ == State::kReplaced) return;
  if (!std::exchange(has_begun_, true)) may_be_spare_ = begins_as_spare();
  // A node that is turned away asks again within a lease.
  const custody::Verdicts::Tally tally =
      verdicts_.count(context_.other_voters, now - 2 * context_.periods.lease());
  // That is more than may lie. The other node votes in this member's name, and this disk has none of those
  // votes.
  const bool is_certain = 2 * tally.refusing > context_.other_voters.size();
  has_stood_by_ |= is_certain;
  if (is_certain) parts_.standings.catch_up().fall_behind();
  may_be_spare_ = (may_be_spare_ || is_certain) && standing() < Standing::kIntact;
  const bool must_wait =
      (tally.refusing > 0 && tally.refusing >= tally.welcoming) || (may_be_spare_ && !could_catch_up(tally));
  may_be_spare_ &= must_wait;
  const bool is_silent = must_wait || now < aside_until_;
  gave_way_ &= is_silent;
  count_at_ = is_silent || tally.refusing > 0 ? now + context_.periods.heartbeat : kNever;
  if (!is_silent) return enter(std::nullopt, {});
  enter(is_certain && has_served_ ? State::kReplaced : State::kStandby, tally.rival);
}

void Failover::on_out_of_touch(Instant now) {
  if (now < recheck_at_ || !has_other_address()) return;
  recheck_at_ = now + context_.periods.own_lease();
  parts_.standings.catch_up().recheck();
}

void Failover::enter(std::optional<State> state, std::string rival) {
  const bool is_news = state != state_ || (rival_.empty() && !rival.empty());
  if (state && !state_) parts_.consumers.disown_recent();
  state_ = state;
  rival_ = std::move(rival);
  if (!is_news) return;
  if (state == State::kReplaced) return parts_.outbox.alarm("replaced", explain());
  if (has_rival()) return parts_.outbox.warn("standby", explain());
  if (has_given_way()) return parts_.outbox.alarm("giving_way", explain());
  if (state) return parts_.outbox.inform("spare", explain());
  parts_.outbox.inform("failover", "the voters hear no other node of this member, so this one goes on");
}

// No node should give way to one that has a full disk, whoever has filled it.
Candidacy Failover::candidacy() const {
  const std::optional<Version> version = context_.carrier.version_of(context_.self);
  return {posture(), is_fit_ && state_ != State::kReplaced,
          static_cast<std::uint8_t>(version.value_or(Version{}).feature_level)};
}

Posture Failover::posture() const {
  if (state_) return may_have_stranded() ? Posture::kStandingByWithBatches : Posture::kStandingBy;
  if (standing() == Standing::kIntact && has_other_address()) return Posture::kIntactHere;
  return standing() >= Standing::kIntact ? Posture::kIntact : Posture::kStarting;
}

std::vector<MemberId> Failover::refusing_key() const {
  std::vector<MemberId> voters = context_.other_voters;
  std::erase_if(voters, [&](MemberId voter) { return !refusing_key_.contains(voter); });
  if (voters.size() <= quorum::hostile_max(context_.other_voters.size() + 1)) voters.clear();
  return voters;
}

bool Failover::has_other_address() const {
  const ledger::Member* self = context_.roster->find(context_.self);
  return self != nullptr && !self->other_addresses.empty();
}

// A reboot looks like a copy. While fewer than a quorum can be copies, a mass reboot needs no operator.
bool Failover::begins_as_spare() const {
  if (!has_other_address() || parts_.standings.catch_up().epoch() == quorum::kFirstEpoch) return false;
  const auto has_several = [&](MemberId voter) {
    return !context_.roster->find(voter)->other_addresses.empty();
  };
  return standing() == Standing::kBehind ||
         std::cmp_greater_equal(std::ranges::count_if(context_.other_voters, has_several),
                                context_.quorum_peers);
}

// So many that every quorum has one of them.
std::size_t Failover::intact_needed() const {
  const std::size_t others = context_.other_voters.size();
  return std::min(others, others + 1 - context_.quorum_peers);
}

// As quorum::Tally will judge. Otherwise each half of a split network would take in the other's second nodes,
// and both would have lost their first ones by the time they met again. A whole quorum of intact voters
// soon becomes current, unless some of them turn out to have been replaced.
bool Failover::could_catch_up(const custody::Verdicts::Tally& tally) const {
  const bool hears_every_voter = tally.welcoming == context_.other_voters.size();
  const auto is_beyond_doubt = [&](MemberId voter) {
    return context_.roster->find(voter)->other_addresses.empty() &&
           (hears_every_voter || tally.sure.contains(voter));
  };
  const auto beyond_doubt =
      static_cast<std::size_t>(std::ranges::count_if(context_.other_voters, is_beyond_doubt));
  return std::min(tally.intact, beyond_doubt) >= intact_needed() ||
         tally.sure.size() >= context_.roster->commit_quorum();
}

bool Failover::stops_clear() const {
  return parts_.startup.is_stopped() && has_other_address() && !restarts_ && !may_have_stranded();
}

bool Failover::may_have_stranded() const {
  return !describe_stranded().empty() || parts_.orphan_holder.may_hold_own();
}

// A start that was cut short has moved them from the log to files of orphans. Empty if there are none.
std::string Failover::describe_stranded() const {
  const store::Extent log = parts_.archive->extent(context_.self);
  const ledger::Sequence first =
      std::max(parts_.commits.point(context_.self).next_sequence, log.begin.next_sequence);
  const std::size_t files = parts_.orphan_holder.files_waiting_for(context_.self);
  std::vector<std::string> parts;
  if (first < log.durable.next_sequence)
    parts.push_back(
        fmt::format("has not seen its batches {} to {} committed", first, log.durable.next_sequence - 1));
  if (files > 0)
    parts.push_back(fmt::format("has yet to save again the batches of {} files in orphans/", files));
  if (const std::size_t aside = parts_.orphan_holder.set_aside().own; aside > 0)
    parts.push_back(fmt::format("has set batches aside in {} files, *.lost-* or orphans/*.set-aside", aside));
  return parts.empty() ? "" : fmt::format("It {}", fmt::join(parts, ", and "));
}

std::string Failover::explain() const {
  if (rival_.empty() && gave_way_)
    return "a disk has failed, or the origin log's hangs or is full, so this node keeps silent for its "
           "standby to take over";
  if (rival_.empty()) {
    return fmt::format(
        "this member may have a newer disk at another address, so the node waits until {} voters can vouch "
        "for theirs, or {} if they have second addresses too; start the node that ran last, and if it has "
        "rebooted, run `tallyrun declare-current` "
        "there",
        intact_needed(), context_.roster->commit_quorum());
  }
  std::string text =
      state_ == State::kReplaced
          ? fmt::format(
                "another node of this member has taken over, at {}; this one stays down until it is "
                "restarted",
                rival_)
          : fmt::format(
                "the voters hear another node of this member, at {}; this one takes over once that has been "
                "silent for a lease",
                rival_);
  if (const std::string stranded = describe_stranded(); !stranded.empty()) {
    text += fmt::format(
        ". {}: unless their clients have sent them again, give a copy of its origin log to `tallyrun "
        "resubmit` at the other node",
        stranded);
  }
  return text;
}

}  // namespace tallyrun::engine
