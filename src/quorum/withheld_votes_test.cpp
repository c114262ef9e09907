// See journal/bug-withheld-vote.md.
#include <gtest/gtest.h>

#include <deque>

#include "quorum/voting.h"

namespace tallyrun::quorum {
namespace {

// Of seven voters, the origin 0 and voter 1 lie. 2, 3 and 4 hold one block, and 5 and 6 its rival. The liars
// complete a quorum only for 2. To the others, 1 then says that it has committed the rival.
TEST(WithheldVotes, AndALiarsWordOfACommitLetNoNodeCommitTheOtherHistory) {
  constexpr MemberId kOrigin = member_at(0);
  Configuration configuration{.quorum = 5};
  for (std::size_t index = 0; index < 7; ++index) configuration.voters.push_back(member_at(index));
  const auto block = [](std::uint8_t history) { return Link{{.height = 1, .hash = {history}}, 1}; };
  std::deque<Voting> nodes;
  const auto hold = [&](std::size_t index, const Link& link) {
    nodes[index].reset(kOrigin, {});
    nodes[index].on_block(kOrigin, link);
    nodes[index].on_synced(kOrigin, link.tip);
  };
  for (std::size_t index = 0; index < 7; ++index) {
    Voting& node = nodes.emplace_back(member_at(index));
    node.set_epoch(1);
    node.add_streams(7);
    node.reconfigure(JointConfiguration::of(configuration), [index](MemberId peer) {
      return ledger::PairSecret{static_cast<std::uint8_t>(1U << index | 1U << index_of(peer))};
    });
    node.set_current(kOrigin, true);
    hold(index, block(index < 5 ? 1 : 2));
  }
  Instant now{1h};
  const auto run = [&](const std::function<bool(std::size_t from, std::size_t to)>& passes) {
    for (const Instant end = now + 5s; now < end; now += 50ms) {
      for (std::size_t from = 0; from < 7; ++from) {
        std::ignore = nodes[from].poll(600ms, now);
        for (std::size_t to = 0; to < 7; ++to) {
          Bytes text;
          if (to != from) nodes[from].write(member_at(to), 1000, text);
          if (text.empty() || !passes(from, to)) continue;
          EXPECT_TRUE(nodes[to].on_votes(member_at(from), text, now));
        }
      }
    }
  };
  run([](std::size_t from, std::size_t to) { return from > 1 || to == 2; });
  ASSERT_EQ(nodes[2].committed(kOrigin), block(1).tip);

  hold(1, block(2));
  nodes[1].commit(kOrigin, block(2));
  for (Voting& node : nodes) node.on_forked(kOrigin);
  run([](std::size_t from, std::size_t) { return from > 0; });
  for (const std::size_t index : {5, 6}) EXPECT_EQ(nodes[index].committed(kOrigin).height, 0) << index;

  // Not even if the governors close the stream on that side.
  for (Voting& node : nodes) node.set_end(kOrigin, block(2).tip.hash);
  run([](std::size_t from, std::size_t) { return from > 0; });
  for (const std::size_t index : {5, 6}) EXPECT_EQ(nodes[index].committed(kOrigin).height, 0) << index;
}

}  // namespace
}  // namespace tallyrun::quorum
