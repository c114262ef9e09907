// A whole node without its I/O: the multicast moves bytes, and custody answers for them.
// The daemon and the simulator run it unchanged.
//
// One thread at a time, except for delivery(). After any number of calls and completions, call poll; call
// it again at next_deadline.
#pragma once

#include "base/incumbent.h"
#include "custody/interface/caller.h"
#include "custody/interface/certificates.h"
#include "custody/interface/copies.h"
#include "custody/interface/delivery.h"
#include "custody/interface/order.h"
#include "custody/interface/settings.h"
#include "custody/interface/slate.h"
#include "custody/interface/status.h"
#include "custody/interface/workers.h"
#include "engine/claim.h"
#include "engine/memory_limit.h"
#include "ledger/checkpoint.h"
#include "multicast/multicast.h"
#include "store/archive.h"

namespace tallyrun::custody {
class Inventory;
}

namespace tallyrun::engine {

struct Settings {
  multicast::Settings multicast;  // its `self` says which member this is
  custody::Settings custody;
  store::Settings store;  // its `owner` is filled in
};

// What the daemon or the simulator provides. The files and the workers must outlive the engine.
struct Host {
  store::FileSystem& files;
  custody::Workers& workers;
  // The member's present key, and during a rotation also its next or last: the roster says which signs.
  std::vector<ledger::SigningKey> keys;
  // Checked already. One that the node has stored takes its place, unless this one is newer.
  std::shared_ptr<const ledger::Roster> roster;
  std::uint64_t seed = 0;  // must differ between runs
  custody::Slate slate;
};

struct Output {
  std::vector<Train> trains;
  std::vector<custody::Notice> notices;
  // Set when another roster has come into force: the transport should follow it.
  std::shared_ptr<const ledger::Roster> roster;
  // The peers that have just said so: the transport should reserve their places.
  std::vector<MemberId> restarting;
  // Those just heard on a release that cannot follow the roster: it should let their other nodes in.
  std::vector<MemberId> outdated;
};

// What a node that stops means to its member's standby.
enum class Farewell { kHandingOver, kRestarting };

struct Status {
  custody::Status custody;
  multicast::Status multicast;
};

// Marks empty stores as those of a member who has never run. Unmarked ones count as a disk that
// was lost. Never use it to replace a lost disk.
absl::Status format(store::FileSystem& files, const store::Settings& settings);

class Coordinator;
struct Parts;

class Engine {
 public:
  // Opens the stores, on the calling thread.
  static absl::StatusOr<std::unique_ptr<Engine>> open(const Settings& settings, Host host, Instant now);
  ~Engine();

  void on_datagram(const Arrival& arrival, Instant now);
  void on_burst(const multicast::Burst& burst, Instant now);
  [[nodiscard]] Output poll(Instant now);
  // What the next poll would log. For a caller that looks at the node before then.
  std::vector<custody::Notice> take_notices();
  // The last poll's trains have left. For a caller that may be kept waiting for a core.
  void on_sent(Instant now);
  Instant next_deadline() const;
  const multicast::Pace& pace() const;

  // Failover: the transport talks with one node of each member, as in base/incumbent.h.

  void on_verdict(MemberId peer, const Verdict& verdict, Instant now);
  // The transport has made a second node of that peer wait.
  void on_turned_away(MemberId peer, Candidacy candidacy, Instant now);
  Candidacy candidacy() const;
  // UNAVAILABLE while this member's other node may have done more than this one knows.
  absl::Status check_not_replaced(Instant now) const;
  // For so long an origin may go on saving after it was last heard.
  Duration lease() const;

  // Saving.

  // Neither hashes nor copies the payload. A batch that is not admitted by `deadline` is refused.
  void submit(ledger::Batch batch, Instant deadline, custody::OnOutcome on_outcome, Instant now);
  // NOT_FOUND: this node has given no such receipt. DEADLINE_EXCEEDED. RESOURCE_EXHAUSTED: too many wait.
  // FAILED_PRECONDITION: the batch has lost that place with a disk, or to a fork.
  // CANCELLED: soon after `has_left`, which any thread may ask, has said that the caller waits no more.
  // OUT_OF_RANGE: the batch is trimmed, unless the caller `knows_commit`; or the governors have given it up.
  void await(const ledger::Receipt& receipt, custody::Level level, Instant deadline, custody::OnDone on_done,
             Instant now, std::function<bool()> has_left = nullptr, bool knows_commit = false);
  // Waits until a batch that has lost its place has a new one. ABORTED: it never will, for its number is
  // taken. OUT_OF_RANGE: that is too old to tell.
  void follow(const ledger::Receipt& receipt, ledger::Number number, Instant deadline,
              custody::OnReceipt on_receipt, Instant now, std::function<bool()> has_left = nullptr);
  // Awaits the commit, and then has the voters certify a tip of this node's stream: the batch's block, or one
  // up to 4 MiB later. It fails as await does.
  void certify(const ledger::Receipt& receipt, Instant deadline, custody::OnCertificate on_certificate,
               Instant now, std::function<bool()> has_left = nullptr);
  // The same for this node's commit point of every stream, but for those that are empty, or closed and
  // erased. It is never lower than an earlier cut from this disk. UNAVAILABLE: the node has just started, or
  // is mending.
  void certify_cut(Instant deadline, custody::OnCertificate on_certificate, Instant now,
                   std::function<bool()> has_left = nullptr);
  // The producer's highest saved sequence, or 0. UNAVAILABLE until the node has recovered.
  // FAILED_PRECONDITION: its stream has forked.
  absl::StatusOr<std::uint64_t> high_water(ledger::ProducerId producer) const;
  // From this number on, not even an orphan has one. Only while high_water answers.
  std::uint64_t fresh_number(ledger::ProducerId producer) const;

  // Reading.

  custody::Delivery& delivery();
  // All streams in one order, from the cut after that one. It may be called from any thread.
  std::unique_ptr<custody::OrderedSubscription> subscribe_in_order(const custody::OrderPosition& after,
                                                                   std::function<void()> wake);
  // Where a reader of the order stands after that cut. From any thread, and it may read the disk.
  // UNAVAILABLE: the node has yet to get there. OUT_OF_RANGE: trimmed.
  absl::StatusOr<ledger::Cursor> cursor_after_cut(std::uint64_t number) const;
  // With its digest, as a ledger that has read it stores it.
  absl::StatusOr<custody::OrderPosition> position_after_cut(std::uint64_t number) const;
  // For checking certificates and reading up to them, by the roster and the commit points of this moment.
  std::shared_ptr<const custody::Inventory> inventory() const;

  // Changes the positions that `cursor` names, and creates an unknown consumer. Done once it is on disk and a
  // majority would notice its loss, which takes a second or two. UNAVAILABLE: not yet; commit again.
  // OUT_OF_RANGE: done, but the node had agreed to trim some of what the consumer would hold.
  // A position beyond the node's copy is left out, with UNAVAILABLE. FAILED_PRECONDITION: one is left out
  // that lies beyond the end of the node's own stream, or behind the consumer.
  void commit(const std::string& consumer, const ledger::Cursor& cursor, custody::OnDone on_done, Instant now,
              custody::Scope scope = custody::Scope::kAllStreams,
              custody::Rewind rewind = custody::Rewind::kRefused);
  // A commit that nobody waits for. It holds back trimming from now on.
  absl::Status enrol(const std::string& consumer, const ledger::Cursor& cursor, custody::Scope scope,
                     Instant now);
  // UNAVAILABLE until the node knows whether its disk is current, since a recovery would bring it back.
  void remove_consumer(const std::string& consumer, custody::OnDone on_done, Instant now);
  // Where a consumer goes on in each stream of interest: at the position that it brings, or else at its last
  // commit, once that is confirmed. NOT_FOUND, at once: it is new. UNAVAILABLE: the node cannot say yet.
  // FAILED_PRECONDITION: a position that it needs was, or may have been, rewound or lost with the disk. A
  // commit of that stream puts it right, and so does bringing it.
  void resume(const std::string& consumer, const custody::Interest& interest, custody::OnResumed on_resumed,
              Instant now);
  // Runs `act`, which may create or move this consumer, unless it belongs to another client and the caller is
  // no operator. A consumer belongs to whoever made it, or else to the first reader that uses it.
  absl::Status act_as(const custody::Caller& caller, const std::string& consumer,
                      const std::function<void()>& act, Instant now);
  // As the disk has them.
  std::vector<custody::Consumer> consumers() const;
  // Until then, the member's other node may have rewound or removed any of them.
  Instant consumers_taken_over_at() const;

  // Operating.

  // The operator's word that this disk has not gone back, for when too few voters can show that of theirs. If
  // it has, committed batches may be replaced. FAILED_PRECONDITION: the node knows better, or has no need.
  absl::Status declare_current(Instant now);
  // For the governors to make a floor of: the one that this node has stored or, if there is none or `at_end`,
  // the end of what it holds. It may read the disk.
  absl::StatusOr<ledger::Checkpoint> checkpoint(MemberId origin, bool at_end) const;
  const ledger::Seal& seal_at_floor(MemberId origin) const;
  // Asks every member what it holds of a stream, which may take a lease. RESOURCE_EXHAUSTED: too many ask.
  void compare_copies(MemberId origin, custody::OnCopies on_copies, Instant now);
  // Checks every step up to a newer roster. It takes what the voters have committed, and a last resort, and
  // puts the rest to the vote. FAILED_PRECONDITION: it is outdated. ABORTED: another has taken its place.
  absl::Status set_roster(const std::shared_ptr<const ledger::Roster>& roster, Instant now);
  // The same, at a start and at a reload. A file may lag behind, so that is no error.
  absl::Status take_roster_file(const std::shared_ptr<const ledger::Roster>& roster, Instant now);
  // The same, but done only once it is in force and a disk has it. UNAVAILABLE: not yet.
  void apply_roster(std::shared_ptr<const ledger::Roster> roster, custody::OnDone on_done, Instant now);
  std::shared_ptr<const ledger::Roster> roster() const;
  // The one that signs for the member or, once it has left, any of its keys.
  ledger::SigningKey member_key() const;
  // Adds to Host::keys, ahead of a roster that names it.
  void add_key(const ledger::SigningKey& key, Instant now);
  // No part may be smaller than it was.
  void set_memory(const Memory& memory);
  // Before a planned stop: admits no more, and hands over relay duty. True once
  // nothing is left to do.
  void retire(Instant now, Farewell farewell = Farewell::kHandingOver);
  bool retired(Instant now) const;

  custody::State state(Instant now) const;
  // UNAVAILABLE until the node has caught up so far that it may say that of those streams, or else of all.
  absl::Status may_claim(Claim claim, Instant now, std::span<const MemberId> origins = {}) const;
  // Where a stream stood at the search's first call. Nothing while the node has yet to get there: call again.
  std::optional<ledger::Position> find_new(MemberId origin, NewSearch& search, Instant now) const;
  // It has started on a store that had lost batches.
  bool has_gone_back() const;
  // So it may hold old batches of that stream, and not know yet that they are committed.
  bool may_lag(MemberId origin) const;
  // It may lack committed batches.
  bool is_catching_up(Instant now) const;
  // What it saves is not being committed. Other streams do not count, since their origins can hold them up.
  bool is_not_committing(Instant now) const;
  // Takes time in proportion to the number of members.
  // A `brief` one has only the streams of the members through which this node sends.
  Status status(Instant now, bool brief = false) const;

 private:
  // A node that stands by changes no consumer.
  absl::Status check_keeps_consumers(Instant now) const;

  explicit Engine(std::unique_ptr<Coordinator> coordinator, std::shared_ptr<const ledger::Roster> configured);

  std::unique_ptr<Coordinator> coordinator_;
  Parts& parts_;
  std::shared_ptr<const ledger::Roster> announced_roster_;
};

}  // namespace tallyrun::engine
