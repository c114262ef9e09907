#pragma once

#include <map>
#include <set>

#include "custody/checking/dissent.h"
#include "custody/delivering/fences.h"
#include "custody/trimming/floor_fetcher.h"

namespace tallyrun::custody {

// Compares streams with other members: those that are stuck or whose origin is silent, and now and then one
// at random. That finds forks, and tells what a silent origin cannot. Only signed evidence halts a stream.
class ForkDetector {
 public:
  // This node holds `fork.one`, where the witness has `fork.other`. For a floor that is this node itself.
  using OnContradiction = std::function<void(MemberId witness, const Fork& fork, Instant now)>;

  ForkDetector(const Context& context, Outbox& outbox, Random& random, Kept<&Memory::forks> memory,
               Replicator& replicator, const Vouching& vouching, const Fences& fences, const Floors& floors,
               const FloorFetcher& fetcher, Feed& feed, OnContradiction on_contradiction)
      : context_{context},
        outbox_{outbox},
        random_{random},
        memory_{memory},
        replicator_{replicator},
        vouching_{vouching},
        fences_{fences},
        floors_{floors},
        fetcher_{fetcher},
        on_contradiction_{std::move(on_contradiction)},
        feed_{feed},
        dissent_{context, outbox, feed} {}

  // Asks about the end of the stream, or for the peer's seal at `height`.
  void inquire(MemberId origin, MemberId peer, std::optional<std::uint64_t> height = std::nullopt);
  // Completes the reply, which has the query and what other parts know, and sends it.
  void on_chain_query(MemberId peer, ChainReply reply);
  void on_chain_reply(MemberId peer, const ChainReply& reply);
  // Finds out whether a seal contradicts what this node has of that stream.
  void examine(MemberId witness, const ledger::Seal& other);
  // A true floor that is not on this node's chain shows a fork, even where two seals cannot prove it to
  // others.
  void on_stray_floor(const ledger::Checkpoint& floor);
  // False if one is known already.
  bool record(const Fork& fork, Instant now);
  void forget(MemberId origin, Instant now) { memory_.change(now).erase(origin); }
  void follow_roster(Instant now) { dissent_.tick(now); }
  void tick(Instant now);

 private:
  struct Findings {
    std::optional<Fork> fork;
    std::optional<ledger::Tip> intact_until;  // after that lies damage of another history
  };

  Fork confess(Fork fork) const;
  bool has_retired_keys(MemberId origin) const;
  void compare_ends(MemberId origin, MemberId peer);
  void answer(MemberId peer, ChainReply reply);
  void look_for_own_excess(MemberId origin);
  void look_for_excess(MemberId holder, const ledger::Seal& seal);
  void give_up_damaged_end(MemberId origin);
  void hear_dissent(MemberId peer, const ledger::Seal& other);
  void act_on(MemberId witness, MemberId origin, const Findings& findings, Instant now);
  std::optional<MemberId> whom_to_ask(MemberId origin, Instant now);

  const Context& context_;
  Outbox& outbox_;
  Random& random_;
  Kept<&Memory::forks> memory_;
  Replicator& replicator_;
  const Vouching& vouching_;
  const Fences& fences_;
  const Floors& floors_;
  const FloorFetcher& fetcher_;
  const OnContradiction on_contradiction_;
  const Feed& feed_;
  Dissent dissent_;
  std::size_t turn_ = 0;        // among the origins
  std::set<MemberId> damaged_;  // streams, as of the last tick
  Instant audit_at_ = kLongAgo;
  std::uint64_t searched_under_ = 0;  // the roster, for this node's own blocks beyond a retirement
};

}  // namespace tallyrun::custody
