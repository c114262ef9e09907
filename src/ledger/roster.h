// Who belongs to a network, as its governors signed it. Share it as a std::shared_ptr<const Roster>.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/rate.h"
#include "base/try.h"
#include "ledger/batch.h"
#include "ledger/cursor.h"
#include "ledger/endorsement.h"
#include "ledger/feature_level.h"
#include "ledger/quorum_share.h"
#include "ledger/versioned_list.h"

namespace tallyrun::ledger {

// A block names the roster version under which its batches are judged. So a producer stays listed for ever,
// with the versions under which it may sign, and every later roster judges that block alike.
struct Producer {
  ProducerId id{};
  std::string name;
  PublicKey key{};
  std::uint64_t added_in = 1;               // the first version under which it may sign
  std::optional<std::uint64_t> revoked_in;  // the first under which it may not
  // Only earlier releases set it. The boundary of a revocation now takes in what was ratified.
  Tip ratified;
  // To which rival rosters of earlier releases had given this id. They share its numbers, so such an id is
  // always revoked.
  std::vector<PublicKey> rival_keys;

  bool has_key(const PublicKey& it) const { return it == key || std::ranges::count(rival_keys, it) > 0; }
  bool has_keys_of(const Producer& other) const {
    return has_key(other.key) &&
           std::ranges::all_of(other.rival_keys, [&](const PublicKey& it) { return has_key(it); });
  }
  bool may_sign_under(std::uint64_t version) const {
    return added_in <= version && version < revoked_in.value_or(UINT64_MAX);
  }
  bool operator==(const Producer&) const = default;
};

// An id stands for the numbers that were used under it. This one takes three bytes in a block.
ProducerId producer_id_of(const PublicKey& key);

// It stands only for the blocks up to its boundary, and proves no fork. See boundary.h.
struct RetiredKey {
  PublicKey key{};
  Tip last;  // only earlier releases named one

  bool operator==(const RetiredKey&) const = default;
};

// The governors' word on where a former member's stream ends.
struct StreamEnd {
  Tip tip;
  bool trimmed = false;  // it also serves as the last checkpoint, which the member can no longer sign
  // The hash of the last block that has batches, if a hostile origin has signed blocks without any after it.
  std::optional<Digest> last_read;

  // Of a reader that has had the whole stream.
  Position position() const { return {tip.next_sequence, last_read.value_or(tip.hash)}; }
  bool operator==(const StreamEnd&) const = default;
};

struct Member {
  static constexpr std::size_t kAddressesMax = 4;

  MemberId id{};
  std::string name;
  std::string address;  // "host:port" or "[IPv6]:port", for both UDP and TCP
  double weight = 1;
  // The present identity first, then those before it, so that old blocks stay verifiable.
  std::vector<PublicKey> keys;
  VersionedList<Producer> producers;  // by rising id
  std::vector<RetiredKey> retired_keys;
  bool leaving = false;          // it saves no more, and hands over what it has saved
  std::optional<StreamEnd> end;  // only of a former member
  bool voter = true;             // its signature counts toward a floor, while it is present
  // Empty, or an encoded Checkpoint of its stream, from which the governors let every node go on.
  Bytes floor;
  std::vector<std::string> other_addresses;  // at which the same node can be reached, the best first
  bool suspended = false;                    // nothing is kept for it beyond the retention

  std::vector<std::string> addresses() const;
  void set_addresses(std::span<const std::string> all);  // at least one
  const PublicKey& key() const { return keys.front(); }
  // Those that may have signed the block of this height. A retired one does not prove that it is that block.
  std::vector<PublicKey> keys_at(std::uint64_t height) const;
  bool has_had(const PublicKey& key) const { return std::ranges::count(keys_at(0), key) > 0; }
  const Producer* find(ProducerId producer) const;
  bool operator==(const Member&) const = default;
};

// Four are the fewest of which one may be hostile. Every node checks every voter's signatures, hence a most.
inline constexpr std::size_t kVotersMin = 4, kVotersMax = 100;

// Earlier releases left backlogs to so many members. The number stays in their rosters, and means nothing.
inline constexpr std::size_t kKeepersMin = 4, kKeepersMax = 100;

inline constexpr Duration kDefaultRetention = 24h;
inline constexpr Duration kRetentionMax = 24h * 3650;

struct Governor {
  std::string name;
  PublicKey key{};

  bool operator==(const Governor&) const = default;
};

// Who may sign the next roster. ledger/governance.h has the rules.
struct Governance {
  std::vector<Governor> governors;
  std::uint32_t quorum = 0;  // over half of them, so that any two quorums share a governor
  // Larger, if there are governors to spare: for a lost key, a floor, a last resort, or a change of the
  // governance.
  std::uint32_t recovery_quorum = 0;

  const Governor* find(const PublicKey& key) const;
  bool operator==(const Governance&) const = default;
};

using Signatures = std::map<PublicKey, Signature>;

// A committed place between two blocks of a stream.
struct OrderStart {
  std::uint64_t height = 0;
  Sequence next_sequence = kFirstSequence;

  bool operator==(const OrderStart&) const = default;
};

struct Roster {
  // The roster before, and through it the whole chain. The first has none, and a digest of zeros.
  struct Parent {
    Digest digest{};
    std::shared_ptr<const Roster> roster;

    bool operator==(const Parent& other) const { return digest == other.digest; }
  };

  NetworkId network{};
  std::uint64_t version = 1;
  Parent parent;
  Governance governance;
  // No receiver slows the network below this. Zero is the default: a tenth of what it would carry otherwise.
  Rate receiver_floor;
  // Every member keeps every batch for at least this long. Whole milliseconds.
  Duration retention = kDefaultRetention;
  VersionedList<Member> members;  // by rising id
  // Those who left: their ids stay taken, and their streams verifiable.
  VersionedList<Member> former_members;
  // Members who cannot sign this version, although it gives them a new key or producer.
  std::set<MemberId> lost_keys;
  // The digests of proposals that this one withdraws. It skips past their versions.
  std::set<Digest> replaces;
  FeatureLevel feature_level = kFeatureLevel;  // it never falls
  QuorumShare quorum_share;
  std::size_t keepers = kKeepersMin;
  // Beyond the retention, nothing is kept for a member for longer than this, in whole milliseconds, nor more
  // bytes than these, of all streams together. Zero is no limit.
  Duration longest_lag{};
  std::uint64_t longest_lag_bytes = 0;
  // Of each member's producers together. Zero is the default: see gap_budget.h.
  std::uint32_t gaps_max = 0;
  // By origin, where the one order of all streams begins. Nothing if the network has none.
  std::optional<std::vector<OrderStart>> order_from;
  // The governors' last resort for an order that stands still: the page of cuts from which it goes on. It has
  // the last cut that was decided, and one more. See order/page.h.
  Bytes order_resumed;
  bool is_in_format3 = false;  // only its digest differs for that, and its successors are not
  Signatures signatures;       // each of the digest
  // The voters' part, which the digest does not cover either. See roster_log.h.
  std::optional<Endorsement> commit;
  std::vector<Decision> decisions;  // made while this version was the newest
  bool predates_votes = false;      // it is from a file of an earlier release, which cannot show a commit

  // Among the present members; null if there is none.
  const Member* find(MemberId id) const;
  const Member* find(std::string_view name) const;
  const Member* find(const PublicKey& key) const;  // by any of its keys
  const Member* find_present_or_former(MemberId id) const;
  const Member* find_present_or_former(std::string_view name) const;  // the last to have had that name
  std::vector<const Member*> everybody() const;                       // the present, then the former
  // Of a present or former member, without the retired ones; empty for a stranger.
  std::span<const PublicKey> keys_of(MemberId id) const;
  std::string name_of(MemberId id) const;  // "member 7" for a stranger; numbered, if the name has been taken
  MemberId next_member_id() const;

  std::vector<MemberId> voters() const;  // the present members that vote
  // So many voters that one of them is honest, if under a third are hostile; and two, if there are two.
  std::size_t weak_quorum() const;
  // So many voters must have synced a block before it is committed.
  std::size_t commit_quorum() const { return quorum_share.of(voters().size()); }
  bool has_longest_lag() const { return longest_lag > Duration{} || longest_lag_bytes > 0; }
  // Brings the number of voters within its bounds, in favour of the members that have been there longest.
  void fit_voters();

  std::vector<const Roster*> chain() const;  // from the first roster to this one
  bool descends_from(const Digest& ancestor) const;
  bool skips_versions() const { return parent.roster && version > parent.roster->version + 1; }
  // It takes the recovery quorum, and no vote. A skipped version marks it.
  bool is_last_resort() const { return skips_versions() && replaces.empty(); }

  Digest digest() const;  // of how it differs from its parent, and of the parent's digest
  void sort();            // members and producers, by id
  // Sorts, and adds a signature.
  void sign(const SigningKey& key);
  bool is_signed_by(const PublicKey& key) const { return signatures.contains(key); }
  bool operator==(const Roster&) const = default;
};

// For a roster that may become part of a chain. It shares the members and producers that are as in its
// parent.
std::shared_ptr<const Roster> share(Roster roster);

// "oslo#7": for a former member, since a newcomer may take its name.
std::string numbered(std::string_view name, MemberId id);

struct RosterFlaw {
  const Member* member = nullptr;  // if it is one member's
  std::string text;
};
std::optional<RosterFlaw> find_flaw(const Roster& roster);
std::optional<RosterFlaw> find_flaw_in_members(const Roster& roster);

// Ids, names and keys are unique, weights positive, and so on. Ignores the parent and the signatures.
absl::Status check_contents(const Roster& roster);

}  // namespace tallyrun::ledger
