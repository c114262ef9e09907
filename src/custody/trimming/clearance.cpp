#include "custody/trimming/clearance.h"

namespace tallyrun::custody {
namespace {

// For each stream: the oldest few, which come due first, and the newest. Doing without the others only makes
// a step of trimming larger.
constexpr std::size_t kPendingMax = 4;
// Each peer is asked once in so many heartbeats, about all streams together: twice for each checkpoint that
// an honest origin can sign, or as often as an answer can come if much of the disk is at stake.
constexpr std::size_t kTicksBetweenAsking = 8, kTicksBetweenAskingInHaste = 2;

}  // namespace

Clearance::Clearance(Context& context, const Keeper& keeper, const Consumers& consumers, const Ages& ages,
                     Checkpoints& checkpoints, OnMismatch on_mismatch)
    : context_{context},
      keeper_{keeper},
      consumers_{consumers},
      ages_{ages},
      checkpoints_{checkpoints},
      on_mismatch_{std::move(on_mismatch)} {}

// The origin has given its word by signing.
Clearance::Word Clearance::Pending::word_of(MemberId peer) const {
  if (peer == checkpoint.origin) return Word::kTrimmed;
  return index_of(peer) < words.size() ? words[index_of(peer)] : Word::kNone;
}

ledger::Tip Clearance::proposed(MemberId origin) const {
  const auto found = pending_.find(origin);
  return found == pending_.end() ? ledger::Tip{} : found->second.back().checkpoint.tip;
}

void Clearance::on_heard_of(MemberId origin, std::uint64_t height, MemberId holder, Instant now) {
  if (height > proposed(origin).height) checkpoints_.on_heard_of(origin, height, holder, now);
}

void Clearance::withdraw_above(MemberId origin, std::uint64_t height) {
  const auto queue = pending_.find(origin);
  if (queue == pending_.end()) return;
  std::erase_if(queue->second, [&](const Pending& it) { return it.checkpoint.tip.height > height; });
  if (queue->second.empty()) pending_.erase(queue);
}

void Clearance::propose(ledger::Checkpoint checkpoint, Instant now) {
  const MemberId origin = checkpoint.origin;
  if (checkpoint.tip.height <= std::max(proposed(origin).height, checkpoints_.height_known(origin))) return;
  std::vector<Pending>& queue = pending_[origin];
  if (queue.size() == kPendingMax) queue.pop_back();
  compare_with_chain(
      queue.emplace_back(Pending{std::move(checkpoint), now, keeper_.latest().peer(origin).promised}));
}

// One that is not on the chain must not stand in the way of others for long. Nor may it outlast a start of
// its origin, which goes on from what the members have stored. If it is still offered, it is fetched again.
bool Clearance::is_obsolete(const Pending& pending, Instant now) const {
  const MemberId origin = pending.checkpoint.origin;
  if (pending.checkpoint.tip.height <= checkpoints_.height_known(origin)) return true;
  return pending.place != Place::kOnChain && (now - pending.fetched_at > context_.periods.lease() ||
                                              pending.fetched_in != keeper_.latest().peer(origin).promised);
}

void Clearance::compare_with_chain(Pending& pending) {
  const ledger::Tip& tip = pending.checkpoint.tip;
  const ledger::Tip end = context_.archive.extent(pending.checkpoint.origin).end;
  if (pending.place != Place::kUnknown || (tip.offset > end.offset && tip.height > end.height)) return;
  pending.place = Place::kComparing;
  context_.run(
      Executor::kReads,
      [&archive = context_.archive, origin = pending.checkpoint.origin, offset = tip.offset] {
        return archive.tip_at(origin, offset);
      },
      [this, checkpoint = pending.checkpoint](const absl::StatusOr<ledger::Tip>& held, Instant) {
        on_compared(checkpoint, held);
      });
}

void Clearance::on_compared(const ledger::Checkpoint& checkpoint, const absl::StatusOr<ledger::Tip>& held) {
  const auto queue = pending_.find(checkpoint.origin);
  if (queue == pending_.end()) return;
  const auto pending = std::find_if(queue->second.begin(), queue->second.end(),
                                    [&](const Pending& it) { return it.checkpoint == checkpoint; });
  if (pending == queue->second.end()) return;
  if (absl::IsDataLoss(held.status())) {
    pending->place = Place::kUnknown;  // until the damage is mended
  } else if (held.ok() && *held == checkpoint.tip) {
    pending->place = Place::kOnChain;
  } else {
    pending->place = Place::kOffChain;
    on_mismatch_(checkpoint.seal);
  }
}

// A stream that has forked is evidence, and stays as it is.
bool Clearance::can_spare(MemberId origin, const ledger::Tip& tip) const {
  return context_.archive.extent(origin).durable.height >= tip.height &&
         consumers_.passed(origin) >= tip.next_sequence && !keeper_.latest().forks.contains(origin);
}

bool Clearance::has_nothing_to_keep(MemberId origin) const {
  const ledger::Tip end = context_.archive.extent(origin).end;
  return can_spare(origin, end) && (end.height == 0 || ages_.is_past_retention(origin, end.height));
}

// The first rule.
bool Clearance::is_ready(const Pending& pending) const {
  return pending.place == Place::kOnChain && can_spare(pending.checkpoint.origin, pending.checkpoint.tip);
}

// A node needs no checkpoint to confirm all that it has, and may never get the last one of a dead origin.
std::uint64_t Clearance::height_confirmed(MemberId origin) const {
  if (const ledger::Tip synced = context_.archive.extent(origin).durable; can_spare(origin, synced))
    return synced.height;
  std::uint64_t height = checkpoints_.of(origin).tip.height;
  if (const auto queue = pending_.find(origin); queue != pending_.end()) {
    for (const Pending& pending : queue->second) {
      if (is_ready(pending)) height = std::max(height, pending.checkpoint.tip.height);
    }
  }
  return height;
}

void Clearance::tick(bool in_service, Instant now) {
  pinned_by_.clear();
  for (auto& [origin, queue] : pending_) {
    std::erase_if(queue, [&](const Pending& pending) { return is_obsolete(pending, now); });
    for (Pending& pending : queue) {
      compare_with_chain(pending);
      if (in_service) clear_if_due(pending, now);
    }
  }
  std::erase_if(pending_, [](const auto& entry) { return entry.second.empty(); });
  if (in_service) ask_for_confirmations();
}

// The third rule.
bool Clearance::is_old_enough(const Pending& pending) const {
  if (ages_.is_past_retention(pending.checkpoint.origin, pending.checkpoint.tip.height)) return true;
  const auto has_trimmed = [&](MemberId peer) { return pending.word_of(peer) == Word::kTrimmed; };
  return ages_.has_short_memory() &&
         std::cmp_greater_equal(std::count_if(context_.peers.begin(), context_.peers.end(), has_trimmed),
                                context_.weak_quorum());
}

const ledger::Checkpoint* Clearance::due(MemberId origin) const {
  const auto queue = pending_.find(origin);
  if (queue == pending_.end()) return nullptr;
  const auto found = std::find_if(queue->second.rbegin(), queue->second.rend(),
                                  [&](const Pending& it) { return is_ready(it) && is_old_enough(it); });
  return found == queue->second.rend() ? nullptr : &found->checkpoint;
}

void Clearance::clear_if_due(Pending& pending, Instant now) {
  if (!is_ready(pending) || !is_old_enough(pending)) return;
  const auto is_lacking = [&](MemberId peer) { return pending.word_of(peer) == Word::kNone; };
  if (std::none_of(context_.peers.begin(), context_.peers.end(), is_lacking))
    return checkpoints_.add(pending.checkpoint, now);
  pending.due_since = pending.due_since.value_or(now);
  if (now - *pending.due_since < context_.periods.lease()) return;
  std::copy_if(context_.peers.begin(), context_.peers.end(), std::inserter(pinned_by_, pinned_by_.end()),
               is_lacking);
}

void Clearance::ask_for_confirmations() {
  // Of each stream the highest checkpoint that is ready, and the word that it needs from every peer.
  std::vector<std::pair<const Pending*, Word>> wanted;
  std::size_t period = kTicksBetweenAsking;
  for (const auto& [origin, queue] : pending_) {
    const auto ready = std::find_if(queue.rbegin(), queue.rend(), [&](auto& it) { return is_ready(it); });
    if (ready == queue.rend()) continue;
    const bool needs_ages = ages_.has_short_memory() && !is_old_enough(*ready);
    wanted.emplace_back(&*ready, needs_ages ? Word::kTrimmed : Word::kConfirmed);
    const Offset begin = context_.archive.extent(origin).begin.offset;
    if (ready->checkpoint.tip.offset >= begin + Periods::kAmpleBytes) period = kTicksBetweenAskingInHaste;
  }
  ++ticks_;
  for (const MemberId peer : context_.peers) {
    if ((ticks_ + index_of(peer)) % period != 0) continue;
    std::vector<MemberId> origins;
    for (const auto& [pending, word] : wanted) {
      if (pending->word_of(peer) < word) origins.push_back(pending->checkpoint.origin);
    }
    send(peer, origins, true);
  }
}

void Clearance::on_confirmations(MemberId peer, const Confirmations& confirmations) {
  std::vector<MemberId> origins;
  for (const auto& [origin, heights] : confirmations.heights) {
    origins.push_back(origin);
    const auto queue = pending_.find(origin);
    if (queue == pending_.end()) continue;
    for (Pending& pending : queue->second) {
      const std::uint64_t height = pending.checkpoint.tip.height;
      pending.words.resize(context_.id_limit());
      if (height <= heights.confirmed)
        pending.words[index_of(peer)] = height <= heights.trimmed ? Word::kTrimmed : Word::kConfirmed;
    }
  }
  if (confirmations.wants_reply) send(peer, origins, false);
}

void Clearance::send(MemberId peer, std::span<const MemberId> origins, bool wants_reply) {
  Confirmations message{.wants_reply = wants_reply};
  for (const MemberId origin : origins) {
    message.heights[origin] = {height_confirmed(origin), checkpoints_.of(origin).tip.height};
    if (message.heights.size() < Confirmations::kStreamsMax && origin != origins.back()) continue;
    context_.carrier.send_message(peer, encode(message));
    message.heights.clear();
  }
}

}  // namespace tallyrun::custody
