#include "sim/flow/replica.h"

#include <algorithm>
#include <utility>

namespace tallyrun::sim::flow {
namespace {

constexpr Duration kWorkTime = 300us;

}  // namespace

void Replica::start(Node& node, Duration now) {
  for (std::size_t origin = 0; origin < streams_.size(); ++origin) {
    node.multicast.seek(member_at(origin), held_end(origin), node.at(now));
  }
}

void Replica::crash(Duration kept_until) {
  storing_.clear();
  reading_.clear();
  for (Copy& copy : copies_) {
    const auto kept = std::ranges::upper_bound(copy.accepted_at, kept_until) - copy.accepted_at.begin();
    copy.checked = copy.held = std::min<std::size_t>(copy.held, kept);
  }
}

std::size_t Replica::check(const multicast::Extract& candidate, Duration now) {
  const std::size_t origin = index_of(candidate.origin);
  const Stream& stream = streams_[origin];
  std::size_t& next = copies_[origin].checked;
  if (origin == site_ || next == stream.blocks().size() || candidate.offset != stream.end_of(next) ||
      !stream.matches(stream.blocks()[next], candidate.bytes.view())) {
    tally_.add(kWrongBlocks, 1);
    return 0;
  }
  storing_.emplace_back(now + kWorkTime, origin);
  return stream.blocks()[next++].batches;
}

void Replica::read(const multicast::Read& read, Duration now) {
  reading_.emplace_back(now + kWorkTime, read);
}

void Replica::run(Node& node, Duration now) {
  for (; !storing_.empty() && storing_.front().first <= now; storing_.pop_front()) {
    accept(node, storing_.front().second, now);
  }
  for (; !reading_.empty() && reading_.front().first <= now; reading_.pop_front()) {
    const multicast::Read& read = reading_.front().second;
    const std::size_t origin = index_of(read.origin);
    node.multicast.on_read(read.id, streams_[origin].read(read.range.within({0, held_end(origin)})),
                           node.at(now));
  }
}

Duration Replica::next_deadline() const {
  return std::min(storing_.empty() ? Duration::max() : storing_.front().first,
                  reading_.empty() ? Duration::max() : reading_.front().first);
}

void Replica::accept(Node& node, std::size_t origin, Duration now) {
  Copy& copy = copies_[origin];
  const Block& block = streams_[origin].blocks()[copy.held++];
  node.multicast.accept(member_at(origin), block.range.end, node.at(now));
  votes_.on_stored(origin, copy.held, block.range.size());
  tally_.add(kAcceptedBlockBytes, block.range.size());
  tally_.add(kAcceptedBatchBytes, block.batch_bytes);
  if (copy.held <= copy.accepted_at.size()) return;
  copy.accepted_at.push_back(now);
  ++blocks_accepted_;
}

std::vector<std::size_t> Replica::held() const {
  std::vector<std::size_t> held;
  std::ranges::transform(copies_, std::back_inserter(held), &Copy::held);
  held[site_] = streams_[site_].blocks().size();
  return held;
}

Offset Replica::held_end(std::size_t origin) const {
  const Stream& stream = streams_[origin];
  return stream.end_of(origin == site_ ? stream.blocks().size() : copies_[origin].held);
}

}  // namespace tallyrun::sim::flow
