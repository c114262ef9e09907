#include "custody/delivering/feed.h"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "absl/container/inlined_vector.h"
#include "base/try.h"
#include "custody/delivering/history.h"
#include "custody/delivering/stream_reader.h"

namespace tallyrun::custody {

using Kind = StreamFault::Kind;

namespace {

bool is_at(ledger::Position position, ledger::Position end) {
  return position.next == end.next && position.may_be_after(end.hash);
}

StreamFault disowned(MemberId origin, ledger::Position position) {
  return {origin, Kind::kStalled,
          fmt::format("member {} says that it has not saved batch {}; if that was read tentatively, the "
                      "position comes from another, longer history",
                      index_of(origin), position.next - 1)};
}

}  // namespace

ledger::Sequence Feed::Stream::offered() const {
  return std::min({next, end ? end->next : next, std::max(withheld_from.value_or(next), committed)});
}

const Feed::Stream::Stop* Feed::Stream::stop() const {
  if (refused) return &*refused;
  if (short_of_end) return &*short_of_end;
  const bool is_at_damage =
      damaged_elsewhere && damaged_elsewhere->before == std::max(next, ledger::kFirstSequence);
  return is_at_damage ? &*damaged_elsewhere : nullptr;
}

// Others may have read what is committed, so an end before that is no end to these readers.
Feed::Stream Feed::Stream::as_committed() const {
  Stream seen = *this;
  seen.next =
      std::min(next, std::max(committed, ledger::kFirstSequence));  // zero is a stream that is unknown
  if (const ledger::Sequence known = std::max(committed, committed_elsewhere); end && end->next < known) {
    seen.halted = fmt::format(
        "the roster ends this stream before batch {}, but it was seen committed up to batch {}; the "
        "governors "
        "should close it again, after that",
        end->next, known - 1);
    seen.end.reset();
  }
  return seen;
}

class Feed::Subscriber final : public Subscription {
 public:
  Subscriber(Feed& feed, const Interest& interest, std::function<void()> wake)
      : feed_{feed},
        follows_all_{interest.origins.empty()},
        is_committed_{interest.committed},
        hears_of_commits_{interest.hears_of_commits},
        share_{interest.share},
        share_count_{interest.share_count},
        start_{interest.start},
        wake_{std::move(wake)} {
    for (const auto& [origin, position] : interest.cursor.positions)
      readers_.try_emplace(origin, origin, position);
    const std::lock_guard lock{feed_.mutex_};
    for (const MemberId origin : interest.origins) {
      flags_[origin].named = true;
      unended_.insert(origin);
      enqueue(origin);
    }
    for (const auto& [origin, stream] : feed_.streams_) {
      enqueue(origin);
      if (is_committed_ && flags_[origin].queued && stream.offered() > ledger::kFirstSequence)
        backlog_[origin] = stream.offered();
    }
    feed_.subscribers_.push_back(this);
    if (is_in(Audience::kCommitted)) ++feed_.readers_of_commits_;
  }

  ~Subscriber() override {
    const std::lock_guard waking{feed_.waking_};
    const std::lock_guard lock{feed_.mutex_};
    std::erase(feed_.subscribers_, this);
    if (is_in(Audience::kCommitted)) --feed_.readers_of_commits_;
  }

  absl::StatusOr<Reading> read(std::size_t bytes) override {
    Reading reading{.waiting = take_waiting()};
    for (std::size_t total = 0; failure_.ok() && (total == 0 || total < bytes);) {
      const std::optional<std::pair<MemberId, Stream>> changed = dequeue(/*or_sleep=*/reading.empty());
      if (!changed) break;
      shorten_backlog(changed->first, changed->second);
      if (stopped_.contains(changed->first)) continue;
      total += read_stream(changed->first, changed->second, bytes - std::min(bytes, total), reading);
      if (hears_of_commits_) tell_commit(changed->first, changed->second, reading);
      if (std::exchange(has_put_off_, false)) break;
    }
    reading.awaits_backlog = !backlog_.empty();
    if (!reading.empty()) return reading;
    TALLYRUN_TRY(failure_);
    if (!follows_all_ && unended_.empty()) return first_fault_.ok() ? last_end_ : first_fault_;
    return reading;
  }

  bool try_sleep() override {
    if (!failure_.ok() || (!follows_all_ && unended_.empty())) return false;
    const std::lock_guard lock{feed_.mutex_};
    return asleep_ = changed_.empty() && !has_waiting_changed();
  }

  bool is_in(Audience audience) const {
    return hears_of_commits_ || audience != (is_committed_ ? Audience::kTentative : Audience::kCommitted);
  }

  // Needs the feed's lock.
  void enqueue(MemberId origin) {
    Flags& flags = flags_[origin];
    if (flags.queued || !(follows_all_ ? index_of(origin) % share_count_ == share_ : flags.named)) return;
    flags.queued = true;
    changed_.push_back(origin);
  }

  // Needs the feed's lock.
  bool ends_sleep() { return (!changed_.empty() || has_waiting_changed()) && std::exchange(asleep_, false); }
  void wake() const { wake_(); }

 private:
  struct Flags {
    bool named = false;
    bool queued = false;
  };

  // Needs the feed's lock.
  bool has_waiting_changed() const { return is_in(Audience::kCommitted) && waiting_ != feed_.waiting_; }

  std::optional<std::string> take_waiting() {
    const std::lock_guard lock{feed_.mutex_};
    if (!has_waiting_changed()) return std::nullopt;
    return waiting_ = feed_.waiting_;
  }

  std::optional<std::pair<MemberId, Stream>> dequeue(bool or_sleep) {
    const std::lock_guard lock{feed_.mutex_};
    asleep_ = changed_.empty() && or_sleep;
    if (changed_.empty()) return std::nullopt;
    const MemberId origin = changed_.front();
    changed_.pop_front();
    flags_[origin].queued = false;
    const Stream& stream = feed_.streams_.of(origin);
    return std::pair{origin, is_committed_ ? stream.as_committed() : stream};
  }

  void shorten_backlog(MemberId origin, const Stream& stream) {
    const auto found = backlog_.find(origin);
    if (found != backlog_.end() &&
        (stream.has_stopped() || stream.committed >= std::min(found->second, stream.offered())))
      backlog_.erase(found);
  }

  StreamReader& reader_of(MemberId origin) {
    if (start_ == Start::kBeginning) return readers_.try_emplace(origin, origin, ledger::Position{});
    return readers_.try_emplace(origin, origin);
  }

  std::size_t read_stream(MemberId origin, const Stream& stream, std::size_t bytes, Reading& reading) {
    StreamReader& reader = reader_of(origin);
    const bool was_cut = std::exchange(take_backs_[origin], stream.take_backs) != stream.take_backs;
    if (was_cut && reader.has_passed(stream.taken_back_from)) {
      const std::string text =
          fmt::format("the batches of member {} from {} on, which were read here, are void", index_of(origin),
                      stream.taken_back_from);
      on_error(origin, stream, absl::FailedPreconditionError(text), reading);
      return 0;
    }
    if (was_cut) reader.check_again();
    if (!follows_all_) unended_.insert(origin);
    // Whoever has read a closed stream to the roster's end has nothing to fear from another history, whatever
    // is left of the node's copy.
    const bool is_through = stream.end && is_at(reader.position(), *stream.end);
    // A ledger hears of a fork only after the last batch that has committed, so that all stop at the same.
    const bool stops_here = (is_committed_ ? stream.halted.has_value() : stream.is_halted()) && !is_through;
    const auto fork_text = [&] {
      return stream.halted.value_or(fmt::format("member {} has signed two histories", index_of(origin)));
    };
    if (stops_here) report({origin, Kind::kForked, fork_text()}, reading);

    const absl::StatusOr<std::size_t> bytes_read =
        is_through ? 0 : read_runs(origin, stream, bytes, reading.runs);
    if (!bytes_read.ok()) {
      if (!puts_off_fault(origin, reading)) on_error(origin, stream, bytes_read.status(), reading);
      return 0;
    }
    if (*bytes_read > 0) {
      for (const Kind passed : {Kind::kDamaged, Kind::kInvalid, Kind::kIncomplete, Kind::kStalled})
        reported_.erase({origin, passed});
    }
    const Stream::Stop* held_up = stream.stop();
    const bool is_at_end = stream.end && reader.position().next >= stream.end->next;
    const bool is_at_fork =
        stream.has_stopped() && !stops_here && !is_at_end && reader.position().next >= stream.offered();
    if ((held_up != nullptr || is_at_fork) && puts_off_fault(origin, reading)) return *bytes_read;
    if (*bytes_read > 0 && reader.position().next < stream.offered()) {
      const std::lock_guard lock{feed_.mutex_};
      enqueue(origin);
    } else if (is_at_end) {
      if (feed_.trusts_ends_ && !(is_committed_ && stream.is_end_in_doubt))
        reach_end(origin, reader, *stream.end, reading);
    } else if (stops_here) {
      stop(origin, absl::DataLossError(fork_text()));
    } else if (is_at_fork) {
      report({origin, Kind::kForked, fork_text()}, reading);
      end_for_now(origin, absl::DataLossError(fork_text()));  // the governors may close it further on
    } else if (held_up != nullptr && held_up->concerns(reader.position().next)) {
      report({origin, held_up->kind, held_up->why}, reading);
    } else if (is_beyond_history(origin, stream, reader.position())) {
      report(disowned(origin, reader.position()), reading);
    }
    return *bytes_read;
  }

  // A position with a hash was read somewhere. Without one, it may merely await a batch.
  bool is_beyond_history(MemberId origin, const Stream& stream, ledger::Position position) {
    if (!position.has_hash() || position.next <= stream.next ||
        position.next <= feed_.archive_.extent(origin).end.next_sequence)
      return false;
    if (stream.is_led_here) return true;
    if (!questions_.contains(origin)) questions_[origin] = feed_.ask_for_end(origin);
    return stream.answer.questions >= questions_[origin] && position.next > stream.answer.end;
  }

  absl::StatusOr<std::size_t> read_runs(MemberId origin, const Stream& stream, std::size_t bytes,
                                        std::vector<Run>& runs) {
    StreamReader& reader = reader_of(origin);
    const ledger::Position position = reader.position();
    // A lying origin must not be able to disown what is committed.
    if ((stream.is_led_here || !is_committed_) && is_beyond_history(origin, stream, position)) {
      return absl::FailedPreconditionError(
          fmt::format("the position before batch {} of member {} comes from another, longer history",
                      position.next, index_of(origin)));
    }
    // A copy may have jumped to a floor that the node has not seen commit. Nobody must wait before that.
    const ledger::Sequence begin = feed_.archive_.extent(origin).begin.next_sequence;
    const bool is_passed = position.next < std::min(begin, stream.end ? stream.end->next : begin);
    return reader.read(feed_.archive_, is_passed ? std::max(begin, stream.offered()) : stream.offered(),
                       bytes, runs);
  }

  // A position that is not checked yet may be of another history than the committed one.
  void tell_commit(MemberId origin, const Stream& stream, Reading& reading) {
    const StreamReader& reader = reader_of(origin);
    const ledger::Sequence next = std::min(stream.committed, reader.position().next);
    if (next > std::max(commits_[origin], ledger::kFirstSequence) && reader.has_passed(next - 1) &&
        !stopped_.contains(origin))
      reading.commits[origin] = commits_[origin] = next;
  }

  // A reader looks at the faults first, and may stop there. So one that follows batches of this reading waits
  // for the next.
  bool puts_off_fault(MemberId origin, const Reading& reading) {
    const auto is_its = [&](const Run& run) { return run.block->header.origin == origin; };
    if (std::ranges::none_of(reading.runs, is_its)) return false;
    const std::lock_guard lock{feed_.mutex_};
    enqueue(origin);
    has_put_off_ = true;
    return true;
  }

  void reach_end(MemberId origin, const StreamReader& reader, ledger::Position end, Reading& reading) {
    const std::string fact =
        fmt::format("the stream of member {} ended before batch {}", index_of(origin), end.next);
    if (!reader.is_floating() && !is_at(reader.position(), end)) {
      // Others may have read what this reader has, even if the node has forgotten that commit in a restart.
      if (is_committed_) {
        const std::string text = fact + ", which leaves out batches that were read as committed";
        report({origin, Kind::kForked, text}, reading);
        return stop(origin, absl::DataLossError(text));
      }
      const std::string text = fact + "; the position comes from another history";
      report({origin, Kind::kOtherHistory, text}, reading);
      return stop(origin, absl::FailedPreconditionError(text));
    }
    // A later roster may move the end or take it away, so it counts only until the stream next changes.
    last_end_ = absl::NotFoundError(fact);
    unended_.erase(origin);
  }

  void on_error(MemberId origin, const Stream& stream, const absl::Status& error, Reading& reading) {
    const std::string text{error.message()};
    const std::optional<store::Omission> omitted = feed_.archive_.extent(origin).omitted;
    if (absl::IsOutOfRange(error) && omitted && omitted->has_batch(reader_of(origin).position().next)) {
      // Told of a trim, it might go on with the oldest batches, which it has read.
      report({origin, Kind::kIncomplete, text}, reading);
      feed_.retry_later(origin);
    } else if (absl::IsOutOfRange(error) || absl::IsFailedPrecondition(error)) {
      report({origin, absl::IsOutOfRange(error) ? Kind::kTrimmed : Kind::kOtherHistory, text}, reading);
      stop(origin, error);
    } else if (!absl::IsDataLoss(error) && !absl::IsUnavailable(error)) {
      failure_ = error;  // the node's own trouble, and no stream's
    } else {
      wait_at_hole(origin, stream, reading);
    }
  }

  bool may_be_at_untried_hole(MemberId origin, const Stream& stream) {
    if (!stream.untried_from) return false;
    const absl::StatusOr<ledger::Tip> before = feed_.archive_.tip_at(origin, *stream.untried_from);
    return !before.ok() || reader_of(origin).position().next >= before->next_sequence;
  }

  void wait_at_hole(MemberId origin, const Stream& stream, Reading& reading) {
    feed_.retry_later(origin);
    if (stream.unmended && std::ranges::count(feed_.archive_.damage(), origin, &store::Damage::origin) > 0 &&
        !may_be_at_untried_hole(origin, stream)) {
      const std::string what =
          fmt::format("the copy of the stream of member {} is damaged", index_of(origin));
      report({origin, Kind::kDamaged, what + ", and no member has supplied that part yet"}, reading);
    }
  }

  void report(StreamFault fault, Reading& reading) {
    if (reported_.emplace(fault.origin, fault.kind).second) reading.faults.push_back(std::move(fault));
  }

  void stop(MemberId origin, const absl::Status& cause) {
    stopped_.insert(origin);
    end_for_now(origin, cause);
  }

  void end_for_now(MemberId origin, const absl::Status& cause) {
    first_fault_.Update(cause);
    unended_.erase(origin);
  }

  Feed& feed_;
  const bool follows_all_, is_committed_, hears_of_commits_;
  const std::size_t share_, share_count_;
  const Start start_;
  const std::function<void()> wake_;
  MemberMap<StreamReader> readers_;
  MemberMap<std::uint64_t> take_backs_;  // that it has seen
  MemberMap<ledger::Sequence> commits_;  // that it was told of
  std::set<std::pair<MemberId, Kind>> reported_;
  std::map<MemberId, std::uint64_t> questions_;   // the numbers of its own
  std::map<MemberId, ledger::Sequence> backlog_;  // what the node had at first, until that has committed
  std::set<MemberId> stopped_;                    // by a fault that lasts
  std::set<MemberId> unended_;                    // of those that were asked for by name
  absl::Status first_fault_, last_end_;
  absl::Status failure_;
  bool has_put_off_ = false;
  // Under the feed's lock.
  MemberMap<Flags> flags_;
  std::deque<MemberId> changed_;
  std::string waiting_;  // as it was told
  bool asleep_ = false;
};

std::unique_ptr<Subscription> Feed::subscribe(Interest interest, std::function<void()> wake) {
  return std::make_unique<Subscriber>(*this, interest, std::move(wake));
}

absl::StatusOr<Run> Feed::fetch(MemberId origin, ledger::Sequence sequence) {
  return fetch_from(stream(origin), origin, sequence);
}

absl::StatusOr<Run> Feed::fetch_committed(MemberId origin, ledger::Sequence sequence) {
  return fetch_from(stream(origin).as_committed(), origin, sequence);
}

bool Feed::awaits_commit(MemberId origin, ledger::Sequence sequence) const {
  const Stream known = stream(origin);
  return std::max(known.committed, ledger::kFirstSequence) <= sequence && sequence < known.offered();
}

absl::StatusOr<Run> Feed::fetch_from(const Stream& known, MemberId origin, ledger::Sequence sequence) {
  const std::string batch = fmt::format("batch {} of member {}", sequence, index_of(origin));
  // Just after a jump to a floor, the stream is not yet offered that far.
  const bool is_trimmed = sequence < archive_.extent(origin).begin.next_sequence;
  if (sequence < ledger::kFirstSequence || (sequence >= known.offered() && !is_trimmed)) {
    if (known.end && sequence >= known.end->next) {
      return trusts_ends_ ? absl::NotFoundError(batch + " lies past the end of its stream")
                          : absl::UnavailableError(batch + ": cannot say yet, the node's roster may be old");
    }
    if (sequence >= ledger::kFirstSequence && sequence < archive_.extent(origin).end.next_sequence)
      return absl::UnavailableError(batch + " is here, but not offered yet");
    const bool may_lack = !known.is_current || sequence < known.announced.value_or(UINT64_MAX);
    if (!recovered_ || (known.next > 0 && may_lack))
      return absl::UnavailableError(batch + ": cannot say yet, the node has not caught up since it started");
    return absl::NotFoundError(batch + " is not here yet");
  }
  absl::StatusOr<std::vector<store::StoredBlock>> blocks = archive_.read_batches(origin, sequence, 1);
  if (absl::IsOutOfRange(blocks.status())) return absl::OutOfRangeError(batch + " is trimmed");
  if (!blocks.ok() || blocks->empty()) return absl::UnavailableError(batch + " cannot be read just now");
  return run_of(std::move(blocks->front()), sequence, sequence + 1);
}

absl::StatusOr<ledger::Position> Feed::position_before(MemberId origin, ledger::Sequence next) {
  const std::optional<ledger::Position> end = stream(origin).end;
  if (end && end->next == next && archive_.extent(origin).begin.next_sequence == next) return *end;
  absl::StatusOr<ledger::Position> position = custody::position_before(archive_, origin, next);
  if (!absl::IsDataLoss(position.status()) || archive_.store_of(origin) != store::Store::kOrigin)
    return position;
  // A block names the one before it. That has the batch, unless it is an epoch block.
  const auto after = archive_.read_batches(origin, next, 1);
  if (!after.ok() || after->empty() || after->front().header.first_sequence != next) return position;
  ledger::BlockHeader header = after->front().header;
  for (auto before = archive_.read_block(origin, header.height - 1); before.ok() && before->batches.empty();
       before = archive_.read_block(origin, header.height - 1))
    header = before->header;
  return ledger::Position{next, header.previous};
}

absl::StatusOr<std::optional<ledger::Position>> Feed::seek(MemberId origin, ledger::WallTime time) {
  return custody::seek(archive_, origin, stream(origin).as_committed().offered(), time);
}

absl::StatusOr<Blocks> Feed::fetch_blocks(MemberId origin, Offset offset, Start start, std::size_t bytes) {
  const Stream known = stream(origin).as_committed();
  return custody::fetch_blocks(archive_, origin, known.offered(),
                               known.end ? UINT64_MAX : known.committed_height, offset, start, bytes);
}

void Feed::offer(MemberId origin, ledger::Sequence next) {
  const ledger::Sequence begin = archive_.extent(origin).begin.next_sequence;
  const std::lock_guard lock{mutex_};
  Stream& stream = streams_[origin];
  const ledger::Sequence before = std::exchange(stream.next, next);
  if (before == next) return;
  const bool is_news_to_all =
      std::min(before, next) < stream.committed || std::max(before, ledger::kFirstSequence) < begin;
  tell_subscribers(origin, is_news_to_all ? Audience::kAll : Audience::kTentative);
}

void Feed::commit(MemberId origin, const ledger::Tip& tip) {
  const std::lock_guard lock{mutex_};
  const ledger::Sequence next = tip.next_sequence;
  streams_[origin].committed_height = tip.height;
  if (std::exchange(streams_[origin].committed, next) != next)
    tell_subscribers(origin, streams_[origin].withheld_from ? Audience::kAll : Audience::kCommitted);
}

void Feed::take_back(MemberId origin, ledger::Sequence from) {
  const std::lock_guard lock{mutex_};
  Stream& stream = streams_[origin];
  stream.next = std::min(stream.next, from);
  stream.taken_back_from = from;
  ++stream.take_backs;
  tell_subscribers(origin);
}

// An origin that has lost its disk may go on with less than it once announced.
void Feed::on_announced(MemberId origin, ledger::Sequence next) {
  const std::lock_guard lock{mutex_};
  streams_[origin].announced = std::min(streams_[origin].announced.value_or(next), next);
}

void Feed::set_waiting(std::string reason) {
  const std::lock_guard lock{mutex_};
  waiting_ = std::move(reason);
}

std::string Feed::waiting() const {
  const std::lock_guard lock{mutex_};
  return waiting_;
}

void Feed::trust_ends(bool trusts) {
  if (trusts_ends_.exchange(trusts) || !trusts) return;
  const std::lock_guard lock{mutex_};
  for (const auto& [origin, stream] : streams_) {
    if (stream.end) tell_subscribers(origin);
  }
}

std::uint64_t Feed::ask_for_end(MemberId origin) {
  const std::lock_guard lock{mutex_};
  return ++streams_[origin].questions;
}

void Feed::retry_later(MemberId origin) {
  const std::lock_guard lock{mutex_};
  to_retry_.insert(origin);
}

void Feed::retry_reads() {
  const std::lock_guard lock{mutex_};
  for (const MemberId origin : std::exchange(to_retry_, {})) tell_subscribers(origin);
}

// A reader's thread may take this one's core at once, and must not find the streams locked.
void Feed::wake_subscribers() {
  const std::lock_guard waking{waking_};
  absl::InlinedVector<const Subscriber*, 4> woken;
  std::unique_lock lock{mutex_};
  for (Subscriber* subscriber : subscribers_) {
    if (subscriber->ends_sleep()) woken.push_back(subscriber);
  }
  lock.unlock();
  for (const Subscriber* subscriber : woken) subscriber->wake();
}

Feed::Stream Feed::stream(MemberId origin) const {
  const std::lock_guard lock{mutex_};
  return streams_.of(origin);
}

void Feed::tell_subscribers(MemberId origin, Audience audience) {
  for (Subscriber* subscriber : subscribers_) {
    if (subscriber->is_in(audience)) subscriber->enqueue(origin);
  }
}

}  // namespace tallyrun::custody
