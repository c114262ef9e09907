#include "sim/fault/oracle/order.h"

#include "sim/fault/oracle/boundaries.h"
#include "sim/fault/oracle/progress.h"

namespace tallyrun::sim::fault {

bool OrderOracle::may_differ(MemberId member) {
  return world_.oracle.record(member).has_lied ||
         world_.trace.limit(world_.commits.is_beyond_bound(), "orders differed, beyond the bound");
}

void OrderOracle::on_cut(MemberId member, std::uint64_t number, const Cut& cut) {
  if (world_.oracle.record(member).has_lied) return;
  world_.trace.count(cut.runs.empty() ? "order: an empty cut" : "order: a cut");
  world_.trace.expect(cuts_.try_emplace(number, cut).first->second == cut || may_differ(member), "one order",
                      "{} reads another cut {} than a member before it", member, number);
}

void OrderOracle::on_position(MemberId member, std::uint64_t number, const Nexts& nexts) {
  if (world_.oracle.record(member).has_lied) return;
  world_.trace.expect(positions_.try_emplace(number, nexts).first->second == nexts || may_differ(member),
                      "one order", "cut {} ends elsewhere at {} than at a member before it", number, member);
}

void OrderOracle::on_other_history(MemberId member, std::uint64_t number) {
  world_.trace.expect(may_differ(member), "one order", "{} says that its own cut {} is of another history",
                      member, number);
}

bool OrderOracle::has_quorum() {
  const std::vector<MemberId> voters = world_.registry.roster()->voters();
  std::size_t serving = 0;
  for (const MemberId member : world_.running()) {
    const custody::Status status = world_.machine(member).status().custody;
    const bool writes = status.state == custody::State::kServing || status.state == custody::State::kLeaving;
    if (writes && std::ranges::count(voters, member) > 0 && world_.commits.has_working_quorum(member))
      ++serving;
  }
  return 3 * serving >= 2 * voters.size();
}

// The order can skip nothing, so it waits for ever for a committed block of which no copy is left. A forked
// stream's commits cannot be made again, once too many disks have been lost with them.
bool OrderOracle::has_lost_blocks() {
  return std::ranges::any_of(world_.machines, [&](const Machine& origin) {
    const Stream& stream = world_.chronicle.stream(origin.id());
    const auto has_seen_fork = [&](MemberId member) {
      return stream_in(world_.machine(member).status().custody, origin.id()).forked;
    };
    return world_.oracle.first_hole(origin.id(), world_.running()) != nullptr ||
           (!is_resumed_ && world_.commits.is_beyond_bound() &&
            std::ranges::any_of(world_.running(), has_seen_fork)) ||
           (!is_resumed_ && std::ranges::any_of(stream.entries, &Entry::is_decreed));
  });
}

// Members may then have gone on from different cuts.
bool OrderOracle::has_lost_commits() {
  return std::ranges::any_of(world_.machines, [&](const Machine& origin) {
    return world_.chronicle.stream(origin.id()).has_lost_commit;
  });
}

// A member that lacks trimmed blocks takes a cut only from a weak quorum.
bool OrderOracle::has_lost_cuts() {
  const ledger::Roster& roster = *world_.registry.roster();
  const auto has_them = [&](MemberId member) {
    const Record& record = world_.oracle.record(member);
    const std::optional<custody::OrderStatus> status = world_.machine(member).status().custody.order;
    const bool may_lack_them = record.was_ever_harmed() || record.joined_at >= 0s;
    return roster.find(member)->voter &&
           !(may_lack_them && status && status->waiting.starts_with("this node lacks"));
  };
  return std::cmp_less(std::ranges::count_if(world_.running(), has_them),
                       std::min(roster.weak_quorum(), roster.voters().size() - 1));
}

// The known issue of withheld votes.
bool OrderOracle::is_seen_by_few(MemberId origin, ledger::Sequence sequence) {
  const ledger::Roster& roster = *world_.registry.roster();
  const auto sees_it = [&](MemberId member) {
    return roster.find(member)->voter &&
           stream_in(world_.machine(member).status().custody, origin).next_committed > sequence;
  };
  return world_.oracle.record(origin).hostile &&
         std::cmp_less(std::ranges::count_if(world_.running(), sees_it), roster.weak_quorum());
}

bool OrderOracle::may_wait(const OrderedClient& client, MemberId origin) {
  Trace& trace = world_.trace;
  if (trace.limit(has_lost_commits(), "the order stood still, beyond the bound")) return true;
  return !client.waiting().empty() &&
         (trace.limit(!has_quorum(), "the order had no quorum") ||
          trace.limit(!is_resumed_ && has_lost_cuts(), "too few voters had kept their cuts") ||
          trace.limit(has_lost_blocks(), "the order lacked a block") ||
          trace.limit(is_seen_by_few(origin, client.next(origin)),
                      "the order left out what only a few saw committed"));
}

bool OrderOracle::resume() {
  if (!lack_of_order().empty() || !stands_still_ || has_lost_commits() || !has_quorum()) return false;
  custody::OrderStatus most;
  for (const MemberId member : world_.running()) {
    const custody::OrderStatus its =
        world_.machine(member).status().custody.order.value_or(custody::OrderStatus{});
    if (std::pair{its.cut, !its.resumption.empty()} > std::pair{most.cut, !most.resumption.empty()})
      most = its;
  }
  if (!world_.trace.limit(!most.resumption.empty(), "the governors resumed the order")) return false;
  world_.trace.say(Detail::kFaults, "*** the governors resume the order after cut {}", most.cut);
  world_.registry.resume_order(most.resumption);
  cuts_.erase(cuts_.upper_bound(most.cut), cuts_.end());
  positions_.erase(positions_.upper_bound(most.cut), positions_.end());
  for (OrderedClient& client : world_.ordered_clients) client.forget_after(most.cut);
  return is_resumed_ = true;
}

std::string OrderOracle::lack_of_order() {
  stands_still_ = false;
  if (!world_.registry.roster()->order_from) return "";
  const std::vector<MemberId> members = world_.running();
  for (const OrderedClient& client : world_.ordered_clients) {
    if (std::ranges::count(members, client.home()) == 0) continue;
    const custody::Status status = world_.machine(client.home()).status().custody;
    if (world_.trace.limit(
            is_resumed_ && status.order && status.order->waiting.starts_with("the governors have resumed"),
            "the governors resumed an order that had gone on")) {
      stands_still_ = true;
      continue;
    }
    // What the governors have given up may hold no batch, and the order still cannot pass it.
    stands_still_ |= !is_resumed_ && status.order && status.order->waiting.starts_with("this node lacks") &&
                     has_lost_blocks();
    for (const custody::StreamStatus& told : status.streams) {
      const std::optional<ledger::StreamEnd> end = end_under(*world_.registry.file(), told.origin);
      if (client.next(told.origin) >=
          std::min(told.next_committed, end ? end->tip.next_sequence : UINT64_MAX))
        continue;
      if (may_wait(client, told.origin)) {
        stands_still_ = true;
        continue;
      }
      return fmt::format("the ledger at {} stands at cut {} of {}, before batch {} of {}, and is told \"{}\"",
                         client.home(), client.cut(), status.order.value_or(custody::OrderStatus{}).cut,
                         client.next(told.origin), told.origin, client.waiting());
    }
  }
  return "";
}

}  // namespace tallyrun::sim::fault
