#include "sim/flow/ordering.h"

#include "custody/talking/message.h"

namespace tallyrun::sim::flow {
namespace {

constexpr Duration kBetweenPollsMin = 4ms, kBetweenPollsMax = order::Voter::kSlotSpan / 4;

}  // namespace

void Ordering::start(Duration now) {
  rule_.emplace(last_cut_).on_configuration(configuration_);
  voter_.emplace(member_at(site_), *rule_);
  polled_at_ = news_at_ = tick_at_ = now;
}

void Ordering::on_echoes(std::span<const multicast::PeerMessage> echoes, Instant now) {
  for (const auto& [voter, text] : echoes) {
    voter_->on_echo(voter, std::get<custody::Echo>(custody::parse_message(text).value()).slot, now);
    news_at_ = 0s;
  }
}

void Ordering::run(Node& node, Duration now) {
  if (std::exchange(blocks_noticed_, votes_.blocks_committed()) != votes_.blocks_committed()) news_at_ = 0s;
  if (now >= tick_at_) {
    tick_at_ = now + node.multicast.heartbeat_period();
    news_at_ = 0s;
    if (voter_->is_busy()) send_echo(node);
  }
  if (now < next_deadline()) return;
  polled_at_ = now;
  news_at_ = Duration::max();
  decide(now);
  vote(node, now);
}

Duration Ordering::next_deadline() const {
  return std::min({std::max(news_at_, polled_at_ + kBetweenPollsMin), tick_at_,
                   voter_->is_busy() ? polled_at_ + kBetweenPollsMax : Duration::max()});
}

void Ordering::decide(Duration now) {
  for (std::size_t origin = 0; origin < streams_.size(); ++origin) {
    const std::vector<Duration>& committed_at = votes_.committed_at(origin);
    for (std::size_t next = rule_->committed().of(member_at(origin)); next < committed_at.size(); ++next) {
      if (committed_at[next] > now) {
        news_at_ = std::min(news_at_, committed_at[next]);
        break;
      }
      const Block& block = streams_[origin].blocks()[next];
      rule_->on_block(member_at(origin), block.batches, block.entry ? *block.entry : order::Entry{});
    }
  }
  for (order::Cut& cut : rule_->poll()) last_cut_ = std::move(cut);
  for (std::size_t origin = 0; origin < streams_.size(); ++origin)
    ordered_at_[origin].resize(last_cut_.heights.of(member_at(origin)), now);
}

void Ordering::vote(Node& node, Duration now) {
  order::Voter::Sight sight{.round_trip_max = node.multicast.round_trip_max(),
                            .heartbeat = node.multicast.heartbeat_period()};
  for (const MemberId voter : configuration_.voters) {
    if (voter == member_at(site_) || node.multicast.is_live(voter, node.at(now)))
      sight.heard.push_back(voter);
  }
  order::Voter::Ready ready = voter_->poll(sight, node.at(now));
  if (ready.echo) send_echo(node);
  if (ready.entry != order::Entry{})
    origin_.add_entry(std::move(ready.entry), ready.is_urgent ? now : now + order::Voter::kSlotSpan);
}

void Ordering::send_echo(Node& node) const {
  if (!std::ranges::binary_search(configuration_.voters, member_at(site_))) return;
  const Bytes text = custody::encode(custody::Message{custody::Echo{voter_->echo()}});
  for (const MemberId voter : configuration_.voters) node.multicast.send_message(voter, text);
}

std::size_t Ordering::batches_ordered() const {
  std::size_t batches = 0;
  for (std::size_t origin = 0; origin < streams_.size(); ++origin)
    batches += last_cut_.batches.of(member_at(origin));
  return batches;
}

}  // namespace tallyrun::sim::flow
