#pragma once

#include <set>

#include "custody/talking/downloads.h"
#include "custody/trimming/ages.h"
#include "custody/trimming/consumers.h"
#include "custody/trimming/floors.h"

namespace tallyrun::custody {

// This node's say on the origins' proposals, its own included.
//
//   - Every member confirms a proposal that lies on the chain that it has synced, once its named consumers
//     have passed it, and it has stored that it releases those batches. It releases nothing while a member is
//     away, or past what it has skipped without the origin.
//   - A voter endorses it once every member has confirmed it, and the voter has held it for the retention.
//
// Nothing else is stored. After a restart the proposals are fetched and the members are asked again.
class Voter {
 public:
  using OnEndorsed = std::function<void(MemberId origin, const Endorsement& endorsement, Instant now)>;
  // Is given the seal of a proposal that does not lie on this node's chain. It may prove a fork.
  using OnMismatch = std::function<void(const ledger::Seal& seal)>;

  Voter(const Context& context, Outbox& outbox, Random& random, const Keeper& keeper,
        const Consumers& consumers, Releases& releases, const Ages& ages, Downloads& downloads,
        const Floors& floors, OnEndorsed on_endorsed, OnMismatch on_mismatch)
      : context_{context},
        outbox_{outbox},
        random_{random},
        keeper_{keeper},
        consumers_{consumers},
        releases_{releases},
        ages_{ages},
        downloads_{downloads},
        floors_{floors},
        on_endorsed_{std::move(on_endorsed)},
        on_mismatch_{std::move(on_mismatch)} {}

  void on_note(MemberId origin, const Note& note, Instant now);
  void on_fetched(MemberId origin, ByteView document);
  // Null if there is none.
  void set_proposal(MemberId origin, const ledger::Checkpoint* checkpoint);

  // These only in service, since until then the node cannot tell whether it has lost consumers.
  void on_confirmations(MemberId peer, const Confirmations& confirmations);
  void tick(Instant now);
  // A member to which the origin has not proposed confirms in this way, so that it cannot be blamed for that.
  void on_chain_query(const ChainQuery& query);
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  // The first sequence that this node could not confirm.
  ledger::Sequence spared(MemberId origin) const;

  // By origin: who has kept that stream from being trimmed, for a while past its retention.
  const std::map<MemberId, std::vector<MemberId>>& pinned_by() const { return pinned_by_; }

 private:
  enum class Place { kUnknown, kComparing, kOnChain, kOffChain };
  struct Proposal {
    ledger::Checkpoint checkpoint;
    ledger::Digest digest{};
    Place place = Place::kUnknown;
    std::set<MemberId> confirmed_by;
    std::optional<Instant> due_since;
    Instant endorse_at = kLongAgo;
  };
  struct Member {
    ledger::Incarnation incarnation = 0;  // the last that it has claimed
    std::uint64_t floor = 0;              // the height that it names
    Instant away_until = kLongAgo;
  };
  struct Overdue {
    std::uint64_t floor = 0;
    Instant since;
  };

  void on_away(MemberId member, Instant now);
  void release(MemberId origin, ledger::Sequence next, Instant now);
  void forget_confirmations_of(MemberId member);
  void compare_with_chain(Proposal& proposal);
  bool has_skipped_alone(MemberId origin) const;
  ledger::Sequence releasable(MemberId origin) const;
  bool is_floor_already(const Proposal& proposal) const;
  bool confirms(const Proposal& proposal) const;
  bool is_due(const Proposal& proposal) const;
  void endorse(Proposal& proposal, Instant now);
  void ask_for_confirmations(std::span<const Proposal* const> due, Instant now);
  void send(MemberId peer, std::span<const Proposal* const> proposals, bool wants_reply);
  void find_who_pins(MemberId origin, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  const Keeper& keeper_;
  const Consumers& consumers_;
  Releases& releases_;
  const Ages& ages_;
  Downloads& downloads_;
  const Floors& floors_;
  const OnEndorsed on_endorsed_;
  const OnMismatch on_mismatch_;
  MemberMap<Member> members_;
  std::vector<MemberId> away_;              // out of reach or starting, now or a moment ago
  std::map<MemberId, Proposal> proposals_;  // by origin
  std::set<MemberId> comparing_;            // origins
  std::map<MemberId, Overdue> overdue_;     // by origin
  std::map<MemberId, std::vector<MemberId>> pinned_by_;
  std::set<MemberId> looking_up_;  // the streams in which it reads a block that it was asked about
  std::size_t turn_ = 0;           // among the peers
};

}  // namespace tallyrun::custody
