#include "custody/saving/saver.h"

#include "ledger/gap_budget.h"

namespace tallyrun::custody {
namespace {

constexpr Duration kRoomPatience = 5ms;
constexpr std::size_t kBlockOverheadUsual = 154;
// More blocks than are saved while a peer that keeps up syncs one and says so.
constexpr std::size_t kEndsMax = 4096;

// `remembered` stands in for a last block that is trimmed or damaged.
ledger::Stamp stamp_before(const ledger::Tip& tip, store::Archive& archive, MemberId origin,
                           ledger::WallTime remembered) {
  if (tip.height == 0) return {};
  const absl::StatusOr<store::StoredBlock> last = archive.read_block(origin, tip.height);
  return last.ok() ? last->header.stamp : ledger::Stamp{}.next(remembered);
}

}  // namespace

void Saver::begin(ledger::Incarnation incarnation, const SealedTip& end,
                  const ledger::Checkpoint& last_sound) {
  TALLYRUN_CHECK(idle());
  incarnation_ = incarnation;
  saved_ = end.tip;
  seal_ = end.seal;
  last_sound_ = last_sound;
  stamp_.reset();
  ends_ = {ledger::Reach::at(saved_)};
  published_ = saved_.next_sequence;
  forget_drafts();
}

std::optional<ledger::Mark> Saver::mark_before(ledger::Sequence next) const {
  const auto end = std::ranges::lower_bound(ends_, next, {}, &ledger::Reach::next);
  return end != ends_.end() && end->next == next ? std::optional{end->mark} : std::nullopt;
}

void Saver::forget_drafts() { drafted_ = {seal_.terms.roster_version, retries_.numbers()}; }

void Saver::add(Submission submission) {
  TALLYRUN_CHECK(submission.digest && drafted_.numbers.add(submission.number()));
  open_block_.push_back({submission.batch, *submission.digest});
  const ledger::Number number = submission.number();
  TALLYRUN_CHECK(saving_.try_emplace(number, std::move(submission)).second);
}

std::size_t Saver::close_block() {
  Bytes entry = take_entry_();
  if (open_block_.empty() && entry.empty()) return 0;
  std::size_t bytes = kBlockOverheadUsual + entry.size();
  for (const ledger::HashedBatch& hashed : open_block_) bytes += ledger::encoded_size(hashed.batch);
  const ledger::Roster& roster = *context_.roster;
  drafted_.roster_version =
      std::max({drafted_.roster_version, version_to_name(roster, context_.self),
                version_of_gap_budget(roster), entry.empty() ? 0 : version_of_order(roster)});
  const std::uint8_t runs_kept = open_block_.empty() ? 0 : drafted_.numbers.runs_to_keep(gap_budget(roster));
  drafted_.numbers.keep_runs(runs_kept);
  next_commit_.drafts.push_back(
      {std::exchange(open_block_, {}), drafted_.terms(), {}, std::move(entry), runs_kept});
  next_commit_.bytes += bytes;
  backlog_bytes_ += bytes;
  return bytes;
}

void Saver::open_epoch(Bytes proof) {
  backlog_bytes_ = next_commit_.bytes = kBlockOverheadUsual + proof.size();
  next_commit_.drafts.push_back({{}, drafted_.terms(), std::move(proof)});
}

std::uint64_t Saver::highest_saving(ledger::ProducerId producer) const {
  std::uint64_t highest = 0;
  for (const auto& [number, submission] : saving_) {
    if (number.first == producer) highest = std::max(highest, number.second);
  }
  return highest;
}

Submission* Saver::find_saving(ledger::Number number) {
  const auto found = saving_.find(number);
  return found == saving_.end() || failed_ ? nullptr : &found->second;
}

void Saver::poll(Instant now) {
  while (!acknowledged_.empty() && acknowledged_.front().publish_at <= now) {
    Acknowledged& commit = acknowledged_.front();
    for (; !commit.blocks.empty() && context_.carrier.make_room_to_publish(commit.blocks.front().size(), now);
         commit.blocks.pop_front()) {
      context_.carrier.publish(std::move(commit.blocks.front()), now);
    }
    if (!commit.blocks.empty()) {
      commit.publish_at = now + kRoomPatience;
      break;
    }
    published_ = commit.next_sequence;
    backlog_bytes_ -= commit.bytes;
    acknowledged_.pop_front();
  }
  if (unsynced_ && !disk_full(now)) sync_again();
  if (!syncing_ && !next_commit_.drafts.empty()) write();
}

Instant Saver::next_deadline() const {
  return acknowledged_.empty() ? kNever : acknowledged_.front().publish_at;
}

void Saver::write() {
  Commit commit = std::exchange(next_commit_, {});
  // A node that has left the roster since the draft still owes its clients an answer.
  const ledger::SigningKey* key = context_.signing_key();
  syncing_ = true;
  context_.run(
      Executor::kOriginLog,
      [&archive = context_.archive, author = ledger::Author{context_.network, context_.self, incarnation_},
       key = key != nullptr ? *key : context_.keys.front(), tip = saved_, last_read = last_sound_.hash_read(),
       stamp = stamp_, remembered = ledger::wall_time(latest_time_ms_.latest()),
       time = std::chrono::floor<std::chrono::milliseconds>(context_.settings.wall_clock()),
       commit = std::move(commit)]() mutable {
        author.stamp = stamp ? *stamp : stamp_before(tip, archive, author.origin, remembered);
        Written written{.bytes = commit.bytes};
        for (auto& [batches, terms, proof, entry, runs_kept] : commit.drafts) {
          // A start takes no time from a clock that may not be set yet.
          if (!batches.empty()) author.stamp = author.stamp.next(remembered).next(time);
          if (batches.empty() && !entry.empty())
            terms.numbers = ledger::with_last_read(terms.numbers, last_read);
          tip =
              written.blocks
                  .emplace_back(ledger::seal_block(author, tip, batches, key, terms, proof, entry, runs_kept))
                  .tip_after(tip);
          if (!batches.empty()) last_read = tip.hash;
        }
        written.appended = archive.append(written.blocks);
        if (written.appended.ok()) written.synced = archive.sync(store::Store::kOrigin, store::Haste::kQuick);
        return written;
      },
      [this](Written written, Instant now) { on_written(std::move(written), now); });
}

void Saver::sync_again() {
  context_.run(
      Executor::kOriginLog,
      [&archive = context_.archive, written = *std::exchange(unsynced_, std::nullopt)]() mutable {
        written.synced = archive.sync(store::Store::kOrigin);
        return std::move(written);
      },
      [this](Written written, Instant now) { on_written(std::move(written), now); });
}

void Saver::on_written(Written written, Instant now) {
  if (absl::IsResourceExhausted(written.synced)) {
    full_until_ = now + context_.periods.background();
    unsynced_ = std::move(written);
    return;
  }
  syncing_ = false;
  if (written.appended.ok() && written.synced.ok()) {
    on_saved_(Stored{saved_, written.blocks});
    return acknowledge(written.blocks, written.bytes);
  }
  backlog_bytes_ -= written.bytes + std::exchange(next_commit_, {}).bytes;
  give_up(written, now);
}

void Saver::acknowledge(const std::vector<ledger::HashedBlock>& blocks, std::size_t bytes) {
  Acknowledged& commit =
      acknowledged_.emplace_back(Acknowledged{.bytes = bytes,
                                              .next_sequence = blocks.back().header.next_sequence(),
                                              .last = blocks.back().hash,
                                              .publish_at = kNever});
  const ForwardingHold hold = hold_until_dropped(commit.last);
  for (const ledger::HashedBlock& block : blocks) {
    for (const RetryState::Entry& entry : RetryState::entries_of(block)) {
      retries_.add(entry);
      saving_.extract(entry.number).mapped().answer(Saved{entry.receipt, hold});
    }
    saved_ = block.tip_after(saved_);
    seal_ = block.seal();
    stamp_ = block.header.stamp;
    recall_time(ledger::milliseconds_of(stamp_->latest));
    commit.blocks.push_back(block.bytes);
    last_sound_.pass(block, saved_.offset);
    if (block.batches.empty()) continue;
    ends_.push_back(ledger::Reach::at(saved_));
    if (ends_.size() > kEndsMax) ends_.pop_front();
    outbox_.counters.blocks_saved += 1;
    outbox_.counters.batches_saved += block.batches.size();
    outbox_.counters.bytes_saved += block.bytes.size();
  }
}

// A full disk has taken nothing. After any other failure the blocks may yet turn up in the log, so their
// numbers stay taken, and their outcome is unknown until a restart.
void Saver::give_up(const Written& written, Instant now) {
  failed_ = !absl::IsResourceExhausted(written.appended);
  if (!failed_) full_until_ = now + context_.periods.background();
  const Reason reason = failed_ ? Reason::kDiskFailed : Reason::kDiskFull;
  const absl::Status& cause = written.appended.ok() ? written.synced : written.appended;
  outbox_.alarm("disk", fmt::format("cannot save: {}", cause.ToString()));

  // In the order of their numbers, since a hash table's differs from run to run.
  std::map<ledger::Number, Submission*> ordered;
  for (auto& [number, submission] : saving_) ordered[number] = &submission;
  for (const auto& [number, submission] : ordered)
    submission->answer(Refusal{reason, context_.periods.background()});
  outbox_.counters.refusals.at(static_cast<std::size_t>(reason)) += saving_.size();
  if (failed_) return;
  saving_.clear();
  forget_drafts();
}

ForwardingHold Saver::hold_until_dropped(const ledger::Digest& last) {
  const auto release = [this, last](Instant now) {
    for (Acknowledged& commit : acknowledged_) {
      if (commit.last == last) commit.publish_at = now;
    }
  };
  return {this, [&workers = context_.workers, release](const void*) { workers.post(release); }};
}

}  // namespace tallyrun::custody
