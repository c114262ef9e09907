#pragma once

#include <set>

#include "custody/interface/outcome.h"
#include "custody/talking/downloads.h"

namespace tallyrun::custody {

// Keeps the chain of rosters: fetches newer versions, checks every step, stores them and hands them on.
// It also notices a chain that contradicts this one.
class Rosters {
 public:
  using Shared = std::shared_ptr<const ledger::Roster>;
  // Puts that roster into the context.
  using OnChange = std::function<void(Shared roster, Instant now)>;

  // The record that holds the chain, in both stores.
  static constexpr std::string_view kRecord = "roster";

  // A stored chain of another format would be passed over, and then overwritten.
  static absl::Status check_format(const store::Archive& archive);
  // The roster that a node with this file and these stored records follows. The file says which network it
  // is; after that, a stored chain gives way only to one that continues or overrules it.
  static Shared in_force(const Shared& configured, std::span<const Bytes> records);
  static Shared in_force(const Shared& configured, const store::Archive& archive);

  Rosters(const Context& context, Outbox& outbox, Random& random, Downloads& downloads, OnChange on_change)
      : context_{context},
        outbox_{outbox},
        random_{random},
        downloads_{downloads},
        on_change_{std::move(on_change)} {}

  // At the start: logs what the file changes, or that it conflicts with the stored chain.
  void begin(const Shared& configured);
  // Offering the present roster again is no error. FAILED_PRECONDITION: it is outdated. ABORTED: a conflict.
  absl::Status adopt(Shared roster, Instant now);
  // Until either store has the roster in force. UNAVAILABLE: neither takes it.
  void await_storing(OnDone on_done);
  // A validly signed roster that contradicts the one in force, until one of them is overruled. Else null.
  const Shared& rival() const { return rival_; }
  // The highest that it has seen, on either side of a conflict.
  std::uint64_t version_seen() const {
    return std::max(context_.roster->version, rival_ ? rival_->version : 0);
  }

  void on_heard_of(std::uint64_t version, MemberId holder, Instant now);
  void on_digest(MemberId holder, const RosterDigest& held, Instant now);
  // It gets no more notes, so it would not hear of the roster that removes it, or closes its stream.
  void on_former_member_heard(MemberId former, Instant now);
  void on_fragment_request(MemberId peer, const FragmentRequest& request);
  void on_fetched(MemberId holder, ByteView document, Instant now);
  void tick(Instant now);

 private:
  struct Holder {
    // So that a member who boasts of a roster that it lacks does not keep a real one out.
    Instant asked_at = kLongAgo;
    bool diverges = false;  // its chain is not a continuation of ours, so all of it is needed
  };

  void fetch(MemberId holder, Instant now);
  void put_in_force(Shared roster, Instant now);
  absl::Status add_signatures(const ledger::Signatures& signatures, Instant now);
  void log_changes(const ledger::Roster& before);
  absl::Status report_conflict(Shared rival);
  void call_the_expelled(Instant now);
  void encode_chain();
  void store_chain();
  void answer_the_waiting();

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Downloads& downloads_;
  OnChange on_change_;
  Shared rival_;
  std::map<MemberId, Holder> holders_;
  std::map<MemberId, Instant> former_told_at_;
  Instant tell_at_ = kLongAgo, call_at_ = kLongAgo;
  std::vector<OnDone> awaiting_;

  // Of the roster in force.
  ledger::Digest digest_{};
  Bytes chain_;
  std::map<std::uint64_t, std::size_t> step_offsets_;  // by version
  std::set<store::Store> unstored_;
  std::map<store::Store, absl::Status> last_writes_;
};

}  // namespace tallyrun::custody
