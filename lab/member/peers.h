// All the stand-ins, on a few threads. They give the node the traffic of a real network: each block comes in
// pieces of one train, through different relays and out of order, and some of the pieces are the node's to
// relay.
#pragma once

#include <thread>

#include "base/random.h"
#include "lab/member/stand_in.h"
#include "node/layout.h"

namespace tallyrun::lab::member {

class Peers {
 public:
  struct Traffic {
    Rate link;
    Rate first_hops;   // of all streams together, were the node to send nothing of its own
    Rate catching_up;  // what one peer fetches of the oldest batches that the node keeps
    std::size_t block_batches = 0, coalesced_max = 0;
  };

  static absl::StatusOr<std::unique_ptr<Peers>> start(const scenario::Scenario& scenario,
                                                      const node::Layout& layout, Traffic traffic);

  bool are_ready() const;
  // The scenario's times count from then.
  void begin_load(Instant zero) { zero_ = zero; }
  // No further block is begun. Those that are being made count in `batches_made` once `is_making` is false.
  void end_load() { load_ended_ = true; }
  bool is_making() const { return crews_making_ > 0; }
  std::uint64_t batches_made() const { return batches_made_; }
  bool have_timed_relaying_since(Instant instant) const;
  std::uint64_t total(std::atomic<std::uint64_t> StandIn::Totals::*counter) const;
  // Only then may the stand-ins and their streams be looked at.
  void stop() { threads_.clear(); }
  std::deque<StandIn>& stand_ins() { return stand_ins_; }
  const std::deque<StandIn>& stand_ins() const { return stand_ins_; }
  const Commons& commons() const { return commons_; }

 private:
  // The stand-ins of one thread, which relay each other's pieces.
  struct Crew {
    std::vector<StandIn*> members;
    Random random;
    std::multimap<Instant, Piece> under_way;
    bool is_making = true;
  };

  Peers(std::shared_ptr<const ledger::Roster> roster, Traffic traffic)
      : roster_{std::move(roster)},
        traffic_{traffic},
        commons_{traffic.link, traffic.coalesced_max, Replica{roster_->network}} {}
  absl::Status add(const scenario::Scenario& scenario, const node::LaidOutMember& member);
  void run(Crew crew, const std::stop_token& stop);
  void make_blocks(Crew& crew, Instant now);
  void send(Crew& crew, const Piece& piece);
  bool is_first_hop_due(std::size_t bytes, Instant now);
  void leave_room_for_own_stream(Instant now);
  void catch_up(Instant now);

  const std::shared_ptr<const ledger::Roster> roster_;
  const Traffic traffic_;
  Commons commons_;
  Rate offered_;                   // by all stand-ins
  std::deque<StandIn> stand_ins_;  // by member, from the second on
  std::atomic<Instant> zero_ = kNever, first_hop_due_ = kLongAgo;
  std::atomic<bool> load_ended_ = false;
  std::atomic<std::size_t> crews_making_ = 0;
  std::atomic<std::uint64_t> batches_made_ = 0;
  // For the first thread, whose first stand-in is the one that catches up.
  std::uint64_t own_bytes_ = 0;
  std::vector<Offset> fetched_;
  std::size_t fetch_turn_ = 0;
  Instant fetch_due_ = kLongAgo;
  std::vector<std::jthread> threads_;
};

}  // namespace tallyrun::lab::member
