// Candidates on their way through the workers, in runs, and what that costs beyond their bytes.
//
// The multicast counts a candidate's bytes until it is accepted or voided. So a voided run is freed at once,
// although its job may still wait. A checked block takes more than its bytes, up to three times as much. That
// is charged to its stream, from the moment at which it is known until the block is stored or dropped.
#pragma once

#include <list>
#include <mutex>
#include <variant>

#include "base/member_map.h"
#include "custody/delivering/verify.h"
#include "custody/state/context.h"

namespace tallyrun::custody {

class Checks {
 public:
  using Run = std::vector<streams::Extract>;
  struct Check {
    std::uint64_t id = 0;
    std::size_t candidates = 0, bytes = 0;
    Offset end = 0;
    std::shared_ptr<Run> run;  // until it is verified
    Executor executor = Executor::kCompute;
    bool is_begun = false;
    std::size_t charge = 0;
    std::shared_ptr<const ledger::Roster> roster;  // under which it was begun
    std::optional<CheckedRun> verified;
  };
  using OnVerified = std::function<void(MemberId origin, Instant now)>;

  // Only separate runs are checked in parallel. The last block of a run may overshoot.
  static constexpr std::size_t kRunBytesMax = 1 << 20;
  // Of one stream, voided ones included. Enough for the threads of the fastest node.
  static constexpr std::size_t kJobsMax = 64;

  Checks(const Context& context, OnVerified on_verified)
      : context_{context}, on_verified_{std::move(on_verified)} {}

  // Each continues the one before.
  void add(MemberId origin, Run candidates);
  // In the stream's order.
  const std::list<Check>& of(MemberId origin) const { return streams_.of(origin).checks; }
  // The first, which must be verified. Its charge stays until it is released.
  Check take(MemberId origin);
  void release(MemberId origin, std::size_t charge);
  void clear(MemberId origin);

 private:
  struct Stream {
    std::list<Check> checks;
    std::size_t jobs = 0;
    std::size_t charged = 0;
  };
  // Of a run that is too long for its executor.
  struct Claimed {
    std::uint64_t batches = 0;
  };
  // Of a run whose job had enough to do without it.
  struct Postponed {};
  using Outcome = std::variant<CheckedRun, Claimed, Postponed>;

  // One job, for runs of any origins. It grows until it begins.
  struct Group {
    struct Entry {
      MemberId origin{};
      std::uint64_t id = 0;
      std::size_t charge = 0;
      std::weak_ptr<const Run> unless_voided;
    };

    // On the executor. An outcome for each entry.
    std::vector<Outcome> check(Executor executor);

    std::mutex mutex;
    bool has_begun = false;
    std::shared_ptr<const ledger::Roster> roster;
    std::size_t bytes = 0;
    std::vector<Entry> entries;
  };

  bool has_room(const Stream& stream, const Check& check) const;
  void begin_checks(MemberId origin);
  void begin(MemberId origin, Check& check);
  void start(const std::shared_ptr<Group>& group, Executor executor);
  void on_done(MemberId origin, std::uint64_t id, Outcome outcome, Instant now);
  void account(MemberId origin, std::ptrdiff_t bytes);

  const Context& context_;
  const OnVerified on_verified_;
  MemberMap<Stream> streams_;
  std::size_t charged_ = 0;
  std::uint64_t last_id_ = 0;
  std::weak_ptr<Group> latest_;  // of Executor::kCompute
};

}  // namespace tallyrun::custody
