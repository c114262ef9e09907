// Keeps the roster log: takes the entries that prove themselves, stores them and hands them on. A roster that
// the governors have signed and the voters have not committed is only a proposal.
#pragma once

#include <set>

#include "custody/interface/outcome.h"
#include "custody/talking/downloads.h"
#include "custody/talking/rivalry.h"
#include "custody/talking/standbys.h"
#include "ledger/roster_log.h"

namespace tallyrun::custody {

class Rosters {
 public:
  using Shared = std::shared_ptr<const ledger::Roster>;
  // Puts that roster into the context.
  using OnChange = std::function<void(Shared roster, Instant now)>;

  // The record that holds the chain, in both stores.
  static constexpr std::string_view kRecord = "roster";
  // Of what it fetches.
  static constexpr std::size_t kBytesMax = 4 << 20;

  // A stored chain of another format would be passed over, and then overwritten.
  static absl::Status check_format(const store::Archive& archive);
  // The roster that a node with this file and these stored records follows. The file says which network it
  // is, and may add what it proves.
  static Shared in_force(const Shared& configured, std::span<const Bytes> records);
  static Shared in_force(const Shared& configured, const store::Archive& archive);

  Rosters(const Context& context, Outbox& outbox, Random& random, Downloads& downloads,
          const Standbys& standbys, OnChange on_change)
      : context_{context},
        outbox_{outbox},
        random_{random},
        downloads_{downloads},
        standbys_{standbys},
        on_change_{std::move(on_change)} {}

  // At the start: logs what the file has changed, and stores that.
  void begin(const Shared& configured);
  // Puts in force what that chain proves, and proposes the rest. Offering the present roster again is no
  // error. FAILED_PRECONDITION: it is outdated. ABORTED: another has taken its place.
  absl::Status adopt(const Shared& roster, ledger::Source source, Instant now);
  // The same for an operator, who waits until it is in force and either store has it. UNAVAILABLE: not yet.
  void apply(Shared roster, OnDone on_done, Instant now);
  // The voters will not take it. Operators who wait for it are told that.
  void give_up_proposal(const absl::Status& why);
  // It continues the one in force.
  void put_in_force(Shared roster, Instant now);

  // Until an upgraded node has seen a commit, an entry may be of the release before, whatever the voters have
  // signed since. An ordinary quorum could end a stream then, and no commit is at stake yet.
  void set_upgrading(bool is_upgrading) { is_upgrading_ = is_upgrading; }
  // A chain that a peer offers.
  absl::StatusOr<Shared> parse_offer(ByteView document) const;
  static Shared without_votes(const ledger::Roster& roster);

  const ledger::LogPosition& position() const { return position_; }
  const ledger::LogPosition& stored_position() const { return stored_position_; }
  // The successor that this node has been given. Null if there is none.
  const ledger::Roster* proposal() const;
  // FAILED_PRECONDITION: it raises the feature level, and a member that it does not suspend, or its standby,
  // may lack that.
  absl::Status check_readiness(const ledger::Roster& roster) const;
  // The peers that follow a successor which needed no vote, since an earlier release put it in force.
  const std::set<MemberId>& ahead_unvoted() const { return ahead_unvoted_; }
  // Some node follows a roster that contradicts this one's. That takes a last resort, or too many liars.
  bool has_conflict() const { return rivalry_.lasts(); }

  void on_heard_of(const ledger::LogPosition& position, MemberId holder, Instant now);
  void on_digest(MemberId holder, const RosterDigest& held, Instant now);
  // For one that may not hear of the last entry otherwise, such as a former member.
  void tell(MemberId member, Instant now);
  void on_fragment_request(MemberId peer, const FragmentRequest& request);
  void on_fetched(MemberId holder, ByteView document, Instant now);
  void tick(Instant now);

 private:
  struct Holder {
    // So that a member who boasts of a roster that it lacks does not keep a real one out.
    Instant asked_at = kLongAgo;
    bool diverges = false;  // its chain is not a continuation of ours, so all of it is needed
    Instant told_at = kLongAgo;
  };
  struct Applicant {
    Shared roster;
    OnDone on_done;
    Instant since;
  };

  bool is_proven() const { return context_.roster->commit || !context_.roster->parent.roster; }
  RosterDigest word() const;
  void fetch(MemberId holder, Instant now);
  void log_changes(std::uint64_t since);
  absl::Status check_has_not_lost(const ledger::Roster& roster) const;
  void report_conflict(const Shared& other, Instant now);
  void confirm_earlier(MemberId holder, RosterDigest held, Instant now);
  void on_confirmation(MemberId voter, const ledger::Signature& signature, Instant now);
  void call_the_expelled(Instant now);
  void encode_chain();
  void store_chain();
  std::optional<absl::Status> verdict_for(const Applicant& applicant, Instant now) const;
  void answer_applicants(Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Downloads& downloads_;
  const Standbys& standbys_;
  OnChange on_change_;
  Shared proposed_;
  Rivalry rivalry_{context_};
  std::map<MemberId, Holder> holders_;
  std::set<MemberId> ahead_unvoted_;
  Instant tell_at_ = kLongAgo, call_at_ = kLongAgo;
  std::vector<Applicant> applicants_;
  ledger::LogPosition stored_position_;
  bool is_upgrading_ = false;

  // Of the roster in force.
  ledger::LogPosition position_;
  ledger::Digest digest_{};
  std::map<MemberId, ledger::Signature> confirmations_;
  Bytes chain_;
  std::map<std::uint64_t, std::size_t> vote_offsets_;  // by version: where its step ends, and its votes begin
  std::set<store::Store> unstored_;
  std::map<store::Store, absl::Status> failed_writes_;
};

}  // namespace tallyrun::custody
