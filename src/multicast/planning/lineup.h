// A receiver keeps a block in memory until it is whole. If all origins sent large ones at once, each at its
// fair rate, the memory would fill before any had ended. So large blocks line up, as in Lamport's bakery: an
// origin draws a ticket above all that it sees, and sends once the blocks ahead of it leave room. Those who
// wait lend their shares to those who send, so waiting costs no time.
//
// A tail that a fault has left with nobody takes receivers' memory too. It goes to the front, and its
// origin's next large block waits for it.
//
// Nobody can check another's place. So a place is good only for a time, waiting never takes an origin below
// its part of the receiver floor, and a receiver still guards its own memory (assembly/reassembler.h).
#pragma once

#include <span>

#include "multicast/state/context.h"
#include "plan/fair_rates.h"

namespace tallyrun::multicast {

// What this origin may send, by its place.
struct Turn {
  bool for_tail = true, for_next_block = true;

  bool operator==(const Turn&) const = default;
};

class Lineup {
 public:
  explicit Lineup(const Context& context) : context_{context} {}

  // `tail`: what we have sent long ago, and nobody is known to hold. `next`: what is left to send of our
  // foremost block. True if the change cannot wait for the next plan.
  [[nodiscard]] bool follow(Range tail, Range next, Instant now);
  const std::optional<Place>& own_place() const { return own_; }

  // Moves the shares of those who wait to those who send. `sites` are those of `members`, this node first.
  // `floor` is what liars must leave to all origins together.
  void apply(std::span<const MemberId> members, std::vector<plan::Site>& sites, Rate floor, Instant now);
  // As of then.
  std::size_t size() const { return size_; }
  bool anyone_waits() const { return !waiting_.empty(); }
  Turn turn() const;

 private:
  // What our place is for.
  struct Subject {
    bool is_tail = false;
    Offset offset = 0;  // where that tail begins, or that block ends

    bool operator==(const Subject&) const = default;
  };

  const std::optional<Place>& place_of(MemberId member) const {
    return member == context_.self() ? own_ : context_.peer(member).report.place;
  }
  bool waits(MemberId member) const { return std::ranges::binary_search(waiting_, member); }
  bool is_for_tail() const { return subject_ && subject_->is_tail; }
  std::vector<MemberId> line(Instant now) const;
  std::vector<MemberId> find_waiting(std::span<const MemberId> line) const;
  void take_place(Range range, Instant now);
  Duration time_of_those_ahead(Instant now) const;
  void spend_patience(std::vector<plan::Site> sites, Rate floor, Duration span);

  const Context& context_;
  std::size_t room_ = SIZE_MAX;  // for large blocks, at any receiver
  std::size_t size_ = 0;
  std::vector<MemberId> waiting_;  // sorted
  Instant applied_at_ = kLongAgo;

  std::optional<Offset> large_end_;  // of our next block, if that is large
  std::optional<Subject> subject_, given_up_;
  std::optional<Place> own_;
  double patience_bytes_ = 0;  // that our fair rate may still forgo
  Duration time_ahead_{};      // the most that it has been while we had this place
  double lead_bytes_ = 0;      // of our large blocks over our part of the floor
};

}  // namespace tallyrun::multicast
