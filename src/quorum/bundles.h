// Votes that share a MAC can be checked only together, so they wait here until the node has all their blocks.
// That is seldom long: the same relays serve the voter and this node, so a block is mostly here before any
// vote for it. If it is not, one stream must not hold up others, and the voter is asked for single votes.
#pragma once

#include <functional>
#include <set>

#include "base/member_map.h"
#include "base/time.h"
#include "quorum/vote.h"

namespace tallyrun::quorum {

class Bundles {
 public:
  enum class Outcome { kSettled, kLacksBlock, kMisfit };
  // Counts those votes if it can.
  using Count = std::function<Outcome(MemberId voter, std::span<const Entry> bundle)>;

  explicit Bundles(Count count) : count_{std::move(count)} {}

  // Its heights are whole.
  void add(MemberId voter, std::span<const Entry> bundle, Instant now);
  void on_block() { has_new_block_ = true; }
  // Its votes count no more.
  void forget(MemberId voter);

  // The voters to ask for single votes.
  [[nodiscard]] std::set<MemberId> poll(Duration patience, Instant now);
  Instant next_deadline() const { return deadline_; }

 private:
  struct Waiting {
    MemberId voter{};
    std::vector<Entry> votes;
    Instant since;
    bool is_overdue = false;
  };

  // False if it must wait.
  bool settle(MemberId voter, std::span<const Entry> bundle);
  void drop_if(const std::function<bool(const Waiting&)>& is_done);

  Count count_;
  std::vector<Waiting> waiting_;  // the oldest first
  MemberMap<std::size_t> waiting_of_;
  std::set<MemberId> to_ask_;
  bool has_new_block_ = false;
  Instant deadline_ = kNever;
};

}  // namespace tallyrun::quorum
