// Checks that all ledgers read one order, and that each committed batch is in exactly one of its cuts.
#pragma once

#include "custody/interface/order.h"
#include "sim/fault/oracle/chronicle.h"

namespace tallyrun::sim::fault {

class OrderedClient;
struct World;

class OrderOracle {
 public:
  using Nexts = std::map<MemberId, ledger::Sequence>;  // without the streams that are at their beginning

  // A whole cut, as a ledger has read it.
  struct Cut {
    std::vector<std::tuple<ledger::Digest, ledger::Sequence, std::size_t>> runs;  // block, first batch, count
    ledger::Digest digest{};

    bool operator==(const Cut&) const = default;
  };

  explicit OrderOracle(World& world) : world_{world} {}

  void on_cut(MemberId member, std::uint64_t number, const Cut& cut);
  // A ledger stands there after that cut, by its reading or by its node's word.
  void on_position(MemberId member, std::uint64_t number, const Nexts& nexts);
  void on_other_history(MemberId member, std::uint64_t number);
  // While a quorum of honest voters serves, each running member's ledger gets all that its node has
  // committed. Where it cannot, it is told why. Says what is still lacking, or nothing.
  std::string lack_of_order();
  // At a limit of the design, when it was last asked. Nothing more is then trimmed.
  bool stands_still() const { return stands_still_; }
  // The governors' last resort, at the node with the most cuts. False if that would not help.
  bool resume();

 private:
  bool may_differ(MemberId member);
  bool has_quorum();
  bool has_lost_blocks();
  bool has_lost_commits();
  bool has_lost_cuts();
  bool is_seen_by_few(MemberId origin, ledger::Sequence sequence);
  bool may_wait(const OrderedClient& client, MemberId origin);

  World& world_;
  std::map<std::uint64_t, Cut> cuts_;
  std::map<std::uint64_t, Nexts> positions_;
  bool stands_still_ = false, is_resumed_ = false;
};

}  // namespace tallyrun::sim::fault
