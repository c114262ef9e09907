#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "base/member_map.h"
#include "custody/interface/delivery.h"
#include "store/archive.h"

namespace tallyrun::custody {

// Tells subscribers how far each stream may be read. They do the reading themselves, from the archive.
class Feed final : public Delivery {
 public:
  struct Stream {
    // Readers are told once they have come so far.
    struct Stop {
      StreamFault::Kind kind{};
      ledger::Sequence before = 0;
      std::string why;
      ledger::Sequence until = UINT64_MAX;  // whoever has come so far needs nothing of what is missing

      bool concerns(ledger::Sequence next) const { return before <= next && next < until; }
      bool operator==(const Stop&) const = default;
    };
    // The origin has said, after so many questions, that it has saved only the batches before `end`.
    struct Answer {
      std::uint64_t questions = 0;
      ledger::Sequence end = 0;
    };

    ledger::Sequence next = 0;           // the batches before it may be read
    ledger::Sequence committed = 0;      // the batches before it are, whether or not they may be read
    std::uint64_t committed_height = 0;  // which also tells of blocks without batches
    // After a start, a node may lack batches that it once delivered, and cannot tell from its disk. Once it
    // is current it has those that were committed. Of any others, only the origin's word can tell it.
    bool is_current = false;
    std::optional<ledger::Sequence> announced;
    bool is_led_here = false;     // this node is its origin and in service, so no later batch stands anywhere
    std::uint64_t questions = 0;  // one for each reader that has come from beyond the copy
    Answer answer;
    // How often void batches have been taken back, and from where the last time.
    std::uint64_t take_backs = 0;
    ledger::Sequence taken_back_from = 0;
    bool forked = false;
    // Of a forked stream, as far as the voters know of them.
    bool has_all_commits = false;
    std::optional<std::string> halted;         // why going on would give up committed batches
    bool unmended = false;                     // an attempt to mend some hole has failed
    std::optional<Offset> untried_from;        // where the first hole begins of which that is not so
    std::optional<Stop> refused;               // the next block has come, and is not valid
    std::optional<Stop> short_of_end;          // or of a floor
    std::optional<ledger::Sequence> given_up;  // nobody has supplied that batch, and it lies below a floor
    std::optional<ledger::Position> end;
    ledger::Sequence committed_elsewhere = 0;  // by the others' word, if that is beyond the end
    bool is_end_in_doubt = false;              // they have yet to say that
    std::optional<Stop> damaged_elsewhere;     // at a block that this node has never had
    // The batches from there on may be a thief's, so not even tentative readers get them uncommitted.
    std::optional<ledger::Sequence> withheld_from;

    ledger::Sequence offered() const;
    // The one that readers are told of, or null.
    const Stop* stop() const;
    bool is_halted() const { return forked || halted.has_value(); }
    // No more of it is to be expected.
    bool has_stopped() const { return halted || (forked && has_all_commits); }
    bool has_open_question() const { return answer.questions < questions; }
    bool is_invalid() const { return refused.has_value(); }
    // As it is to those who read only what is committed.
    Stream as_committed() const;
    bool is_behind() const { return !announced || std::max(next, ledger::kFirstSequence) < *announced; }
  };

  explicit Feed(store::Archive& archive) : archive_{archive} {}

  std::unique_ptr<Subscription> subscribe(Interest interest, std::function<void()> wake) override;
  absl::StatusOr<Run> fetch(MemberId origin, ledger::Sequence sequence) override;
  absl::StatusOr<ledger::Position> position_before(MemberId origin, ledger::Sequence next) override;
  bool awaits_commit(MemberId origin, ledger::Sequence sequence) const override;
  absl::StatusOr<Run> fetch_committed(MemberId origin, ledger::Sequence sequence) override;
  absl::StatusOr<std::optional<ledger::Position>> seek(MemberId origin, ledger::WallTime time) override;
  absl::StatusOr<Blocks> fetch_blocks(MemberId origin, Offset offset, Start start,
                                      std::size_t bytes) override;

  void offer(MemberId origin, ledger::Sequence next);
  void commit(MemberId origin, const ledger::Tip& tip);
  // The batches from there on are void. Whoever has read one is told.
  void take_back(MemberId origin, ledger::Sequence from);
  // The origin, which is in service, says that it has saved the batches before `next`.
  void on_announced(MemberId origin, ledger::Sequence next);
  // Subscribers look again, also if the value is the same: those that wait at damage may get past it now.
  template <typename Value>
  void set(MemberId origin, Value Stream::*field, std::type_identity_t<Value> value) {
    const std::lock_guard lock{mutex_};
    streams_[origin].*field = std::move(value);
    tell_subscribers(origin);
  }
  // Why batches do not commit. Empty if they do.
  void set_waiting(std::string reason);
  std::string waiting() const;
  void set_recovered(bool recovered) { recovered_ = recovered; }
  // Otherwise nobody is told that a stream has ended: the node may lack a roster that moves the end.
  void trust_ends(bool trusts);
  bool trusts_ends() const { return trusts_ends_; }
  // Subscribers whose read has failed look again: nothing else tells them when a disk works once more.
  void retry_reads();
  // Once for all the changes above, or a subscriber would get a response for each.
  void wake_subscribers();
  Stream stream(MemberId origin) const;
  bool has_readers_of_commits() const { return readers_of_commits_ > 0; }

 private:
  class Subscriber;
  enum class Audience { kAll, kTentative, kCommitted };

  absl::StatusOr<Run> fetch_from(const Stream& known, MemberId origin, ledger::Sequence sequence);
  std::uint64_t ask_for_end(MemberId origin);
  void retry_later(MemberId origin);
  void tell_subscribers(MemberId origin, Audience audience = Audience::kAll);  // needs the lock

  store::Archive& archive_;
  std::atomic<bool> recovered_ = false, trusts_ends_ = false;
  std::atomic<int> readers_of_commits_ = 0;
  std::mutex waking_;  // keeps the subscribers alive. It is taken before the other
  mutable std::mutex mutex_;
  MemberMap<Stream> streams_;
  std::vector<Subscriber*> subscribers_;
  std::set<MemberId> to_retry_;
  std::string waiting_;
};

}  // namespace tallyrun::custody
