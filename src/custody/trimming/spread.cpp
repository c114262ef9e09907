#include "custody/trimming/spread.h"

#include "custody/trimming/announcements.h"
#include "quorum/counting.h"

namespace tallyrun::custody {
namespace {

constexpr std::size_t kWaitersMax = 16384;

absl::Status given_up() { return absl::CancelledError("the caller waits no more"); }

// Only a later epoch can have taken the place of a true receipt.
absl::Status explain_absence(const ledger::Receipt& given, ledger::Incarnation epoch_there) {
  if (given.incarnation == 0 || given.incarnation >= epoch_there)
    return absl::NotFoundError("this node has saved no such batch");
  return absl::FailedPreconditionError(
      "the batch has lost that place with a disk, and may have or get another; send it again unchanged, or "
      "await it "
      "by its number");
}

absl::Status match(const ledger::Receipt& given, const ledger::Receipt& saved) {
  return given == saved ? absl::OkStatus() : explain_absence(given, saved.incarnation);
}

absl::Status match_in_log(const Context& context, const ledger::Receipt& receipt) {
  const auto blocks = context.archive.read_batches(context.self, receipt.sequence, 1);
  if (absl::IsOutOfRange(blocks.status())) return absl::OutOfRangeError("the batch is trimmed");
  if (!blocks.ok() || blocks->empty()) return absl::UnavailableError("the batch is being fetched again");
  const ledger::Block& block = blocks->front();
  const ledger::Batch& batch = block.batches.at(receipt.sequence - block.header.first_sequence);
  return match(receipt, {context.self, block.header.incarnation, receipt.sequence,
                         ledger::batch_digest(context.network, context.self, batch)});
}

bool is_on_log(const Context& context, ledger::Reach position) {
  if (position == ledger::Reach::at(context.archive.extent(context.self).begin)) return true;
  const auto blocks = context.archive.read_batches(context.self, position.next - 1, 1);
  return blocks.ok() && !blocks->empty() && blocks->front().header.next_sequence() == position.next &&
         ledger::mark_of(blocks->front().hash) == position.mark;
}

}  // namespace

void Spread::follow_roster() {
  // All had confirmed what lies below the voters' floor. But one that a start finds may have come later than
  // the governors', and members confirm what they have skipped.
  const bool is_confirmed = saver_.incarnation() != 0 && !floors_.is_ordered(context_.self);
  const ledger::Sequence confirmed = is_confirmed ? floors_.known(context_.self).tip.next_sequence : 0;
  given_up_.follow_roster({std::max(confirmed, held_by_majority()), std::max(confirmed, held_by_all())});
  uptake_.follow_roster();
  // The floors have not waited for a member while it was suspended, whether it was heard then or not.
  const std::uint64_t before = std::exchange(roster_version_, context_.roster->version);
  for (const MemberId peer : context_.awaited) {
    if (admission_of(*context_.roster, peer) > before) peers_[peer].silent_from.reset();
  }
  passed_.clear();
  for (auto& [id, peer] : peers_) peer.passed.clear();
  changed_ = true;
}

void Spread::on_note(MemberId peer, const Note& note, bool settled, Instant now) {
  peers_[peer].silent_from = saver_.saved().next_sequence;
  peers_[peer].heard_at = now;
  if (note.roster_version == roster_version_) peers_[peer].passed = note.passed;
  if (!note.passed.empty() || !passed_.empty()) count_passed(now);
  const ledger::Sequence next = note.held.next;
  if (!settled || next < ledger::kFirstSequence || next > saver_.saved().next_sequence)
    return credit(peer, note, false, now);
  if (note.held == peers_[peer].on_log) return credit(peer, note, true, now);
  const std::optional<ledger::Mark> mark = saver_.mark_before(next);
  mark ? credit(peer, note, mark == note.held.mark, now) : look_up(peer, note);
}

// Only of members that this run has not heard. A voter that was away may have missed their return. So it
// takes a quorum, and this node must itself know of no watermark that explains the floor.
void Spread::count_passed(Instant now) {
  const auto is_heard = [&](MemberId peer) {
    return peers_.of(peer).heard_at > now - context_.periods.lease();
  };
  std::map<MemberId, std::size_t> namings;
  for (const MemberId voter : context_.other_voters) {
    if (!is_heard(voter)) continue;
    for (const MemberId member : std::set(peers_.of(voter).passed.begin(), peers_.of(voter).passed.end()))
      ++namings[member];
  }
  std::vector<MemberId> passed;
  for (const auto& [member, count] : namings) {
    if (count >= context_.quorum_peers && peers_.of(member).heard_at == kLongAgo &&
        lists_.watermarks_of(member).of(context_.self).height < floors_.voted(context_.self).tip.height)
      passed.push_back(member);
  }
  changed_ |= std::exchange(passed_, passed) != passed;
}

// Of a peer that is far behind. Its notes go on coming, so it does not matter that some are passed over.
void Spread::look_up(MemberId peer, const Note& note) {
  Peer& known = peers_[peer];
  if (note.held.next < known.progress.held) known.progress = {};
  if (std::exchange(known.looking_up, true)) return;
  known.overtaken = false;
  context_.run(
      Executor::kOriginReads, [&context = context_, held = note.held] { return is_on_log(context, held); },
      [this, peer, note](bool found, Instant now) {
        peers_[peer].looking_up = false;
        if (!peers_[peer].overtaken) credit(peer, note, found, now);
      });
}

void Spread::credit(MemberId peer, const Note& note, bool is_on_log, Instant now) {
  Peer& known = peers_[peer];
  known.overtaken = true;
  known.is_astray = !is_on_log && note.held.next > context_.archive.extent(context_.self).begin.next_sequence;
  uptake_.on_word(peer, judge(known, note, is_on_log), now);
  if (!is_on_log) {
    known.progress = {};
    return;
  }
  // The peer may have a roster with a floor before this node does.
  const bool may_have_skipped = note.floor_held > floors_.height(context_.self);
  changed_ |= note.held.next > known.progress.held || known.may_have_skipped;
  known.may_have_skipped = may_have_skipped;
  known.progress = {note.consumed, note.held.next};
  known.on_log = note.held;
}

Uptake::Word Spread::judge(const Peer& known, const Note& note, bool is_on_log) {
  using enum Uptake::Word;
  const ledger::Sequence saved = saver_.saved().next_sequence;
  // A peer that has more than this start adopted may give that up, once it is shown the next block.
  if (note.held.next >= saved && (is_on_log || !saver_.has_saved())) return kLacksNothing;
  // Nothing is retained that it could lack.
  if (context_.archive.extent(context_.self).begin.next_sequence >= saved) return kLacksNothing;
  if (is_on_log && known.on_log && note.held.next > known.on_log->next) return kHasStoredMore;
  const bool has_all_published = note.held.next >= saver_.published();
  return is_on_log && (note.underway || has_all_published) ? kUnderway : kStalled;
}

void Spread::await(const ledger::Receipt& receipt, Level level, Waiter waiter, Instant now) {
  if (receipt.origin != context_.self || receipt.sequence < ledger::kFirstSequence)
    return waiter.on_done(explain_absence(receipt, 0));
  if (receipt.sequence >= saver_.saved().next_sequence)
    return waiter.on_done(explain_absence(receipt, saver_.incarnation()));
  if (for_majority_.calls.size() + for_all_.calls.size() + for_commit_.calls.size() + lookups_ >=
      kWaitersMax) {
    return waiter.on_done(absl::ResourceExhaustedError("too many calls are waiting"));
  }
  ++lookups_;
  const auto read_log = [&context = context_, receipt, has_left = waiter.has_left] {
    return has_left && has_left() ? given_up() : match_in_log(context, receipt);
  };
  auto on_match = [this, receipt, level, waiter = std::move(waiter)](const absl::Status& status,
                                                                     Instant now) mutable {
    --lookups_;
    if (!status.ok() && !(absl::IsOutOfRange(status) && waiter.knows_commit)) return waiter.on_done(status);
    if (level == Level::kSaved) return waiter.on_done(absl::OkStatus());
    expiry_ = std::min(expiry_, waiter.next_look(now));
    changed_ = true;
    Queue& queue = level == Level::kHeldByMajority ? for_majority_
                   : level == Level::kCommitted    ? for_commit_
                                                   : for_all_;
    queue.calls.emplace(receipt.sequence, Queue::Call{receipt.incarnation, std::move(waiter)});
  };
  if (const ledger::Receipt* saved = retries_.receipt_at(receipt.sequence))
    return on_match(match(receipt, *saved), now);
  context_.run(Executor::kOriginReads, read_log, std::move(on_match));
}

void Spread::dismiss() {
  for (const MemberId peer : context_.peers) peers_[peer].silent_from.reset();
  for (Queue* queue : {&for_majority_, &for_all_, &for_commit_}) {
    for (auto& [sequence, call] : std::exchange(queue->calls, {}))
      call.waiter.on_done(absl::UnavailableError("the node is starting again"));
  }
}

void Spread::follow_floor() {
  const bool counts = context_.roster->has_longest_lag() && saver_.incarnation() != 0;
  const ledger::Sequence next = counts ? floors_.voted(context_.self).tip.next_sequence : 0;
  if (std::exchange(past_lag_, next) == next) return;
  changed_ = true;
  if (!counts) return;
  for (const MemberId peer : context_.awaited) {
    if (!peers_.of(peer).silent_from) peers_[peer].silent_from = saver_.saved().next_sequence;
  }
}

void Spread::poll(Instant now) {
  follow_floor();
  given_up_.poll(now);
  for (Queue* queue : {&for_majority_, &for_all_, &for_commit_}) refuse_beyond_end(*queue);
  release(for_commit_, committed_);
  if ((std::exchange(changed_, false) || now >= expiry_) && is_awaited()) {
    // However many hold a batch, it can lose its place until it is committed.
    release(for_majority_, std::min(held_by_majority(), committed_));
    release(for_all_, std::min(held_by_all(), committed_));
  }
  if (now < expiry_) return;
  expiry_ = kNever;
  expire(for_majority_, now);
  expire(for_all_, now);
  expire(for_commit_, now);
  // Each sweep visits every waiter, so deadlines are kept only roughly.
  expiry_ = std::max(expiry_, now + 10ms);
}

ledger::Sequence Spread::held_by(std::size_t count, std::span<const MemberId> among) const {
  std::vector<ledger::Sequence> held{UINT64_MAX};
  for (const MemberId peer : among) held.push_back(peers_.of(peer).may_have_skipped ? 0 : of(peer).held);
  return quorum::reached_by(count + 1, std::move(held));
}

// A member that is leaving may be gone at any moment, with its copy. Or it may stay after all.
ledger::Sequence Spread::held_by_majority() const {
  return std::min(held_by(context_.majority_peers(), context_.peers),
                  held_by(context_.majority_stayers(), context_.stayers));
}

// A floor above a member's last word may be that of its lost disk, or older than the member. But only the
// longest lag lets one pass batches that were saved during its silence.
ledger::Sequence Spread::held_by_all() const {
  std::vector<MemberId> awaited = context_.awaited;
  std::erase_if(awaited, [&](MemberId peer) {
    return peers_.of(peer).silent_from.value_or(UINT64_MAX) < past_lag_ ||
           std::ranges::binary_search(passed_, peer);
  });
  return std::max(past_lag_, held_by(awaited.size(), awaited));
}

void Spread::release(Queue& queue, ledger::Sequence held) {
  const auto answer_for = [&](ledger::Sequence sequence, ledger::Incarnation incarnation) {
    if (sequence < given_up_.until()) return absl::OutOfRangeError("the batch is below the governors' floor");
    if (!given_up_.has_gap(queue.level, incarnation)) return absl::OkStatus();
    return absl::OutOfRangeError(
        "the batch has spread, but earlier ones of its incarnation are below the governors' floor, and may "
        "not "
        "have; a restart of the node begins a new incarnation");
  };
  while (!queue.calls.empty() && queue.calls.begin()->first < std::max(held, given_up_.until())) {
    const auto call = queue.calls.extract(queue.calls.begin());
    call.mapped().waiter.on_done(answer_for(call.key(), call.mapped().incarnation));
  }
}

bool Spread::is_beyond_end(ledger::Sequence sequence) const {
  const ledger::StreamEnd* end = context_.end_of(context_.self);
  return end != nullptr && sequence >= end->tip.next_sequence;
}

void Spread::refuse_beyond_end(Queue& queue) {
  while (!queue.calls.empty() && is_beyond_end(queue.calls.rbegin()->first)) {
    queue.calls.extract(std::prev(queue.calls.end())).mapped().waiter.on_done(closed_before_batch());
  }
}

void Spread::expire(Queue& queue, Instant now) {
  for (auto call = queue.calls.begin(); call != queue.calls.end();) {
    const Waiter& waiter = call->second.waiter;
    if (waiter.has_left && waiter.has_left()) {
      queue.calls.extract(call++).mapped().waiter.on_done(given_up());
    } else if (waiter.deadline > now) {
      expiry_ = std::min(expiry_, waiter.next_look(now));
      ++call;
    } else {
      queue.calls.extract(call++).mapped().waiter.on_done(
          absl::DeadlineExceededError("the batch has not spread so far yet"));
    }
  }
}

}  // namespace tallyrun::custody
