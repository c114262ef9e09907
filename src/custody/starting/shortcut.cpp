#include "custody/starting/shortcut.h"

#include "base/try.h"

namespace tallyrun::custody {

Shortcut::Shortcut(const Context& context, Outbox& outbox, Random& random, const Keeper& keeper,
                   const RosterAgreement& agreement, Downloads& downloads, const Floors& floors,
                   const Feed& feed, Replicator& replicator)
    : context_{context},
      outbox_{outbox},
      random_{random},
      keeper_{keeper},
      agreement_{agreement},
      downloads_{downloads},
      floors_{floors},
      feed_{feed},
      replicator_{replicator},
      stored_{ledger::parse_checkpoint(context.recall(kRecord, store::Store::kOrigin))
                  .value_or(ledger::Checkpoint{})} {}

const ledger::Checkpoint* Shortcut::taken() const {
  return stored_.tip.height > 0 && stored_.tip.offset <= log().end.offset ? &stored_ : nullptr;
}

bool Shortcut::is_filling(const store::Damage& hole) const {
  return hole.origin == context_.self && hole.range.end <= stored_.tip.offset &&
         !feed_.stream(hole.origin).unmended;
}

// Whatever the log has may be of another branch, which no hash would lead back to. And below the governors'
// floor, a log is fetched whole or not at all.
bool Shortcut::is_possible() const {
  const store::Extent extent = log();
  return keeper_.latest().own.recovering && extent.begin == extent.end &&
         context_.roster->find(context_.self) != nullptr && !keeper_.has_forked(context_.self) &&
         !floors_.is_ordered(context_.self) && context_.other_voters.size() >= context_.roster->weak_quorum();
}

bool Shortcut::is_worthwhile(const ledger::Tip& tip) const {
  const ledger::Tip end =
      std::ranges::max(log().end, floors_.known(context_.self).tip, {}, &ledger::Tip::height);
  return tip.may_follow(end) && tip.offset - end.offset >= context_.settings.shortcut_bytes_min;
}

std::vector<MemberId> Shortcut::who_names(const ledger::Tip& tip) const {
  std::vector<MemberId> voters;
  for (const auto& [voter, reply] : replies_) {
    if (context_.is_voter(voter) && std::ranges::count(reply.tips, tip) > 0) voters.push_back(voter);
  }
  return voters;
}

// The highest that so many name.
std::optional<ledger::Tip> Shortcut::best_offer(std::size_t voters_min) const {
  std::optional<ledger::Tip> best;
  for (const auto& [voter, reply] : replies_) {
    for (const ledger::Tip& tip : reply.tips) {
      if ((!best || tip.height > best->height) && is_worthwhile(tip) && who_names(tip).size() >= voters_min)
        best = tip;
    }
  }
  return best;
}

// Readers should learn at once that the stream's beginning is trimmed, and not wait for it in a hole.
bool Shortcut::awaits_floor() const {
  const auto has_trimmed = [](const auto& entry) { return entry.second.begin > 0; };
  return log().begin.height == 0 &&
         std::cmp_greater_equal(std::ranges::count_if(replies_, has_trimmed), context_.roster->weak_quorum());
}

void Shortcut::ask(Instant now) {
  for (const MemberId voter : context_.other_voters) {
    Instant& asked_at = asked_at_.try_emplace(voter, kLongAgo).first->second;
    const Duration pause =
        replies_.contains(voter) ? context_.periods.exchange() : context_.periods.heartbeat;
    if (now - asked_at < pause || !context_.carrier.is_live(voter, now)) continue;
    asked_at = now;
    outbox_.send(voter, FootholdQuery{context_.self});
  }
}

// Once the log has a block, it is too late. But a liar can offer what nobody else has, and an earlier release
// does not reply.
bool Shortcut::is_worth_waiting(Instant now) const {
  const std::size_t weak_quorum = context_.roster->weak_quorum();
  const bool is_likely = best_offer(replies_.size() < context_.quorum_peers ? 1 : weak_quorum).has_value();
  if (is_likely) return now - began_at_ < context_.periods.lease();
  return now - began_at_ < context_.periods.exchange() && replies_.size() < weak_quorum;
}

void Shortcut::fetch_best(Instant now) {
  const std::optional<ledger::Tip> tip = best_offer(context_.roster->weak_quorum());
  if (!tip) return;
  const std::vector<MemberId> holders = who_names(*tip);
  downloads_.fetch({Subject::Kind::kCheckpoint, context_.self}, holders[random_.below(holders.size())],
                   floors_.size_max(context_.self), now, tip->height);
}

// The record comes first, so that no start takes the hole for mere damage.
void Shortcut::take(const ledger::Checkpoint& checkpoint, Instant now) {
  replicator_.set_open(context_.self, false, now);
  if (is_busy_ || !keeper_.stored().own.recovering || !replicator_.idle(context_.self)) return;
  if (stored_ != checkpoint) return store(checkpoint);
  outbox_.inform("recovery",
                 fmt::format("the log goes on from batch {}, and gets the earlier ones afterwards",
                             checkpoint.tip.next_sequence));
  replicator_.skip(checkpoint.tip, now);
}

bool Shortcut::lets_fetch(Instant now) {
  if (!is_possible()) return true;
  began_at_ = std::min(began_at_, now);
  ask(now);
  if (fetched_ && !(is_worthwhile(fetched_->tip) && is_vouched_for(fetched_->tip))) fetched_.reset();
  if (!fetched_ && !is_busy_) fetch_best(now);
  // Only the newest roster says whose word counts.
  if (!fetched_ || !agreement_.is_beyond_doubt(now) || awaits_floor()) return !is_worth_waiting(now);
  take(*fetched_, now);
  return false;
}

void Shortcut::on_reply(MemberId voter, const FootholdReply& reply) {
  if (asked_at_.contains(voter) && is_possible()) replies_[voter] = reply;
}

// The seal proves neither the offset nor the sequence, so a weak quorum must have named its very tip. Its
// signature is checked too, so that not even they can invent a block.
void Shortcut::on_fetched(ByteView document) {
  if (!is_possible() || fetched_ || is_busy_) return;
  const absl::StatusOr<ledger::Checkpoint> checkpoint = ledger::parse_checkpoint(document);
  if (!checkpoint.ok() || checkpoint->origin != context_.self || !is_vouched_for(checkpoint->tip)) return;
  is_busy_ = true;
  context_.run(
      Executor::kBulk,
      [roster = context_.roster, it = *checkpoint] {
        return it.is_sound(roster->network) &&
               it.seal.signed_by(roster->network, keys_at(*roster, it.origin, it.seal.height));
      },
      [this, checkpoint = *checkpoint](bool is_sound, Instant) {
        is_busy_ = false;
        if (is_sound) fetched_ = checkpoint;
      });
}

void Shortcut::tick() {
  if (stored_.tip.height == 0) return;
  bytes_missing_ = 0;
  for (const auto& [origin, hole] : context_.archive.unreadable()) {
    if (origin == context_.self) bytes_missing_ += hole.within({0, stored_.tip.offset}).size();
  }
  const bool is_done = taken() != nullptr ? bytes_missing_ == 0 : !is_possible();
  if (is_done && !is_busy_ && replicator_.idle(context_.self)) store({});
}

// What was mended is synced first, or a loss of power could leave a hole without the record.
void Shortcut::store(ledger::Checkpoint checkpoint) {
  is_busy_ = true;
  context_.run(
      Executor::kSync,
      [&archive = context_.archive, record = checkpoint.tip.height > 0 ? encode(checkpoint) : Bytes{}] {
        TALLYRUN_TRY(archive.sync(store::Store::kOrigin));
        return archive.put(kRecord, record);
      },
      [this, checkpoint](const absl::Status& status, Instant) {
        is_busy_ = false;
        status.ok() ? void(stored_ = checkpoint) : fetched_.reset();
      });
}

}  // namespace tallyrun::custody
